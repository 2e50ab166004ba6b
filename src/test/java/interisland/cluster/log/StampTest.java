package interisland.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.Disk;
import interisland.base.store.RocksDisk;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StampTest {
  @Test
  void onARealDiskAReplacedStampNoLongerCountsAndSparesStillDo(@TempDir Path root) {
    Disk disk = new RocksDisk(root);
    try (LogStore log = new LogStore(disk.open(root.resolve("log")))) {
      Stamp.create(disk, 1).apply(disk, log);
      List<Stamp> spares = Stamp.createAll(disk, new long[] {2, 3, 4});
      for (Stamp spare : spares) {
        Stamp last = log.stamp();
        assertThat(spare.takeOver(disk, log)).isEqualTo(last);
        assertThat(last.isIntact(disk)).isFalse();
        assertThat(log.stamp()).isEqualTo(spare);
        assertThat(spare.isIntact(disk)).isTrue();
      }
    }
  }
}
