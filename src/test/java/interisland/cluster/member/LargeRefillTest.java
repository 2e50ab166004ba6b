package interisland.cluster.member;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.Folders;
import interisland.base.store.MemoryDisk;
import interisland.base.time.Scheduler;
import interisland.cluster.folder.CheckpointPolicy;
import interisland.cluster.folder.DataFolder;
import interisland.cluster.member.SimulatedIsland.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The refill of a checkpoint that is large for its policy, and has many files. */
class LargeRefillTest {
  private final SimulatedIsland island =
      new SimulatedIsland(1, 5, new CheckpointPolicy(4 << 10, 1000, 1 << 20));
  private Node leader;
  private Node emptied;
  private List<Node> givers;

  @BeforeEach
  void fill() {
    island.assertConverges();
    leader = island.leader();
    emptied = island.followers().getLast();
    givers = island.followers().subList(0, 3);
    island.nodes.forEach(node -> node.machine.ballast = 60);
    island.write(leader, 100);
    island.run(3000);
    island.network.setDelayMicros(20_000, 20_000);
  }

  @Test
  void aFollowerGivesIt() {
    leader.background.pause();
    emptied.restartOn(new MemoryDisk());
    island.await("the refill", emptied::serves, 8000);
    leader.background.resume();
    island.assertConverges();
  }

  @Test
  void followersThatGiveNothingAreLeftForTheLeader() {
    givers.forEach(node -> node.background.pause());
    emptied.restartOn(new MemoryDisk());
    island.await("the refill", emptied::serves, 60_000);
    givers.forEach(node -> node.background.resume());
    island.assertConverges();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itGoesOnAfterACutOrARestartWithTheFilesThatAreSound(boolean restart) throws IOException {
    emptied.restartOn(new MemoryDisk());
    island.await("some files", () -> copiedFiles().size() >= 12, 8000);
    island.isolate(emptied);
    island.run(500);
    Path name = copiedFiles().getFirst().getFileName();
    Path sound = Files.createLink(emptied.disk.root().resolve("sound"), copiedFiles().getFirst());
    Files.write(copiedFiles().get(1), new byte[(int) Files.size(copiedFiles().get(1))]);
    if (restart) {
      emptied.hosts().forEach(Scheduler.Host::kill);
      emptied.start();
    }
    island.run(15_000);
    island.write(leader, 50);
    island.network.heal();

    DataFolder data = new DataFolder(emptied.disk);
    island.await("the refill", emptied::serves, 30_000);
    assertThat(Files.isSameFile(sound, data.newestCheckpoint().verified().folder().resolve(name)))
        .isTrue();
    island.assertConverges();
    assertThat(data.incoming()).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aPowerCutAtAnyMomentCostsOnlyTime(int victim) {
    for (int ms = 100; ms < 1500; ms += 170) {
      emptied.restartOn(new MemoryDisk());
      island.run(ms);
      Node struck = List.of(emptied, givers.getFirst(), island.leader()).get(victim);
      struck.restartOn(struck.disk);
      island.assertConverges();
    }
  }

  private List<Path> copiedFiles() {
    return Folders.list(new DataFolder(emptied.disk).incoming()).stream()
        .filter(file -> file.getFileName().toString().startsWith("ballast-"))
        .toList();
  }
}
