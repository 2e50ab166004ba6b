package interisland.base.store;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Failures;
import interisland.base.health.Refusal;
import interisland.base.udp.Allocation;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.util.Environment;

/** A data folder on a real disk, with RocksDB stores. One process at a time may have it open. */
public final class RocksDisk implements Disk, AutoCloseable {
  private static final Executor HELPERS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("second-copy").daemon().factory());

  /** More than any file system counts for an empty file and its attributes. */
  private static final int HALLMARK_BYTES = 64 << 10;

  private final Path root;
  private final FileChannel lock;
  private final Map<Path, FileChannel> overwritten = new ConcurrentHashMap<>();

  /** Creates the folder if need be. If it is in use, refuses with CONFLICT. */
  public RocksDisk(Path root) {
    this.root = Folders.create(root.toAbsolutePath());
    try {
      keepPrivate(this.root);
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

  /** The folder holds private keys, and its node must be able to write all that is in it. */
  private static void keepPrivate(Path folder) throws IOException {
    Path lockFile = folder.resolve("lock");
    String owner = Files.getOwner(Files.exists(lockFile) ? lockFile : folder).getName();
    String user = System.getProperty("user.name");
    if (user.equals("root") && !owner.equals(user)) {
      throw new Refusal(
          Refusal.Reason.FORBIDDEN,
          "%s belongs to %s, who could not use files that root writes there. Put `runuser -u %2$s --` before the command"
              .formatted(folder, owner));
    }
    Set<PosixFilePermission> mode = Files.getPosixFilePermissions(folder);
    if (Files.getOwner(folder).getName().equals(user)
        && mode.retainAll(PosixFilePermissions.fromString("rwx------"))) {
      Files.setPosixFilePermissions(folder, mode);
    }
  }

  /**
   * Writes RocksDB's native library into a folder. A process that finds it on its {@code
   * java.library.path} need not unpack those 16 MB at each start.
   */
  public static void unpackLibrary(Path folder) throws IOException {
    String name = Environment.getJniLibraryFileName("rocksdb");
    try (InputStream library = requireNonNull(Options.class.getResourceAsStream("/" + name))) {
      Files.write(
          folder.resolve(name),
          library.readAllBytes(),
          StandardOpenOption.CREATE_NEW,
          StandardOpenOption.SYNC);
    }
  }

  @Override
  public Path root() {
    return root;
  }

  @Override
  public Store open(Path folder) {
    RocksSettings.loadLibrary(root.resolve("native"));
    return RocksStore.durable(Folders.create(folder));
  }

  @Override
  public boolean holdsStore(Path folder) {
    String names = Folders.list(folder).stream().map(Path::getFileName).toList().toString();
    return Stream.of("CURRENT", "MANIFEST-", ".log").allMatch(names::contains);
  }

  @Override
  public Store openApart(Path folder, Path working) {
    try {
      copyFiles(folder, working);
      return open(working);
    } catch (UncheckedIOException e) {
      // A lack of room must not pass for damage.
      boolean isFull = freeBytes() < DiskRoom.LEAST_BYTES + bytesToCopy(folder);
      Folders.delete(working);
      throw isFull
          ? new UnwritableException("there is no room for a copy of " + folder + "; free some", e)
          : e;
    }
  }

  /** Tables are linked. The other files are copied, and then written again as tables. */
  private static long bytesToCopy(Path saved) {
    return 2
        * Folders.list(saved).stream()
            .filter(file -> !Disk.isTable(file.toString()))
            .mapToLong(file -> file.toFile().length())
            .sum();
  }

  @Override
  public boolean copyPastDamage(Path folder, Predicate<byte[]> outdates, Store target) {
    RocksSettings.loadLibrary(root.resolve("native"));
    return RocksBridge.copy(folder, outdates, target);
  }

  @Override
  public Store openRemains(Path folder) {
    RocksSettings.loadLibrary(root.resolve("native"));
    return new FilingStore(RocksStore.readOnly(folder, RocksSettings.remains()), this, folder);
  }

  @Override
  public Store gatherRemains(Path folder, byte[] from, Path working, Consumer<byte[]> afterGap) {
    Store gathered = openCopy(null, working.resolve("rows"));
    try {
      RocksRemains.gather(folder, from, gathered, afterGap);
      return gathered;
    } catch (RuntimeException e) {
      gathered.close();
      throw e;
    }
  }

  @Override
  public Store openCopy(@Nullable Path saved, Path working) {
    RocksSettings.loadLibrary(root.resolve("native"));
    Folders.delete(working);
    Folders.create(working);
    if (saved != null) {
      copyFiles(saved, working);
    }
    return new FilingStore(RocksStore.writable(working, RocksSettings.scratch()), this, working);
  }

  private static void copyFiles(Path saved, Path working) {
    try {
      boolean sameDisk =
          Files.getAttribute(saved, "unix:dev").equals(Files.getAttribute(working, "unix:dev"));
      for (Path file : Folders.list(saved)) {
        Path copy = working.resolve(file.getFileName());
        if (sameDisk && Disk.isTable(file.toString())) {
          Files.createLink(copy, file);
        } else {
          Files.copy(file, copy);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void checkTable(Path file) {
    if (file.toString().endsWith(".blob")) {
      BlobFile.check(file);
    } else if (Disk.isTable(file.toString())) {
      RocksSettings.loadLibrary(root.resolve("native"));
      try (Options options = new Options();
          SstFileReader table = new SstFileReader(options)) {
        table.open(file.toString());
        table.verifyChecksum();
      } catch (RocksDBException e) {
        throw RocksStore.failure(file, e);
      }
    }
  }

  /** The file stays open. */
  @Override
  public void overwrite(Path file, long position, byte[] bytes) {
    Folders.write(overwritten.computeIfAbsent(file, Folders::openSynced), position, bytes);
  }

  @Override
  public void together(Runnable one, Runnable other) {
    CompletableFuture<@Nullable Throwable> aside =
        CompletableFuture.runAsync(other, HELPERS).handle((_, failure) -> failure);
    Throwable failure;
    try {
      one.run();
    } finally {
      failure = aside.join();
    }
    if (failure != null) {
      throw Failures.cause(failure) instanceof RuntimeException cause
          ? cause
          : new IllegalStateException(failure);
    }
  }

  @Override
  public void forget(Path file) {
    try (var _ = overwritten.get(file)) {
      overwritten.remove(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The mark is room past the file's end. */
  @Override
  public void hallmark(Path file) {
    try {
      Allocation.growPastEnd(file, HALLMARK_BYTES);
    } catch (IOException _) {
      // The disk is full, or its file system has no such call.
    }
  }

  @Override
  public boolean isHallmarked(Path file) {
    try {
      return Files.size(file) == 0
          && Files.getAttribute(file, "unix:nlink").equals(1)
          && Allocation.of(file) >= HALLMARK_BYTES;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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
      for (FileChannel file : overwritten.values()) {
        file.close();
      }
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
