package interisland.base.store;

import java.nio.file.Path;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A store whose writes also go to a second one, for as long as it has such a mirror. */
public final class MirroredStore implements Store {
  private record Mirror(Store store, Disk disk) {}

  private final Store first;
  private volatile @Nullable Mirror mirror;

  public MirroredStore(Store first) {
    this.first = first;
  }

  public boolean isMirrored() {
    return mirror != null;
  }

  /** The other store must hold already whatever it needs of the earlier writes. */
  public void mirrorIn(Store other, Disk disk) {
    mirror = new Mirror(other, disk);
  }

  /** Closes the mirror, if there is one. */
  public void endMirror() {
    inMirror(Store::close);
    mirror = null;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return first.get(key);
  }

  @Override
  public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
    first.scan(from, to, visitor);
  }

  @Override
  public Snapshot snapshot() {
    return first.snapshot();
  }

  @Override
  public void saveTo(Path folder) {
    first.saveTo(folder);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    inBoth(store -> store.put(key, value));
  }

  @Override
  public void delete(byte[] key) {
    inBoth(store -> store.delete(key));
  }

  @Override
  public void deleteRange(byte[] from, byte[] to) {
    inBoth(store -> store.deleteRange(from, to));
  }

  @Override
  public boolean reclaim() {
    Mirror other = mirror;
    boolean any = first.reclaim();
    return (other != null && other.store.reclaim()) || any;
  }

  @Override
  public void cancelReclaiming() {
    inBoth(Store::cancelReclaiming);
  }

  @Override
  public void sync() {
    Mirror other = mirror;
    if (other == null) {
      first.sync();
    } else {
      other.disk.together(first::sync, other.store::sync);
    }
  }

  /** Leaves the mirror's writes to the next {@link #sync}. */
  public void syncFirst() {
    first.sync();
  }

  @Override
  public void close() {
    inBoth(Store::close);
  }

  private void inBoth(Consumer<Store> action) {
    action.accept(first);
    inMirror(action);
  }

  private void inMirror(Consumer<Store> action) {
    Mirror other = mirror;
    if (other != null) {
      action.accept(other.store);
    }
  }
}
