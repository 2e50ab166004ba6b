package interisland.base.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A store on RocksDB. A call after {@link #close} fails, and never reaches freed memory. */
final class RocksStore implements Store {
  private interface Action {
    void run() throws RocksDBException, IOException;
  }

  private interface Opener {
    RocksDB open(Options options, String folder) throws RocksDBException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(RocksStore.class);

  private final Path folder;
  private final Options options;
  private final RocksDB database;
  private final WriteOptions writes = new WriteOptions();
  private final PendingWrites pending;
  private final ReadWriteLock lifetime = new ReentrantReadWriteLock();
  private final List<KeyFilter> filters = new CopyOnWriteArrayList<>();
  private final Map<Frozen, org.rocksdb.Snapshot> snapshots = new ConcurrentHashMap<>();
  private volatile Consumer<DamagedException> damageListener = _ -> {};
  private final Compactor compactor = new Compactor();
  private @Nullable SyncMark mark;
  private boolean closed;

  private RocksStore(Path folder, Options options, Opener opener) {
    this.folder = folder;
    this.options = options;
    try {
      database = opener.open(options, folder.toString());
      pending = new PendingWrites(database, writes);
    } catch (RocksDBException e) {
      options.close();
      writes.close();
      throw failure(e);
    }
  }

  static RocksStore writable(Path folder, Options options) {
    return new RocksStore(folder, options, RocksDB::open);
  }

  /** Opens a store without changing any file. */
  static RocksStore readOnly(Path folder, Options options) {
    return new RocksStore(folder, options, RocksDB::openReadOnly);
  }

  /**
   * Opens a store that keeps what was synced. It reads the write-ahead files up to the first fault
   * or gap in them, and is damaged if that comes before its mark.
   */
  static RocksStore durable(Path folder) {
    boolean marked = isMarkedAndWhole(folder);
    RocksStore store;
    try {
      store = writable(folder, RocksSettings.durable(marked));
    } catch (UncheckedIOException e) {
      throw marked ? UnwritableException.of(e) : e;
    }
    try {
      store.mark = new SyncMark(folder, store.database.getLatestSequenceNumber());
      return store;
    } catch (IOException | UncheckedIOException e) {
      store.close();
      throw new UnwritableException(folder + ": " + e.getMessage(), e);
    }
  }

  /**
   * This check only reads: opening to write deletes all that follows a fault, which a salvage may
   * need.
   */
  private static boolean isMarkedAndWhole(Path folder) {
    try {
      // RocksDB would begin a new store here, and delete the old one's tables.
      if (!Files.exists(folder.resolve("CURRENT"))
          && Folders.list(folder).stream()
              .map(Path::toString)
              .anyMatch(file -> Disk.isTable(file) || file.endsWith(".log"))) {
        throw new IOException("the store has data, but its file CURRENT is missing");
      }
      long synced = SyncMark.read(folder);
      if (synced < 0) {
        return false;
      }
      try (RocksStore trial = readOnly(folder, RocksSettings.durable(true))) {
        long found = trial.writeCount();
        if (found < synced) {
          throw new IOException("only %d of %d synced writes can be read".formatted(found, synced));
        }
      }
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(folder + ": " + e.getMessage(), e);
    }
  }

  /** The number of the last write that RocksDB has. */
  long writeCount() {
    return database.getLatestSequenceNumber();
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    enter();
    try {
      PendingWrites.Write write = pending.get(key);
      return write == null ? database.get(key) : write.value();
    } catch (RocksDBException e) {
      throw failure(e);
    } finally {
      lifetime.readLock().unlock();
    }
  }

  @Override
  public byte @Nullable [] probe(byte[] key) {
    KeyFilter filter = filterOf(key);
    if (filter == null) {
      filter = new KeyFilter(this, Arrays.copyOf(key, Keyspace.TABLE_BYTES), KeyFilter.MAX_WORDS);
      filters.add(filter);
    }
    return filter.probe(key) ? null : get(key);
  }

  @Override
  public byte @Nullable [] peek(byte[] key) {
    KeyFilter filter = filterOf(key);
    return filter != null && filter.rulesOut(key) ? null : get(key);
  }

  private @Nullable KeyFilter filterOf(byte[] key) {
    for (KeyFilter filter : filters) {
      if (filter.covers(key)) {
        return filter;
      }
    }
    return null;
  }

  @Override
  public void put(byte[] key, byte[] value) {
    KeyFilter filter = filterOf(key);
    if (filter != null) {
      filter.add(key);
    }
    write(key, value);
  }

  @Override
  public void delete(byte[] key) {
    write(key, null);
    compactor.deleted(key);
  }

  private void write(byte[] key, byte @Nullable [] value) {
    enter();
    try {
      pending.add(key, value);
    } catch (RocksDBException e) {
      throw failure(e);
    } finally {
      lifetime.readLock().unlock();
    }
  }

  @Override
  public void deleteRange(byte[] from, byte[] to) {
    if (Arrays.compareUnsigned(from, to) < 0) {
      run(() -> pending.deleteRange(from, to));
      compactor.deleted(from);
    }
  }

  @Override
  public void redo(byte[] writes, int from, int to) {
    filters.clear();
    run(() -> pending.redo(writes, from, to));
    compactor.deletedAnywhere();
  }

  @Override
  public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
    run(
        () -> {
          Overlay unwritten = new Overlay(pending.flushOrList(from, to), visitor);
          scan(new ReadOptions(), from, to, unwritten.isEmpty() ? visitor : unwritten::stored);
          unwritten.finish();
        });
  }

  private void scan(
      ReadOptions reading, byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor)
      throws RocksDBException {
    try (Slice end = new Slice(to);
        ReadOptions bounded = reading.setIterateUpperBound(end);
        RocksIterator cursor = database.newIterator(bounded)) {
      cursor.seek(from);
      while (cursor.isValid() && visitor.test(cursor.key(), cursor.value())) {
        cursor.next();
      }
      cursor.status();
    }
  }

  @Override
  public Snapshot snapshot() {
    Frozen frozen = new Frozen();
    runFlushed(() -> snapshots.put(frozen, database.getSnapshot()));
    return frozen;
  }

  /** A snapshot. Its reads are of cold keys, so it leaves the cache alone. */
  private final class Frozen implements Snapshot {
    @Override
    public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
      run(
          () ->
              RocksStore.this.scan(
                  new ReadOptions().setSnapshot(snapshots.get(this)).setFillCache(false),
                  from,
                  to,
                  visitor));
    }

    @Override
    public void close() {
      run(() -> database.releaseSnapshot(snapshots.remove(this)));
    }
  }

  @Override
  public void onDamage(Consumer<DamagedException> listener) {
    damageListener = listener;
  }

  @Override
  public boolean reclaim() {
    boolean[] any = {false};
    run(() -> any[0] = compactor.run(database, pending));
    return any[0];
  }

  @Override
  public void cancelReclaiming() {
    compactor.cancel();
  }

  @Override
  public void sync() {
    runFlushed(
        () -> {
          database.flushWal(true);
          if (mark != null) {
            mark.set(database.getLatestSequenceNumber());
          }
        });
  }

  @Override
  public void saveTo(Path target) {
    Save save = beginSave(target);
    save.write();
    save.readBack();
  }

  @Override
  public Save beginSave(Path target) {
    RocksCopy copy = new RocksCopy(folder, target);
    runFlushed(() -> copy.begin(database));
    return new Save() {
      @Override
      public void write() {
        run(() -> copy.write(database));
      }

      @Override
      public void readBack() {
        copy.readBack();
      }
    };
  }

  @Override
  public void close() {
    compactor.stop();
    lifetime.writeLock().lock();
    try {
      if (!closed) {
        closed = true;
        snapshots.values().forEach(database::releaseSnapshot);
        try (var _ = mark) {
          pending.flush();
        } finally {
          database.closeE();
        }
      }
    } catch (RocksDBException | IOException e) {
      LOG.debug("{} did not close cleanly; only unsynced writes are affected", folder, e);
    } finally {
      options.close();
      writes.close();
      lifetime.writeLock().unlock();
    }
  }

  private void runFlushed(Action action) {
    run(
        () -> {
          pending.flush();
          action.run();
        });
  }

  private void run(Action action) {
    enter();
    try {
      action.run();
    } catch (RocksDBException | IOException e) {
      throw failure(e);
    } finally {
      lifetime.readLock().unlock();
    }
  }

  /** Takes the read lock, unless it throws. */
  private void enter() {
    lifetime.readLock().lock();
    if (closed) {
      lifetime.readLock().unlock();
      throw failure(new IOException("the store is closed"));
    }
  }

  private UncheckedIOException failure(Exception cause) {
    UncheckedIOException failure = failure(folder, cause);
    if (failure instanceof DamagedException damage) {
      damageListener.accept(damage);
    }
    return failure;
  }

  static UncheckedIOException failure(Path place, Exception cause) {
    String message = place + ": " + cause.getMessage();
    Status status = cause instanceof RocksDBException rocks ? rocks.getStatus() : null;
    if (status != null && (status.getCode() == Status.Code.Corruption || isFailedRead(status))) {
      return new DamagedException(message, cause);
    }
    return status != null && status.getSubCode() == Status.SubCode.NoSpace
        ? new UnwritableException(message, cause)
        : new UncheckedIOException(message, new IOException(cause));
  }

  /** RocksDB has one code for most of the system's errors, and names the call only in its text. */
  private static boolean isFailedRead(Status status) {
    return status.getCode() == Status.Code.IOError
        && String.valueOf(status.getState()).matches("(?s).*While (pread|reading file).*");
  }
}
