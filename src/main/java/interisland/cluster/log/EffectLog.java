package interisland.cluster.log;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.base.store.FiledValue;
import interisland.base.store.Folders;
import interisland.base.store.NotedWrites;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The recent {@link Effects}, in files named after the position at which they start. Beside each is
 * a folder of links to the store's files that hold its values. Effects only save time: whatever is
 * lost, damaged or missing here is applied from the log instead. The state loop writes, and any
 * thread may read.
 */
public final class EffectLog {
  /** A read gives less only at the end. */
  public static final int READ_BYTES = 1 << 20;

  private static final int FILE_BYTES = 4 << 20;
  private static final int SYNC_BYTES = 2 << 20;
  private static final Logger LOG = LoggerFactory.getLogger(EffectLog.class);

  /** Where a frame lies in its file, and its size with its values. */
  private record Frame(long start, int length, int size) {}

  private final Path folder;
  private final Environment environment;

  /** For each file, what its stretches would cost a returning node, as bytes of effects. */
  private final NavigableMap<Long, Long> weights = new ConcurrentSkipListMap<>();

  private final Set<Path> unsynced = new LinkedHashSet<>();
  private long unsyncedBytes;
  private long newestBytes = FILE_BYTES;

  /** Whether a file has been begun since {@link #open}. */
  private boolean begun;

  private volatile long keptAfter;
  private volatile long keptBytes = Long.MAX_VALUE;

  public EffectLog(Path folder, Environment environment) {
    this.folder = folder;
    this.environment = environment;
  }

  /** Finds what the folder holds. What is added next starts a new file. */
  public void open() {
    weights.clear();
    begun = false;
    newestBytes = FILE_BYTES;
    tolerantly(
        () -> {
          for (Path file : Folders.list(folder)) {
            if (file.getFileName().toString().matches("0\\d{18}")) {
              weights.put(Long.parseLong(file.getFileName().toString()), Files.size(file));
            }
          }
        });
  }

  /** From now on, keeps about this much, and all that follows a position. Any thread may call. */
  public void keep(long bytes, long after) {
    keptAfter = after;
    keptBytes = bytes;
  }

  /** Whether the stretches after a position outweigh all that is kept. */
  public boolean isTooFarBack(long position) {
    Long first = weights.floorKey(position);
    return sum(first == null ? weights : weights.tailMap(first, false)) >= keptBytes;
  }

  /** Keeps the next stretch's effects, whose filed values lie in the store's folder. */
  public void add(Effects effects, Path store) {
    tolerantly(
        () -> {
          weigh(effects.from(), effects.weight());
          append(weights.lastKey(), effects, store);
        });
  }

  /** Notes that the next stretch must be applied from the log. */
  public void addGap(long from, long weight) {
    tolerantly(() -> weigh(from, weight));
  }

  private void weigh(long from, long weight) {
    if (newestBytes >= FILE_BYTES || weight >= FILE_BYTES) {
      begin(from);
    }
    weights.merge(weights.lastKey(), weight, Long::sum);
  }

  /** Some whole frames with their values, from the first that starts at or after a position. */
  public byte[] read(long position) {
    ByteWriter frames = new ByteWriter(0);
    read(position, frames);
    return frames.finish();
  }

  /** As {@link #read(long)}, but in place of what a writer holds. */
  public void read(long position, ByteWriter frames) {
    // A read that fails part-way must leave no earlier frame to be seen.
    Arrays.fill(frames.array(), 0, frames.size(), (byte) 0);
    frames.clear();
    Long first = weights.floorKey(position);
    for (long name : weights.tailMap(first == null ? 0 : first).keySet()) {
      if (frames.size() < READ_BYTES) {
        var _ = quietly(() -> read(name, position, frames));
      }
    }
  }

  private void read(long name, long position, ByteWriter frames) throws IOException {
    try (FileChannel in = FileChannel.open(file(name))) {
      List<Frame> found = find(in, position, READ_BYTES - frames.size());
      int at = frames.extend(found.stream().mapToInt(Frame::size).sum());
      Path links = values(name);
      for (Frame frame : found) {
        int start = at;
        Folders.read(in, frame.start(), ByteBuffer.wrap(frames.array(), start, frame.length()));
        var _ = quietly(() -> copyValues(links, frame, frames.array(), start));
        at += frame.size();
      }
    }
  }

