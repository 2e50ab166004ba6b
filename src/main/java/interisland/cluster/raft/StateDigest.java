package interisland.cluster.raft;

import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Checksums of one slice of the replicated state. A small table of the store is read whole each
 * time. Of a large one a stretch is read, and the next slice goes on from there.
 *
 * @param parts a checksum for {@link #MACHINE}, and one for each table that has rows in the slice
 * @param next the slice that follows
 */
record StateDigest(SortedMap<String, Long> parts, Operation.Compare next) {
  /** The part for all that the machine keeps outside the store. */
  static final String MACHINE = "zones";

  private static final int ROWS_A_TABLE = 8192;
  private static final int BYTES_A_TABLE = 1 << 20;
  private static final byte[] END = {-1};

  static StateDigest of(Operation.Compare slice, long machine, Store.Snapshot store) {
    Walk walk = new Walk(slice);
    for (byte[] from = new byte[0]; from != null; from = walk.jump) {
      walk.jump = null;
      store.scan(from, END, walk::visit);
    }
    SortedMap<String, Long> parts = new TreeMap<>(Map.of(MACHINE, machine));
    walk.tables.forEach((table, sum) -> parts.put(Keyspace.nameOf(table), sum.crc.getValue()));
    return new StateDigest(parts, new Operation.Compare(slice.turn() + 1, walk.rest));
  }

  /** The parts of a slice that holds every row. */
  static Map<String, Long> ofAll(long machine, Store.Snapshot store) {
    Map<Integer, Sum> tables = new HashMap<>();
    store.scan(
        new byte[0],
        END,
        (key, value) -> {
          Sum sum = tables.computeIfAbsent(Keyspace.tableOf(key), _ -> new Sum());
          sum.add(key);
          sum.add(value);
          return true;
        });
    Map<String, Long> parts = new TreeMap<>(Map.of(MACHINE, machine));
    tables.forEach((table, sum) -> parts.put(Keyspace.nameOf(table), sum.crc.getValue()));
    return parts;
  }

  /**
   * The slice that follows this digest's own, but stays where that was in some parts. The zones and
   * each table move on by themselves.
   */
  Operation.Compare nextHolding(Operation.Compare slice, Set<String> held) {
    Predicate<byte[]> isHeld = key -> held.contains(Keyspace.nameOf(Keyspace.tableOf(key)));
    return new Operation.Compare(
        held.contains(MACHINE) ? slice.turn() : next.turn(),
        Stream.concat(
                slice.starts().stream().filter(isHeld),
                next.starts().stream().filter(isHeld.negate()))
            .toList());
  }

  private static final class Sum {
    final CRC32C crc = new CRC32C();
    int rows;
    long bytes;

    void add(byte[] field) {
      crc.update(field.length);
      crc.update(field);
      bytes += field.length;
    }
  }

  /** One pass over the keys, which jumps over those that are not in the slice. */
  private static final class Walk {
    final Map<Integer, byte[]> starts = new HashMap<>();
    final Map<Integer, Sum> tables = new HashMap<>();
    final List<byte[]> rest = new ArrayList<>();
    byte @Nullable [] jump;

    Walk(Operation.Compare slice) {
      slice.starts().forEach(key -> starts.put(Keyspace.tableOf(key), key));
    }

    boolean visit(byte[] key, byte[] value) {
      int table = Keyspace.tableOf(key);
      byte[] start = starts.remove(table);
      if (start != null && Arrays.compareUnsigned(key, start) < 0) {
        jump = start;
        return false;
      }
      Sum sum = tables.computeIfAbsent(table, _ -> new Sum());
      if (sum.rows++ == ROWS_A_TABLE || sum.bytes >= BYTES_A_TABLE) {
        rest.add(key);
        jump = Store.after(Arrays.copyOf(key, Keyspace.TABLE_BYTES));
        return false;
      }
      sum.add(key);
      sum.add(value);
      return true;
    }
  }
}
