package interisland.base.store;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An ordered map of bytes (unsigned, lexicographic). One thread writes, and any may read. Writes
 * are readable at once. A crash keeps all that came before the last {@link #sync} and some prefix
 * of the rest. An array that goes in or comes out must not be changed afterwards. Disk failures are
 * {@link java.io.UncheckedIOException}s.
 */
public interface Store extends AutoCloseable {
  /** The contents at one moment. Any one thread may read it, and must close it. */
  interface Snapshot extends AutoCloseable {
    /** As {@link Store#scan}. */
    void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor);

    @Override
    void close();
  }

  /** A copy whose contents are fixed. Any thread may finish it, while writes go on. */
  interface Save {
    /** Writes the copy. Every save must be finished by this call. */
    default void write() {}

    /**
     * Opens what was written, and throws {@link DamagedException} unless it ends where the store
     * did. Its tables are left to {@link Disk#checkTable}, since most were checked long ago.
     */
    default void readBack() {}
  }

  byte @Nullable [] get(byte[] key);

  /**
   * Like {@link #get}, for a key that is seldom there. Its first two bytes are its table, as {@link
   * Keyspace#key} writes them. Only the writer may call.
   */
  default byte @Nullable [] probe(byte[] key) {
    return get(key);
  }

  /**
   * Like {@link #get}, for a small row that is read far more often than it is written. Only the
   * writer may call.
   */
  default byte @Nullable [] recall(byte[] key) {
    return get(key);
  }

  /**
   * Like {@link #probe}, for any other thread. It may miss a write that is being made at the time.
   */
  default byte @Nullable [] peek(byte[] key) {
    return get(key);
  }

  /**
   * Where in its folder the store has filed a key's value; null if that is in no file of its own.
   */
  default @Nullable FiledValue placeOf(byte[] key) {
    return null;
  }

  void put(byte[] key, byte[] value);

  void delete(byte[] key);

  /** Deletes from the first key up to, and not including, the second. */
  void deleteRange(byte[] from, byte[] to);

  /** Visits keys and values in order, up to and not including {@code to}, while it returns true. */
  void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor);

  /** Makes the {@link NotedWrites} that lie between two places in an array. None may be filed. */
  default void redo(byte[] writes, int from, int to) {
    NotedWrites.redoEach(writes, from, to, this);
  }

  /**
   * A number that changes just before the contents are replaced or redone. A reader that finds it
   * unchanged has seen only ordinary writes. Any thread may call.
   */
  default long generation() {
    return 0;
  }

  /** Takes a snapshot, which copies nothing. Writes go on while it is read. */
  Snapshot snapshot();

  /** The listener hears of the damage that any call meets, on that call's thread. */
  default void onDamage(Consumer<DamagedException> listener) {}

  /**
   * Frees the disk space of deleted rows, and returns whether there may have been any. It is slow,
   * and writes before it frees. One thread at a time may call, which need not be the writer.
   */
  default boolean reclaim() {
    return false;
  }

  /** Has a {@link #reclaim} that is under way give up its present part. Any thread may call. */
  default void cancelReclaiming() {}

  void sync();

  /** Writes a durable copy into a new folder, which {@link Disk#openCopy} opens. */
  void saveTo(Path folder);

  /** Like {@link #saveTo}, but only fixes what the copy holds. */
  default Save beginSave(Path folder) {
    saveTo(folder);
    return new Save() {};
  }

  @Override
  void close();

  default void scanPrefix(byte[] prefix, BiPredicate<byte[], byte[]> visitor) {
    scan(prefix, after(prefix), visitor);
  }

  default void deletePrefix(byte[] prefix) {
    deleteRange(prefix, after(prefix));
  }

  /** The first key above all that start with the prefix. */
  static byte[] after(byte[] prefix) {
    int last = prefix.length - 1;
    while (prefix[last] == (byte) 0xff) {
      last--;
    }
    byte[] end = Arrays.copyOf(prefix, last + 1);
    end[last]++;
    return end;
  }
}
