package interisland.cluster.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.store.Keyspace;
import interisland.base.store.MemoryStore;
import interisland.base.store.RocksDisk;
import interisland.base.store.Store;
import interisland.cluster.log.Operation;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateDigestTest {
  private static final Operation.Compare FIRST = new Operation.Compare(0, List.of());
  private static final int ROWS = 20_000;

  @TempDir private Path folder;

  private static byte[] key(int table, int row) {
    return Keyspace.TICKET.key(table).u32(row).toBytes();
  }

  /** Table 1 has many rows, table 2 large ones, and table 3 one. */
  private static Store fill(Store store) {
    for (int row = 0; row < ROWS; row++) {
      store.put(key(1, row), new byte[8]);
    }
    for (int row = 0; row < 5; row++) {
      store.put(key(2, row), new byte[600_000]);
    }
    store.put(key(3, 0), new byte[0]);
    return store;
  }

  /** The digests of successive slices, each by way of its log entry, until all start over. */
  private static List<Map<String, Long>> pass(Store.Snapshot snapshot) {
    List<Map<String, Long>> all = new ArrayList<>();
    try (snapshot) {
      for (Operation.Compare slice = FIRST; all.isEmpty() || !slice.starts().isEmpty(); ) {
        StateDigest digest = StateDigest.of(slice, 0, snapshot);
        all.add(digest.parts());
        slice = (Operation.Compare) Operation.decode(digest.next().encode());
      }
    }
    return all;
  }

  @Test
  void aPassCoversEveryRowOfALargeTableOnceAndASmallOneEachTime() {
    Store store = fill(new MemoryStore());
    List<Map<String, Long>> before = pass(store.snapshot());
    assertThat(before).hasSize(3);
    for (byte[] key :
        List.of(key(1, 0), key(1, 8191), key(1, 8192), key(1, ROWS - 1), key(2, 4), key(3, 0))) {
      byte[] old = store.get(key);
      store.put(key, new byte[old.length + 1]);
      List<Map<String, Long>> after = pass(store.snapshot());
      assertThat(after).filteredOn(slice -> !before.contains(slice)).hasSize(key[1] == 3 ? 3 : 1);
      store.put(key, old);
    }
  }

  @Test
  void aSnapshotOfTheRealStoreIgnoresLaterWritesAndEndsWithIt() {
    try (RocksDisk disk = new RocksDisk(folder)) {
      Store store = fill(disk.openCopy(null, folder.resolve("working")));
      Store.Snapshot snapshot = store.snapshot();
      store.deletePrefix(Keyspace.TICKET.key(1).toBytes());
      store.put(key(4, 0), new byte[1]);
      Store.Snapshot late = store.snapshot();
      assertThat(pass(snapshot)).isEqualTo(pass(fill(new MemoryStore()).snapshot()));
      store.close();
      assertThatThrownBy(() -> pass(late)).isInstanceOf(UncheckedIOException.class);
      // A store that had not really closed would still hold its lock.
      disk.open(folder.resolve("working")).close();
    }
  }
}
