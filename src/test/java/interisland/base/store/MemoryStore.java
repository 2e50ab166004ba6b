package interisland.base.store;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;

/** A store in memory, which can crash and lose what was not synced. */
public final class MemoryStore implements Store {
  private static final String FILE = "store";

  private final NavigableMap<byte[], byte[]> entries =
      new ConcurrentSkipListMap<>(Arrays::compareUnsigned);
  private final Deque<Runnable> undo = new ArrayDeque<>();

  public static MemoryStore load(Path folder) {
    try {
      MemoryStore store = new MemoryStore();
      ByteReader in = new ByteReader(Files.readAllBytes(folder.resolve(FILE)));
      while (in.remaining() > 0) {
        store.entries.put(in.sized(), in.sized());
      }
      return store;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Loses some of the newest writes that were not synced. */
  public void crash(RandomGenerator random) {
    for (int lost = random.nextInt(undo.size() + 1); lost > 0; lost--) {
      undo.pop().run();
    }
    undo.clear();
  }

  /** The size of its rows. */
  public long bytes() {
    return entries.entrySet().stream()
        .mapToLong(row -> row.getKey().length + row.getValue().length)
        .sum();
  }

  @Override
  public byte[] get(byte[] key) {
    return entries.get(key);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    remember(key, entries.put(key, value));
  }

  @Override
  public void delete(byte[] key) {
    remember(key, entries.remove(key));
  }

  @Override
  public void deleteRange(byte[] from, byte[] to) {
    Map<byte[], byte[]> gone = new TreeMap<>(entries.subMap(from, to));
    entries.subMap(from, to).clear();
    undo.push(() -> entries.putAll(gone));
  }

  @Override
  public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
    visit(entries.subMap(from, to), visitor);
  }

  private static void visit(Map<byte[], byte[]> rows, BiPredicate<byte[], byte[]> visitor) {
    for (var entry : rows.entrySet()) {
      if (!visitor.test(entry.getKey(), entry.getValue())) {
        return;
      }
    }
  }

  @Override
  public Snapshot snapshot() {
    NavigableMap<byte[], byte[]> copy = new TreeMap<>(entries);
    return new Snapshot() {
      @Override
      public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
        visit(copy.subMap(from, to), visitor);
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void sync() {
    undo.clear();
  }

  @Override
  public void saveTo(Path folder) {
    ByteWriter out = new ByteWriter();
    entries.forEach((key, value) -> out.sized(key).sized(value));
    try {
      Files.write(Files.createDirectories(folder).resolve(FILE), out.toBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {}

  private void remember(byte[] key, byte[] old) {
    undo.push(() -> entries.compute(key, (k, v) -> old));
  }
}
