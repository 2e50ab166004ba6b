package interisland.store;

import interisland.health.Refusal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** A data folder on a real disk, with RocksDB stores. One process at a time may have it open. */
public final class RocksDisk implements Disk, AutoCloseable {
  private final Path root;
  private final FileChannel lock;

  /** Creates the folder if need be. If it is in use, refuses with CONFLICT. */
  public RocksDisk(Path root) {
    this.root = Folders.create(root.toAbsolutePath());
    try {
      lock =
          FileChannel.open(
              this.root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      if (tryLock() == null) {
        lock.close();
        throw new Refusal(Refusal.Reason.CONFLICT, this.root + " is in use by a running node");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public Path root() {
    return root;
  }

  @Override
  public Store open(Path folder) {
    RocksSettings.loadLibrary(root.resolve("native"));
    return new RocksStore(Folders.create(folder), RocksSettings.durable());
  }

  @Override
  public Store openCopy(@Nullable Path saved, Path working) {
    RocksSettings.loadLibrary(root.resolve("native"));
    Folders.delete(working);
    Folders.create(working);
    if (saved != null) {
      try {
        boolean sameDisk =
            Files.getAttribute(saved, "unix:dev").equals(Files.getAttribute(working, "unix:dev"));
        for (Path file : Folders.list(saved)) {
          Path copy = working.resolve(file.getFileName());
          if (sameDisk && RocksStore.isTable(file.toString())) {
            Files.createLink(copy, file);
          } else {
            Files.copy(file, copy);
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return new RocksStore(working, RocksSettings.scratch());
  }

  @Override
  public long freeBytes() {
    return root.toFile().getUsableSpace();
  }

  /** Releases the folder. Close its stores first. */
  @Override
  public void close() {
    try {
      lock.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private @Nullable FileLock tryLock() throws IOException {
    try {
      return lock.tryLock();
    } catch (OverlappingFileLockException e) {
      return null;
    }
  }
}