  /** A file's frames from a position on, until they pass this size or one makes no sense. */
  private static List<Frame> find(FileChannel in, long position, int bytes) throws IOException {
    List<Frame> found = new ArrayList<>();
    ByteBuffer header = ByteBuffer.allocate(Effects.HEADER_BYTES);
    long size = in.size();
    long room = bytes;
    for (long start = 0;
        room > 0 && in.read(header.clear(), start) == Effects.HEADER_BYTES;
        start += Effects.lengthIn(header)) {
      int length = Effects.lengthIn(header);
      int valueBytes = Effects.valueBytesIn(header);
      if (length < Effects.HEADER_BYTES
          || length > size - start
          || Integer.compareUnsigned(valueBytes, NotedWrites.MAX_BYTES) > 0) {
        break;
      }
      if (Effects.fromIn(header) >= position) {
        found.add(new Frame(start, length, length + valueBytes));
        room -= found.getLast().size();
      }
    }
    return found;
  }

  /** Puts a frame's values behind it. {@link Effects#parse} checks both. */
  private static void copyValues(Path links, Frame frame, byte[] bytes, int start)
      throws IOException {
    ByteReader in = new ByteReader(bytes);
    in.skip(start + Effects.HEADER_BYTES);
    int at = start + frame.length();
    for (FiledValue value : Effects.readPlaces(in)) {
      if (value.length() > start + frame.size() - at) {
        return;
      }
      value.copy(links, bytes, at);
      at += value.length();
    }
  }

  /** A link keeps the values after the store has dropped their file, or the node has restarted. */
  private void link(List<FiledValue> values, Path store, long name) throws IOException {
    long linked = -1;
    for (FiledValue value : values) {
      if (value.file() == linked) {
        continue;
      }
      linked = value.file();
      Path links = values(name);
      Path link = value.fileIn(links);
      if (!Files.exists(link)) {
        unsynced.add(Folders.create(links));
        unsynced.add(folder);
        Files.createLink(link, value.fileIn(store));
      }
      unsynced.add(link);
    }
  }

  private void begin(long from) {
    for (long later : List.copyOf(weights.tailMap(from).keySet())) {
      weights.remove(later);
      delete(later);
    }
    if (!begun && !weights.isEmpty()) {
      var _ = quietly(() -> cut(weights.lastKey(), from));
    }
    begun = true;
    Folders.delete(values(from));
    trim();
    unsynced.add(Folders.create(folder));
    weights.put(from, 0L);
    newestBytes = 0;
  }

  /** Drops a file's frames from a position on. They would lead a reader past their successors. */
  private void cut(long name, long position) throws IOException {
    try (FileChannel file = FileChannel.open(file(name), READ, WRITE)) {
      for (Frame first : find(file, position, 1)) {
        file.truncate(first.start());
      }
    }
  }

  /** Deletes the files that need not be kept. */
  public void trim() {
    while (weights.headMap(keptAfter, true).size() > 1
        && sum(weights.tailMap(weights.firstKey(), false)) >= keptBytes) {
      long oldest = weights.pollFirstEntry().getKey();
      environment.background().execute(() -> quietly(() -> delete(oldest)));
    }
  }

  private void append(long name, Effects effects, Path store) throws IOException {
    Path file = file(name);
    try (FileChannel out = FileChannel.open(file, CREATE, APPEND)) {
      for (ByteBuffer rest = effects.frame(); rest.hasRemaining(); ) {
        out.write(rest);
      }
    }
    link(effects.values(), store, name);
    newestBytes += effects.length();
    unsyncedBytes += effects.size();
    unsynced.add(file);
    if (unsyncedBytes >= SYNC_BYTES) {
      List<Path> paths = List.copyOf(unsynced);
      unsynced.clear();
      unsyncedBytes = 0;
      environment
          .background()
          .execute(() -> quietly(() -> paths.forEach(environment.disk()::sync)));
    }
  }

  private interface Work {
    void run() throws IOException;
  }

  /** A file that may have a torn end gets no more. */
  private void tolerantly(Work work) {
    if (!quietly(work)) {
      newestBytes = FILE_BYTES;
    }
  }

  private static boolean quietly(Work work) {
    try {
      work.run();
      return true;
    } catch (IOException | UncheckedIOException | MalformedException e) {
      LOG.debug("some effects were not kept", e);
      return false;
    }
  }

  private static long sum(NavigableMap<Long, Long> some) {
    return some.values().stream().mapToLong(Long::longValue).sum();
  }

  private void delete(long from) {
    Folders.delete(values(from));
    Folders.delete(file(from));
  }

  private Path values(long from) {
    return folder.resolve(file(from).getFileName() + "-values");
  }

  private Path file(long from) {
    return folder.resolve(String.format(Locale.ROOT, "%019d", from));
  }
}
