package interisland.simulation;

import interisland.base.store.Disk;
import interisland.base.store.Store;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** A disk as one process has it. The process may die at any write, and can then do no more. */
record MortalDisk(Disk disk, Life life, Runnable beforeWrite) implements Disk {
  @Override
  public Path root() {
    return disk.root();
  }

  @Override
  public Store open(Path folder) {
    write();
    return new Durable(disk.open(folder));
  }

  /** A working copy is thrown away at the next start, so its writes cannot matter. */
  @Override
  public Store openCopy(@Nullable Path saved, Path working) {
    write();
    return disk.openCopy(saved, working);
  }

  @Override
  public void checkTable(Path file) {
    disk.checkTable(file);
  }

  @Override
  public long freeBytes() {
    return disk.freeBytes();
  }

  @Override
  public void sync(Path path) {
    write();
    disk.sync(path);
  }

  /** The write that the power cut meets is torn. */
  @Override
  public void overwrite(Path file, long position, byte[] bytes) {
    boolean begun = life.isAlive();
    try {
      write();
    } catch (PowerLoss loss) {
      if (begun && disk.freeBytes() > 0) {
        disk.overwrite(file, position, Arrays.copyOf(bytes, bytes.length / 2));
      }
      throw loss;
    }
    disk.overwrite(file, position, bytes);
  }

  @Override
  public String identity(Path file) {
    return disk.identity(file);
  }

  private void write() {
    if (life.isAlive()) {
      beforeWrite.run();
    }
    if (!life.isAlive()) {
      throw new PowerLoss();
    }
  }

  /** Unwinds the task that was running. It is no disk failure, from which a node would recover. */
  static final class PowerLoss extends RuntimeException {
    PowerLoss() {
      super("the power is off", null, false, false);
    }
  }

  private final class Durable implements Store {
    private final Store store;

    Durable(Store store) {
      this.store = store;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      return store.get(key);
    }

    @Override
    public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
      store.scan(from, to, visitor);
    }

    @Override
    public void put(byte[] key, byte[] value) {
      write();
      store.put(key, value);
    }

    @Override
    public void delete(byte[] key) {
      write();
      store.delete(key);
    }

    @Override
    public void deleteRange(byte[] from, byte[] to) {
      write();
      store.deleteRange(from, to);
    }

    @Override
    public Snapshot snapshot() {
      return store.snapshot();
    }

    @Override
    public void sync() {
      write();
      store.sync();
    }

    @Override
    public void saveTo(Path folder) {
      write();
      store.saveTo(folder);
    }

    @Override
    public void close() {
      store.close();
    }
  }
}
