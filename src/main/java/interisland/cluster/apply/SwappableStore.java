package interisland.cluster.apply;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Refusal;
import interisland.base.store.DamagedException;
import interisland.base.store.FiledValue;
import interisland.base.store.NotedWrites;
import interisland.base.store.RowCache;
import interisland.base.store.Store;
import interisland.base.time.Loop;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The handle on the replicated store, which stays the same when a checkpoint replaces the contents.
 * The state loop writes and swaps, and any thread may read.
 */
public final class SwappableStore implements Store {
  private final ReadWriteLock swap = new ReentrantReadWriteLock();
  private final NotedWrites noted = new NotedWrites();
  private final RowCache recalled = new RowCache();
  private volatile @Nullable Store current;

  /** The contents that are to replace the current ones. Only {@link #redo} reaches them. */
  private @Nullable Store draft;

  private final AtomicLong generation = new AtomicLong();
  private long recalledGeneration;
  private Runnable requireWriter = () -> {};

  /** From now on, the writer's calls throw outside this loop. */
  public void confineTo(Loop writer) {
    requireWriter = writer::requireTurn;
  }

  /** The writes since they were last cleared. */
  NotedWrites noted() {
    return noted;
  }

  /** As {@link NotedWrites#redo}. These writes are not noted again. */
  List<FiledValue> redo(byte[] writes, int from, int to, List<byte[]> values) {
    requireWriter.run();
    generation.incrementAndGet();
    return NotedWrites.redo(writes, from, to, values, draft != null ? draft : store());
  }

  @Override
  public void redo(byte[] writes, int from, int to) {
    var _ = redo(writes, from, to, List.of());
  }

  @Override
  public long generation() {
    return generation.get();
  }

  /** Begins a draft, and closes any other. */
  void setDraft(@Nullable Store next) {
    Store old = draft;
    draft = next;
    if (old != null) {
      old.close();
    }
  }

  void adoptDraft() {
    Store next = requireNonNull(draft);
    draft = null;
    replace(next);
  }

  /** Closes the old store once its readers have left. */
  void replace(@Nullable Store next) {
    Store old = current;
    generation.incrementAndGet();
    swap.writeLock().lock();
    try {
      current = next;
    } finally {
      swap.writeLock().unlock();
    }
    if (old != null) {
      old.close();
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    swap.readLock().lock();
    try {
      return store().get(key);
    } finally {
      swap.readLock().unlock();
    }
  }

  @Override
  public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
    swap.readLock().lock();
    try {
      store().scan(from, to, visitor);
    } finally {
      swap.readLock().unlock();
    }
  }

  @Override
  public byte @Nullable [] peek(byte[] key) {
    swap.readLock().lock();
    try {
      return store().peek(key);
    } finally {
      swap.readLock().unlock();
    }
  }

  @Override
  public byte @Nullable [] probe(byte[] key) {
    requireWriter.run();
    return store().probe(key);
  }

  @Override
  public byte @Nullable [] recall(byte[] key) {
    requireWriter.run();
    if (recalledGeneration != generation.get()) {
      recalledGeneration = generation.get();
      recalled.clear();
    }
    return recalled.get(key, store());
  }

  @Override
  public void put(byte[] key, byte[] value) {
    requireWriter.run();
    recalled.forget(key);
    store().put(key, value);
    FiledValue place = store().placeOf(key);
    if (place == null) {
      noted.put(key, value);
    } else {
      noted.file(key, place);
    }
  }

  @Override
  public void delete(byte[] key) {
    requireWriter.run();
    recalled.forget(key);
    store().delete(key);
    noted.delete(key);
  }

  @Override
  public void deleteRange(byte[] from, byte[] to) {
    requireWriter.run();
    recalled.forget(from, to);
    store().deleteRange(from, to);
    noted.deleteRange(from, to);
  }

  @Override
  public Snapshot snapshot() {
    return store().snapshot();
  }

  @Override
  public void onDamage(Consumer<DamagedException> listener) {
    store().onDamage(listener);
  }

  @Override
  public boolean reclaim() {
    return store().reclaim();
  }

  @Override
  public void cancelReclaiming() {
    Store store = current;
    if (store != null) {
      store.cancelReclaiming();
    }
  }

  @Override
  public void sync() {
    store().sync();
  }

  @Override
  public void saveTo(Path folder) {
    store().saveTo(folder);
  }

  @Override
  public Save beginSave(Path folder) {
    return store().beginSave(folder);
  }

  @Override
  public void close() {
    setDraft(null);
    replace(null);
  }

  private Store store() {
    Store store = current;
    if (store == null) {
      throw new Refusal(Refusal.Reason.UNAVAILABLE, "this node is catching up");
    }
    return store;
  }
}
