package interisland.base.store;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** A store on the heap, for one thread's work that is then thrown away. It cannot be copied. */
public final class ScratchStore implements Store {
  private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);

  @Override
  public byte @Nullable [] get(byte[] key) {
    return rows.get(key);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    rows.put(key, value);
  }

  @Override
  public void delete(byte[] key) {
    rows.remove(key);
  }

  @Override
  public void deleteRange(byte[] from, byte[] to) {
    rows.subMap(from, to).clear();
  }

  @Override
  public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
    Map.Entry<byte[], byte[]> row = rows.ceilingEntry(from);
    while (row != null
        && Arrays.compareUnsigned(row.getKey(), to) < 0
        && visitor.test(row.getKey(), row.getValue())) {
      row = rows.higherEntry(row.getKey());
    }
  }

  @Override
  public Snapshot snapshot() {
    throw new UnsupportedOperationException("a scratch store cannot be copied");
  }

  @Override
  public void saveTo(Path folder) {
    throw new UnsupportedOperationException("a scratch store cannot be copied");
  }

  @Override
  public void sync() {}

  @Override
  public void close() {}
}
