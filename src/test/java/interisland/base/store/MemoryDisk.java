package interisland.base.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A data folder in memory, for one thread. It can lose power, be copied, damaged and filled; an
 * empty disk is a new one.
 */
public final class MemoryDisk implements Disk {
  /** Names the store that a folder stands for, so that moving or deleting the folder works. */
  private static final String MARKER = "CURRENT";

  private static final String MARK = "journaled";

  private final Path root =
      Folders.create(
          Jimfs.newFileSystem(Configuration.unix().toBuilder().setBlockSize(256).build())
              .getPath("/data"));
  private final Map<String, MemoryStore> stores = new TreeMap<>();
  private final Set<Object> syncedFiles = new HashSet<>();
  private byte[] durableMark = {};
  private int copies;
  private boolean spoilsFetched;
  private boolean fillsAtOpen;
  private int failingOpenings;
  private long freeBytes = 1L << 40;
  private LongSupplier stateBytes = () -> 0;
  private LongSupplier usedBytes = () -> 0;
  private Runnable beforeSync = () -> {};

  /**
   * Loses some unsynced writes of each store, the contents of unsynced files of checkpoints and of
   * the ticket journal, and what was written to the ticket journal's mark since it was last made
   * durable.
   */
  public void crash(RandomGenerator random) {
    stores.values().forEach(store -> store.crash(random));
    if (Files.exists(root.resolve(MARK))) {
      write(root.resolve(MARK), durableMark);
    }
    for (Path file : files("checkpoints", "tickets", "tickets-twin")) {
      if (!syncedFiles.contains(key(file))) {
        write(file, new byte[0]);
      }
    }
  }

  /** The folder as {@code cp -a} would copy it now: its files have other identities. */
  public MemoryDisk copy() {
    MemoryDisk copy = snapshot();
    copy.copies++;
    return copy;
  }

  /** The same, in the moments before the kernel has written the copy. */
  public MemoryDisk unsyncedCopy() {
    MemoryDisk copy = copy();
    copy.syncedFiles.clear();
    return copy;
  }

  /**
   * The folder as a snapshot of the block device would keep it: its files keep their identities.
   */
  public MemoryDisk snapshot() {
    MemoryDisk copy = new MemoryDisk();
    copy.copies = copies;
    Folders.copy(root, copy.root);
    copy.files("").forEach(copy::sync);
    stores.forEach(
        (name, store) -> {
          MemoryStore twin = new MemoryStore();
          store.scan(
              new byte[0],
              new byte[] {-1, -1},
              (key, value) -> {
                twin.put(key, value);
                return true;
              });
          twin.sync();
          copy.stores.put(name, twin);
        });
    return copy;
  }

  /** Deletes one file of the log or of a checkpoint, or changes a byte in it. */
  public void damage(RandomGenerator random) {
    damage(random, "log", "checkpoints");
  }

  /** Deletes one file in these folders, or changes a byte in it. */
  public void damage(RandomGenerator random, String... folders) {
    List<Path> files = files(folders);
    if (files.isEmpty()) {
      return;
    }
    Path file = files.get(random.nextInt(files.size()));
    byte[] bytes = read(file);
    if (bytes.length == 0 || random.nextInt(4) == 0) {
      Folders.delete(file);
    } else {
      bytes[random.nextInt(bytes.length)] ^= 0x40;
      write(file, bytes);
    }
  }

  /** At zero, every write to a store and every sync fails. */
  public void setFreeBytes(long bytes) {
    freeBytes = bytes;
    usedBytes = () -> 0;
  }

  /** From now on, each byte by which the state grows takes so many of the free ones. */
  public void fillWithState(long scale) {
    long before = stateBytes.getAsLong();
    usedBytes = () -> scale * (stateBytes.getAsLong() - before);
  }

  /** Has so many openings of a store fail, as on a loose cable. */
  public void failOpenings(int count) {
    failingOpenings = count;
  }

  /** Has the disk fill just as its log is next opened. */
  public void fillAtNextOpen() {
    fillsAtOpen = true;
  }

  /**
   * From now on, each file of a checkpoint that is being fetched loses its contents when synced.
   */
  public void spoilFetchedFiles() {
    spoilsFetched = true;
  }

  @Override
  public Path root() {
    return root;
  }

