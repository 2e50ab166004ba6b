package interisland.cluster.member;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.Folders;
import interisland.cluster.log.LogStore;
import interisland.cluster.log.Stamp;
import interisland.cluster.member.SimulatedIsland.Node;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RestamperTest {
  private static final int WRITES = 96;

  private final SimulatedIsland island = new SimulatedIsland(1, 1);
  private final Node node = island.leader();

  @BeforeEach
  void reachTheLargestBatch() {
    for (int i = 0; i < WRITES; i++) {
      writeAndWait();
    }
  }

  @Test
  void aWriteIsStampedAndNotedAsAppliedInAboutASecond() {
    for (int i = 0; i < WRITES; i++) {
      island.run(37L * i);
      Stamp before = log().stamp();
      writeAndWait();
      assertThat(before.isIntact(node.disk)).isFalse();
      assertThat(log().stamp().isIntact(node.disk)).isTrue();
      assertThat(log().onceApplied()).isEqualTo(island.highestApplied());
    }
  }

  @Test
  void fewWritesMakeAnyFile() {
    int making = 0;
    for (int i = 0; i < WRITES; i++) {
      var before = Folders.list(Stamp.folder(node.disk));
      writeAndWait();
      making += before.containsAll(Folders.list(Stamp.folder(node.disk))) ? 0 : 1;
    }
    assertThat(making).isEqualTo(3);
  }

  @Test
  void spoiltSparesAreNotUsed() {
    Folders.list(Stamp.folder(node.disk)).forEach(Folders::delete);
    writeAndWait();
    assertThat(log().stamp().isIntact(node.disk)).isTrue();
  }

  private void writeAndWait() {
    island.write(node, 1);
    island.run(1200);
  }

  private LogStore log() {
    return new LogStore(node.disk.open(node.disk.root().resolve("log")));
  }
}
