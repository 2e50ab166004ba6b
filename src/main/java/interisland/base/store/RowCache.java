package interisland.base.store;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The rows that {@link Store#recall} has read, until they are written. The writer owns it. */
public final class RowCache {
  private static final int MAX_ROWS = 1 << 16;

  private final BitSet tables = new BitSet();
  private final Map<ByteBuffer, Optional<byte[]>> rows = new HashMap<>();

  public byte @Nullable [] get(byte[] key, Store store) {
    Optional<byte[]> row = rows.get(ByteBuffer.wrap(key));
    if (row == null) {
      row = Optional.ofNullable(store.get(key));
      if (rows.size() < MAX_ROWS) {
        tables.set(Keyspace.tableOf(key));
        rows.put(ByteBuffer.wrap(key), row);
      }
    }
    return row.orElse(null);
  }

  public void forget(byte[] key) {
    if (!rows.isEmpty() && tables.get(Keyspace.tableOf(key))) {
      rows.remove(ByteBuffer.wrap(key));
    }
  }

  /** Forgets at least the rows from one key up to another. */
  public void forget(byte[] from, byte[] to) {
    int first = tables.nextSetBit(from.length == 0 ? 0 : Keyspace.tableOf(from));
    if (first >= 0 && first <= Keyspace.tableOf(to)) {
      clear();
    }
  }

  public void clear() {
    tables.clear();
    rows.clear();
  }
}