  @Override
  public Store open(Path folder) {
    if (failingOpenings > 0) {
      failingOpenings--;
      throw new UncheckedIOException(new IOException("Input/output error"));
    }
    if (fillsAtOpen) {
      fillsAtOpen = false;
      freeBytes = 0;
    }
    needRoom();
    Path marker = Folders.create(folder).resolve(MARKER);
    if (!Files.exists(marker)) {
      String name = "store " + stores.size();
      stores.put(name, new MemoryStore());
      write(marker, name.getBytes(UTF_8));
    }
    MemoryStore store = stores.get(new String(read(marker), UTF_8));
    if (store == null) {
      throw new UncheckedIOException(new IOException(folder + " is corrupt"));
    }
    return new Handle(store);
  }

  @Override
  public Store openCopy(@Nullable Path saved, Path working) {
    needRoom();
    MemoryStore state = saved == null ? new MemoryStore() : MemoryStore.load(saved);
    stateBytes =
        () -> state.bytes() + Folders.list(working).stream().mapToLong(MemoryDisk::size).sum();
    Store rows = new Handle(state);
    Folders.delete(working);
    Folders.create(working);
    try {
      for (Path file : saved == null ? List.<Path>of() : Folders.list(saved)) {
        Path shared = working.resolve(file.getFileName().toString());
        if (ValueFiles.isOne(file) && file.getFileSystem().equals(shared.getFileSystem())) {
          Files.createLink(shared, file);
        } else if (ValueFiles.isOne(file)) {
          Files.copy(file, shared);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new FilingStore(rows, this, working);
  }

  @Override
  public long freeBytes() {
    return Math.max(0, freeBytes - usedBytes.getAsLong());
  }

  /** Runs this at each sync of a file or a store, to make it take time. */
  public void onSync(Runnable wait) {
    beforeSync = wait;
  }

  @Override
  public void sync(Path path) {
    beforeSync.run();
    needRoom();
    if (spoilsFetched && path.toString().contains("/incoming-") && Files.isRegularFile(path)) {
      write(path, new byte[0]);
    }
    syncedFiles.add(key(path));
    madeDurable(path);
  }

  @Override
  public void overwrite(Path file, long position, byte[] bytes) {
    needRoom();
    Disk.super.overwrite(file, position, bytes);
    madeDurable(file);
  }

  private void madeDurable(Path file) {
    if (file.equals(root.resolve(MARK))) {
      durableMark = read(file);
    }
  }

  @Override
  public String identity(Path file) {
    return "copy " + copies;
  }

  private void needRoom() {
    if (freeBytes == 0) {
      throw new UnwritableException("No space left on device", new IOException());
    }
  }

  private List<Path> files(String... folders) {
    return Stream.of(folders).flatMap(folder -> filesIn(folder).stream()).toList();
  }

  private List<Path> filesIn(String folder) {
    try (Stream<Path> all =
        Files.exists(root.resolve(folder)) ? Files.walk(root.resolve(folder)) : Stream.empty()) {
      return all.filter(Files::isRegularFile).sorted().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Object key(Path file) {
    try {
      return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long size(Path file) {
    try {
      return Files.size(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] read(Path file) {
    try {
      return Files.readAllBytes(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void write(Path file, byte[] bytes) {
    try {
      Files.write(file, bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class Handle implements Store {
    private final MemoryStore store;
    private boolean closed;

    Handle(MemoryStore store) {
      this.store = store;
    }

    @Override
    public byte[] get(byte[] key) {
      return readable().get(key);
    }

    @Override
    public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
      readable().scan(from, to, visitor);
    }

    @Override
    public void put(byte[] key, byte[] value) {
      writable().put(key, value);
    }

    @Override
    public void delete(byte[] key) {
      writable().delete(key);
    }

    @Override
    public void deleteRange(byte[] from, byte[] to) {
      writable().deleteRange(from, to);
    }

    @Override
    public Snapshot snapshot() {
      return readable().snapshot();
    }

    @Override
    public void sync() {
      beforeSync.run();
      writable().sync();
    }

    @Override
    public void saveTo(Path folder) {
      writable().saveTo(folder);
    }

    @Override
    public void close() {
      closed = true;
    }

    private MemoryStore readable() {
      if (closed) {
        throw new UncheckedIOException(new IOException("the store is closed"));
      }
      return store;
    }

    private MemoryStore writable() {
      needRoom();
      return readable();
    }
  }
}
