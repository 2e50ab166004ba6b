package interisland.origin.update;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import interisland.cluster.state.StateContext;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A table whose rows are filed by a minute of their client's clock, and dropped a minute at a time.
 * The state loop owns this.
 */
final class Minutes {
  private final StateContext replica;
  private final int indexTable;
  private final int rowTable;

  /** The elapsed time until which each minute's rows are kept. */
  private final NavigableMap<Long, Long> keptUntil = new TreeMap<>();

  Minutes(StateContext replica, int indexTable, int rowTable) {
    this.replica = replica;
    this.indexTable = indexTable;
    this.rowTable = rowTable;
  }

  byte @Nullable [] get(long minute, byte[] key) {
    return replica.store().probe(key(rowTable, minute).raw(key).toBytes());
  }

  /** Keeps a row for at least so much elapsed time. */
  void put(long minute, byte[] key, byte[] row, long keepMs) {
    replica.store().put(key(rowTable, minute).raw(key).toBytes(), row);
    long until = replica.elapsed() + keepMs;
    if (until > keptUntil.getOrDefault(minute, Long.MIN_VALUE)) {
      keptUntil.put(minute, until);
      replica.store().put(key(indexTable, minute).toBytes(), new ByteWriter().u64(until).toBytes());
    }
  }

  /** The minutes that have rows, from this one on. */
  Set<Long> from(long minute) {
    return keptUntil.tailMap(minute).keySet();
  }

  /** Drops the minutes that have had their time. */
  void expire() {
    for (var rest = keptUntil.entrySet().iterator(); rest.hasNext(); ) {
      var minute = rest.next();
      if (minute.getValue() < replica.elapsed()) {
        replica.store().deletePrefix(key(rowTable, minute.getKey()).toBytes());
        replica.store().delete(key(indexTable, minute.getKey()).toBytes());
        rest.remove();
      }
    }
  }

  void reload() {
    keptUntil.clear();
    Page.walk(
        replica.store(),
        Keyspace.UPDATE.key(indexTable).toBytes(),
        row -> {
          ByteReader key = new ByteReader(row.key());
          var _ = key.raw(Keyspace.TABLE_BYTES);
          keptUntil.put(key.u64(), new ByteReader(row.value()).u64());
        });
  }

  private static ByteWriter key(int table, long minute) {
    return Keyspace.UPDATE.key(table).u64(minute);
  }
}
