package interisland.base.store;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Some consecutive rows of a store, copied out so that the caller may write while it goes through
 * them.
 *
 * @param next the key at which the rest of the range starts, or null at its end
 */
public record Page(List<Row> rows, byte @Nullable [] next) {
  private static final int WALK_ROWS = 1024;

  /** A key and its value. */
  public record Row(byte[] key, byte[] value) {}

  /** At most this many rows, from the first key up to and not including the second. */
  public static Page read(Store store, byte[] from, byte[] to, int limit) {
    List<Row> rows = new ArrayList<>();
    store.scan(from, to, (key, value) -> rows.add(new Row(key, value)) && rows.size() <= limit);
    return new Page(rows, rows.size() > limit ? rows.removeLast().key() : null);
  }

  /** Copies the rows from the first key up to and not including the second. */
  public static void copy(Store source, byte[] from, byte[] to, Store target) {
    source.scan(
        from,
        to,
        (key, value) -> {
          target.put(key, value);
          return true;
        });
  }

  /** Visits every row under a prefix, in bounded memory. The visitor may write. */
  public static void walk(Store store, byte[] prefix, Consumer<Row> visitor) {
    byte[] from = prefix;
    while (from != null) {
      Page page = read(store, from, Store.after(prefix), WALK_ROWS);
      page.rows.forEach(visitor);
      from = page.next;
    }
  }
}
