package interisland.base.store;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A store's writes, in order, for {@link Store#redo}. Each is a tag and one or two sized fields, as
 * in a batch of RocksDB's. Of a filed value only the key and the place are noted. Past a limit they
 * are only counted. The store's writer owns it.
 */
public final class NotedWrites {
  public static final int MAX_BYTES = 3 << 20;

  static final int DELETE = 0;
  static final int PUT = 1;
  private static final int FILE = 2;
  static final int DELETE_RANGE = 15;
  private static final int KEPT_BYTES = 512 << 10;

  private ByteWriter out = new ByteWriter();
  private final List<FiledValue> filed = new ArrayList<>();
  private long bytes;

  public void put(byte[] key, byte[] value) {
    if (hasRoom((long) key.length + value.length)) {
      out.u8(PUT).sized(key).sized(value);
    }
  }

  public void file(byte[] key, FiledValue value) {
    if (hasRoom((long) key.length + value.plainLength())) {
      out.u8(FILE).sized(key);
      filed.add(value);
    }
  }

  public void delete(byte[] key) {
    if (hasRoom(key.length)) {
      out.u8(DELETE).sized(key);
    }
  }

  public void deleteRange(byte[] from, byte[] to) {
    if (Arrays.compareUnsigned(from, to) < 0 && hasRoom((long) from.length + to.length)) {
      out.u8(DELETE_RANGE).sized(from).sized(to);
    }
  }

  /** The approximate size of the noted writes. */
  public long bytes() {
    return bytes;
  }

  /** The noted writes, or null if they are too large. The result lasts until {@link #clear}. */
  public @Nullable ByteWriter all() {
    return bytes > MAX_BYTES ? null : out;
  }

  /** The places of the filed values, in order. The list lasts until {@link #clear}. */
  public List<FiledValue> filed() {
    return filed;
  }

  public void clear() {
    filed.clear();
    out = out.size() > KEPT_BYTES ? new ByteWriter() : out;
    out.clear();
    bytes = 0;
  }

  /**
   * Makes the writes that lie between two places in an array, given the values that they filed.
   * Returns where the store has put those.
   */
  public static List<FiledValue> redo(
      byte[] writes, int from, int to, List<byte[]> values, Store store) {
    List<FiledValue> places = new ArrayList<>();
    ByteReader in = new ByteReader(writes);
    in.skip(from);
    int done = from;
    while (places.size() < values.size()) {
      int at = in.position();
      if (writes[at] != FILE) {
        skip(in);
        continue;
      }
      if (done < at) {
        store.redo(writes, done, at);
      }
      in.skip(1);
      byte[] key = in.sized();
      store.put(key, values.get(places.size()));
      places.add(requireNonNull(store.placeOf(key)));
      done = in.position();
    }
    store.redo(writes, done, to);
    return places;
  }

  static void redoEach(byte[] writes, int from, int to, Store store) {
    ByteReader in = new ByteReader(writes);
    for (in.skip(from); in.position() < to; ) {
      switch (in.u8()) {
        case PUT -> store.put(in.sized(), in.sized());
        case DELETE -> store.delete(in.sized());
        default -> store.deleteRange(in.sized(), in.sized());
      }
    }
  }

  public static int count(byte[] writes, int from, int to) {
    ByteReader in = new ByteReader(writes);
    int count = 0;
    for (in.skip(from); in.position() < to; count++) {
      skip(in);
    }
    return count;
  }

  private static void skip(ByteReader in) {
    int tag = in.u8();
    for (int fields = tag == DELETE || tag == FILE ? 1 : 2; fields > 0; fields--) {
      in.skip(in.count(in.remaining()));
    }
  }

  private boolean hasRoom(long fields) {
    bytes += fields + 3;
    return bytes <= MAX_BYTES;
  }
}
