package interisland.cluster.folder;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.Disk;
import interisland.base.store.Folders;
import interisland.base.store.MemoryDisk;
import interisland.base.store.Store;
import interisland.cluster.log.Incarnation;
import interisland.cluster.log.Member;
import interisland.cluster.log.SideJournal;
import interisland.cluster.member.ChainMachine;
import interisland.cluster.member.Founding;
import interisland.cluster.member.Salvage;
import interisland.cluster.member.SimulatedIsland;
import interisland.cluster.member.SimulatedIsland.Node;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ReplacementTest {
  private static final class Interruption extends RuntimeException {}

  /** Its process ends just before one call that opens or syncs. */
  private static final class Interrupted implements Disk {
    private final Disk disk;
    private int callsLeft;

    Interrupted(Disk disk, int calls) {
      this.disk = disk;
      callsLeft = calls;
    }

    private void call() {
      if (--callsLeft < 0) {
        throw new Interruption();
      }
    }

    @Override
    public Path root() {
      return disk.root();
    }

    @Override
    public Store open(Path folder) {
      call();
      return disk.open(folder);
    }

    @Override
    public Store openCopy(@Nullable Path saved, Path working) {
      call();
      return disk.openCopy(saved, working);
    }

    @Override
    public long freeBytes() {
      return disk.freeBytes();
    }

    @Override
    public void sync(Path path) {
      call();
      disk.sync(path);
    }

    @Override
    public String identity(Path file) {
      return disk.identity(file);
    }
  }

  @Test
  void aSalvageThatIsInterruptedAtAnyStepIsWholeOrAbsent() {
    boolean done = false;
    for (int calls = 0; !done; calls++) {
      for (boolean repeated : List.of(false, true)) {
        SimulatedIsland island = new SimulatedIsland(1, 1);
        Node node = island.leader();
        island.write(node, 3);
        node.kill();
        try {
          salvage(new Interrupted(node.disk, calls), node.member);
          done = true;
        } catch (Interruption _) {
          node.disk.crash(island.random);
        }
        if (repeated) {
          salvage(node.disk, node.member);
        }
        island.compares = false;
        island.forgetHistory();
        node.start();
        island.assertConverges();
      }
    }
  }

  @Test
  void aFoundingThatIsInterruptedAtAnyStepCanBeRepeated() {
    boolean done = false;
    for (int calls = 0; !done; calls++) {
      SimulatedIsland island = new SimulatedIsland(1, 1);
      Node node = island.nodes.getFirst();
      MemoryDisk disk = new MemoryDisk();
      try {
        Founding.found(new Interrupted(disk, calls), island.members(), ChainMachine.first(""));
        done = true;
      } catch (Interruption _) {
        disk.crash(island.random);
      }
      Founding.retract(disk);
      Founding.found(disk, island.members(), ChainMachine.first(""));
      node.restartOn(disk);
      island.assertConverges();
      node.kill();
      Founding.retract(disk);
      assertThat(Founding.holdsState(disk)).as("a folder that has run").isTrue();
    }
  }

  @Test
  void onlyWhatARefillSetAsideIsEverDeleted() {
    SimulatedIsland island = new SimulatedIsland(1, 3);
    island.assertConverges();
    Node node = island.followers().getFirst();
    for (int refill = 0; refill < 3; refill++) {
      node.restartOn(node.disk.copy());
      island.assertConverges();
    }
    assertThat(setAside(node.disk)).hasSize(1);
    node.kill();
    Path ran = new DataFolder(node.disk).newestCheckpoint().folder();
    Folders.create(SideJournal.folder(node.disk));
    salvage(node.disk, node.member);
    salvage(node.disk, node.member);
    assertThat(setAside(node.disk)).containsExactly("set-aside", "set-aside-1", "set-aside-2");
    Path kept = node.disk.root().resolve("set-aside-2");
    assertThat(kept.resolve(node.disk.root().relativize(ran))).exists();
    assertThat(kept.resolve("log")).exists();
    assertThat(kept.resolve("tickets")).exists();
    assertThat(FormatMark.read(kept)).as("the mark, without which 0.4 would open it").isPresent();
  }

  private static List<String> setAside(Disk disk) {
    return Folders.list(disk.root()).stream()
        .map(entry -> entry.getFileName().toString())
        .filter(name -> name.startsWith("set-aside"))
        .toList();
  }

  private static void salvage(Disk disk, Member member) {
    Path salvaged =
        Salvage.of(
            disk,
            store -> new ChainMachine(store, new ChainMachine.Witness() {}),
            new Salvage.Owner() {});
    Founding.refound(
        disk,
        salvaged,
        List.of(member),
        (_, folder) -> {
          Folders.copy(salvaged.resolve("chain"), folder.resolve("chain"));
          return new byte[0];
        });
  }

  @Test
  void aRefillThatIsInterruptedAtAnyStepLeavesTheSameMember() {
    boolean done = false;
    for (int calls = 0; !done; calls++) {
      SimulatedIsland island = new SimulatedIsland(1, 1);
      Node node = island.leader();
      node.kill();
      DataFolder data = new DataFolder(new Interrupted(node.disk, calls));
      Checkpoint source = data.newestCheckpoint();
      Checkpoint copy =
          new Checkpoint(data.newScratch("fetched").resolve("copy"), source.manifest());
      Folders.copy(source.folder(), copy.folder());
      try {
        data.refill(copy, Incarnation.first(copy.position(), 1), node.member, _ -> {});
        done = true;
      } catch (Interruption _) {
        node.disk.crash(island.random);
      }
      Member moved = new Member(node.member.name(), "elsewhere:1");
      assertThat(Enrolment.of(node.disk, moved))
          .as("before the start, after %d calls", calls)
          .isEqualTo(node.member);
      var _ = DataFolder.ofStopped(node.disk);
      assertThat(Enrolment.of(node.disk, moved)).isEqualTo(node.member);
    }
  }

  @Test
  void aFoundingNamesItsMemberBeforeAnyStartAndKeepsNoEarlierOne() {
    SimulatedIsland island = new SimulatedIsland(1, 1);
    Node node = island.leader();
    node.kill();
    Member founded = new Member(node.member.name(), "workshop:1");
    Member moved = new Member(node.member.name(), "elsewhere:1");
    salvage(node.disk, founded);
    assertThat(Enrolment.of(node.disk, moved)).isEqualTo(moved);
    Founding.assign(node.disk, founded, false);
    assertThat(Enrolment.of(node.disk, moved)).isEqualTo(founded);
  }
}
