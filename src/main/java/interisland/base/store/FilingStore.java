package interisland.base.store;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A scratch store that writes the values of {@link Keyspace#FILED} tables once, to {@link
 * ValueFiles} in its folder. The store beneath has all other rows, and the place of each such
 * value. Callers see ordinary rows, and a saved copy links to the files that it needs.
 *
 * <p>No row comes to point into a sealed file. So once a scan finds no row that does, only a reader
 * that is already under way can need that file.
 */
final class FilingStore implements Store {
  private interface Scanner {
    void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor);
  }

  /** What the rows need of one file: the sum of their values, and the end of the last. */
  private record Use(long bytes, long end) {
    Use plus(Use other) {
      return new Use(bytes + other.bytes, Math.max(end, other.end));
    }
  }

  /** A file is emptied once its live values are less than this share of it. */
  private static final int SPARSE_DIVISOR = 3;

  /** Each save seals a file, however small. This many small ones are joined. */
  private static final int MAX_SMALL_FILES = 8;

  private static final int SMALL_FILE_BYTES = ValueFiles.FILE_BYTES / 16;
  private static final Logger LOG = LoggerFactory.getLogger(FilingStore.class);

  private final Store rows;
  private final Disk disk;
  private final Path folder;
  private final ValueFiles files;
  private final OpenFiles opened;
  private final AtomicInteger readers = new AtomicInteger();
  private final Object sweeping = new Object();
  private volatile Consumer<DamagedException> damageListener = _ -> {};
  private volatile boolean sweepCancelled;
  private volatile boolean closed;
  private long bytesSinceSave;

  FilingStore(Store rows, Disk disk, Path folder) {
    this.disk = disk;
    this.rows = rows;
    this.folder = folder;
    files = new ValueFiles(folder);
    opened = new OpenFiles(folder);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    if (!Keyspace.isFiled(key)) {
      return rows.get(key);
    }
    readers.incrementAndGet();
    try {
      byte[] row = rows.get(key);
      return row == null ? null : load(row);
    } finally {
      readers.decrementAndGet();
    }
  }

  @Override
  public byte @Nullable [] probe(byte[] key) {
    return Keyspace.isFiled(key) ? get(key) : rows.probe(key);
  }

  @Override
  public byte @Nullable [] peek(byte[] key) {
    return Keyspace.isFiled(key) ? get(key) : rows.peek(key);
  }

  @Override
  public @Nullable FiledValue placeOf(byte[] key) {
    byte[] row = Keyspace.isFiled(key) ? rows.get(key) : null;
    return row == null ? null : place(row);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    if (Keyspace.isFiled(key)) {
      file(key, value);
      bytesSinceSave += value.length;
    } else {
      rows.put(key, value);
    }
  }

  private synchronized void file(byte[] key, byte[] value) {
    if (closed) {
      throw closedFailure();
    }
    rows.put(
        key, files.append(value, Keyspace.isFiledBriefly(key)).write(new ByteWriter()).toBytes());
  }

  @Override
  public synchronized void delete(byte[] key) {
    rows.delete(key);
  }

  @Override
  public synchronized void deleteRange(byte[] from, byte[] to) {
    rows.deleteRange(from, to);
  }

  @Override
  public synchronized void redo(byte[] writes, int from, int to) {
    rows.redo(writes, from, to);
  }

  @Override
  public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
    readers.incrementAndGet();
    try {
      rows.scan(from, to, loading(visitor));
    } finally {
      readers.decrementAndGet();
    }
  }

  @Override
  public Snapshot snapshot() {
    Snapshot places = placesNow();
    return new Snapshot() {
      @Override
      public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
        places.scan(from, to, loading(visitor));
      }

      @Override
      public void close() {
        release(places);
      }
    };
  }

  /** A snapshot of the rows beneath. No file is deleted until it is given to {@link #release}. */
  private Snapshot placesNow() {
    readers.incrementAndGet();
    try {
      return rows.snapshot();
    } catch (RuntimeException e) {
      readers.decrementAndGet();
      throw e;
    }
  }

  private void release(Snapshot places) {
    readers.decrementAndGet();
    places.close();
  }

  @Override
  public void onDamage(Consumer<DamagedException> listener) {
    damageListener = listener;
    rows.onDamage(listener);
  }

  @Override
  public boolean reclaim() {
    long sealed;
    synchronized (this) {
      sealed = files.seal();
    }
    boolean swept = sweep(sealed, Long.MAX_VALUE, uses(rows::scan));
    return rows.reclaim() || swept;
  }

  @Override
  public void cancelReclaiming() {
    sweepCancelled = true;
    rows.cancelReclaiming();
  }

  /** The values are durable only in a saved copy, which is all that outlasts a scratch store. */
  @Override
  public void sync() {
    rows.sync();
  }

  @Override
  public void saveTo(Path target) {
    Save save = beginSave(target);
    save.write();
    save.readBack();
    List<Path> linked = Folders.list(target).stream().filter(ValueFiles::isOne).toList();
    linked.forEach(disk::sync);
    if (!linked.isEmpty()) {
      disk.sync(target);
    }
  }

  @Override
  public synchronized Save beginSave(Path target) {
    long sealed = files.seal();
    // Nothing watches the free space during a save, so it moves no more than the writes pay for.
    long movable = (ValueFiles.FILE_BYTES + bytesSinceSave) / 2;
    bytesSinceSave = 0;
    Snapshot places = placesNow();
    Save beneath;
    try {
      beneath = rows.beginSave(target);
    } catch (RuntimeException e) {
      release(places);
      throw e;
    }
    return new Save() {
      @Override
      public void write() {
        Map<Long, Use> uses;
        try {
          beneath.write();
          uses = uses(places::scan);
          uses.forEach((file, use) -> link(file, use, target));
        } finally {
          release(places);
        }
        var _ = sweep(sealed, movable, uses);
      }

      @Override
      public void readBack() {
        beneath.readBack();
      }
    };
  }

  private void link(long file, Use use, Path target) {
    Path source = ValueFiles.path(folder, file);
    // A file that was cut between two values would pass its checksums.
    if (size(file) < use.end()) {
      throw ValueFiles.damaged(source);
    }
    try {
      Files.createLink(ValueFiles.path(target, file), source);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Frees the space of dead values in the files below a number. Returns whether there was any.
   *
   * @param live as of any moment since those files were sealed
   */
  private boolean sweep(long sealed, long movable, Map<Long, Use> live) {
    synchronized (sweeping) {
      sweepCancelled = false;
      List<Long> all = files.numbers().stream().filter(file -> file < sealed).toList();
      live.keySet().retainAll(Set.copyOf(all));
      all.stream().filter(file -> !live.containsKey(file)).forEach(this::deleteUnlessRead);
      Map<Long, List<Page.Row>> wasteful = new TreeMap<>();
      wasteful(live, movable).forEach(file -> wasteful.put(file, new ArrayList<>()));
      if (!wasteful.isEmpty()) {
        forEachPlace(
            rows::scan,
            (key, row) -> {
              List<Page.Row> ofFile = wasteful.get(place(row).file());
              if (ofFile != null) {
                ofFile.add(new Page.Row(key, row));
              }
            });
        try {
          wasteful.forEach(this::empty);
        } catch (UnwritableException e) {
          LOG.debug("some dead values stay until the next sweep", e);
        }
      }
      return live.size() < all.size() || !wasteful.isEmpty();
    }
  }

  /** Files that are worth emptying, with at most this many live bytes in all. */
  private List<Long> wasteful(Map<Long, Use> live, long movable) {
    boolean joining =
        live.values().stream().filter(use -> use.bytes() < SMALL_FILE_BYTES).count()
            >= MAX_SMALL_FILES;
    List<Long> found = new ArrayList<>();
    long room = movable;
    for (Map.Entry<Long, Use> file : live.entrySet()) {
      long bytes = file.getValue().bytes();
      long least = Math.max(size(file.getKey()) / SPARSE_DIVISOR, joining ? SMALL_FILE_BYTES : 0);
      if (bytes < least && bytes <= room) {
        found.add(file.getKey());
        room -= bytes;
      }
    }
    return found;
  }

  /**
   * Moves a file's live values to the newest file, but for those that the writer replaces first.
   */
  private void empty(long file, List<Page.Row> live) {
    for (Page.Row row : live) {
      if (sweepCancelled) {
        return;
      }
      byte[] value = load(row.value());
      synchronized (this) {
        if (Arrays.equals(rows.get(row.key()), row.value())) {
          file(row.key(), value);
        }
      }
    }
    deleteUnlessRead(file);
  }

  /** A file that stays is found again by the next sweep. */
  private void deleteUnlessRead(long file) {
    if (readers.get() == 0) {
      Folders.delete(ValueFiles.path(folder, file));
      try {
        opened.forget(file);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static Map<Long, Use> uses(Scanner places) {
    Map<Long, Use> uses = new TreeMap<>();
    forEachPlace(
        places,
        (_, row) -> {
          FiledValue value = place(row);
          uses.merge(
              value.file(), new Use(value.length(), value.offset() + value.length()), Use::plus);
        });
    return uses;
  }

  private static void forEachPlace(Scanner places, BiConsumer<byte[], byte[]> visitor) {
    for (int code = 0; code <= Byte.MAX_VALUE; code++) {
      places.scan(
          new byte[] {(byte) code, (byte) Keyspace.FILED},
          new byte[] {(byte) (code + 1)},
          (key, row) -> {
            visitor.accept(key, row);
            return true;
          });
    }
  }

  private long size(long file) {
    try {
      return Files.size(ValueFiles.path(folder, file));
    } catch (NoSuchFileException e) {
      throw reported(new DamagedException(folder + " has lost a file: " + e.getMessage(), e));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private BiPredicate<byte[], byte[]> loading(BiPredicate<byte[], byte[]> visitor) {
    return (key, row) -> visitor.test(key, Keyspace.isFiled(key) ? load(row) : row);
  }

  private byte[] load(byte[] row) {
    try {
      return place(row).load(folder, opened);
    } catch (DamagedException damage) {
      throw reported(damage);
    }
  }

  /** The folder of a store that has been replaced is deleted, perhaps under a reader. */
  private UncheckedIOException reported(DamagedException damage) {
    if (closed) {
      return closedFailure();
    }
    damageListener.accept(damage);
    return damage;
  }

  private static FiledValue place(byte[] row) {
    return FiledValue.read(new ByteReader(row));
  }

  private UncheckedIOException closedFailure() {
    return new UncheckedIOException(new IOException(folder + ": the store is closed"));
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      try {
        opened.close();
        files.close();
      } catch (IOException e) {
        LOG.debug("{} did not close cleanly; no saved copy is affected", folder, e);
      }
    }
    rows.close();
  }
}
