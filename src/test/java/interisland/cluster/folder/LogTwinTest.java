package interisland.cluster.folder;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.Folders;
import interisland.cluster.log.LogStore;
import interisland.cluster.log.Stamp;
import interisland.cluster.member.Founding;
import interisland.cluster.member.SimulatedIsland;
import interisland.cluster.member.SimulatedIsland.Node;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogTwinTest {
  private static Path log(Node node) {
    return node.disk.root().resolve("log");
  }

  private static LogTwin twin(Node node) {
    return new DataFolder(node.disk).logTwin();
  }

  @Test
  void aLoneVoterKeepsEveryCommandThoughEitherCopyIsLostAtEachPowerCut() {
    for (long seed = 0; seed < 20; seed++) {
      SimulatedIsland island = new SimulatedIsland(seed, 1);
      Node node = island.leader();
      for (int round = 0; round < 10; round++) {
        island.write(node, 1 + island.random.nextInt(40));
        var _ = node.propose(100);
        island.run(island.random.nextInt(3));
        node.kill();
        node.disk.damage(island.random, island.random.nextBoolean() ? "log" : "log-twin");
        node.start();
        island.assertConverges();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"log-twin, log", "log, log-twin"})
  void aCopyThatIsDeletedUnderARunningNodeIsMadeAgain(String deleted, String lostLater) {
    SimulatedIsland island = new SimulatedIsland(1, 1);
    Node node = island.leader();
    Folders.delete(node.disk.root().resolve(deleted));
    island.write(node, 1);
    island.run(20_000);
    island.write(island.leader(), 3);
    node.kill();
    Folders.delete(node.disk.root().resolve(lostLater));
    node.start();
    island.assertConverges();
  }

  @Test
  void soAreBoth() {
    SimulatedIsland island = new SimulatedIsland(1, 1);
    Node node = island.leader();
    Folders.delete(log(node));
    Folders.delete(twin(node).folder());
    island.write(node, 1);
    island.run(20_000);
    island.write(island.leader(), 3);
    node.kill();
    node.start();
    island.assertConverges();
  }

  @Test
  void aLogThatLostItsEndWithinOneStampLosesToItsTwin() {
    SimulatedIsland island = new SimulatedIsland(1, 1);
    Node node = island.leader();
    island.write(node, 1);
    node.kill();
    try (LogStore log = new DataFolder(node.disk).open().log()) {
      log.dropFrom(log.lastAtOpening());
      log.sync();
    }
    node.start();
    island.assertConverges();
  }

  @Test
  void aTwinThatTheLogHasLeftBehindStandsInForNothing() {
    SimulatedIsland island = new SimulatedIsland(1, 1);
    Node node = island.leader();
    island.write(node, 1);
    node.kill();
    try (LogStore log = new DataFolder(node.disk).open().log()) {
      Stamp.create(node.disk, 7).apply(node.disk, log);
    }
    Folders.delete(log(node));
    node.start();
    island.run(5000);
    assertThat(node.serves()).isFalse();
    assertThat(node.alarmKinds()).contains("untrusted-folder");
  }

  @Test
  void aFolderThatWasCopiedWithADamagedLogIsWholeOnceItIsVouchedFor() {
    SimulatedIsland island = new SimulatedIsland(1, 1);
    Node node = island.leader();
    island.write(node, 3);
    node.kill();
    node.disk = node.disk.copy();
    node.disk.damage(island.random, "log");
    node.start();
    island.run(5000);
    assertThat(node.serves()).isFalse();
    node.kill();
    Founding.trust(node.disk, node.member);
    node.start();
    island.assertConverges();
  }

  @Test
  void theTwinComesWhenTheVotersFallToOneAndGoesWhenTheyGrow() {
    SimulatedIsland island = new SimulatedIsland(1, 2);
    Node staying = island.leader();
    Node other = island.followers().getFirst();
    island.write(staying, 3);
    assertThat(List.of(staying, other)).noneMatch(node -> twin(node).exists());

    island.await(staying.log.remove(other.member.name()));
    assertThat(twin(other).exists()).isFalse();
    other.kill();
    island.write(staying, 3);
    staying.kill();
    Folders.delete(log(staying));
    staying.start();
    island.assertConverges();

    Node added = island.newNode();
    added.start();
    island.await(staying.log.add(added.member));
    for (int i = 0; i < 40; i++) {
      island.write(staying, 1);
    }
    island.assertConverges();
    assertThat(List.of(staying, added)).noneMatch(node -> twin(node).exists());
  }
}
