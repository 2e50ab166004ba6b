package interisland.cluster.log;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import interisland.base.codec.ByteWriter;
import interisland.base.store.Folders;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The recent {@link Effects}, in files named after the position at which they start. They only save
 * time: whatever is lost, damaged or missing here is applied from the log instead. The state loop
 * writes, and any thread may read.
 */
public final class EffectLog {
  /** A read gives less only at the end. */
  public static final int READ_BYTES = 1 << 20;

  private static final int FILE_BYTES = 4 << 20;
  private static final int SYNC_BYTES = 2 << 20;
  private static final Logger LOG = LoggerFactory.getLogger(EffectLog.class);

  private final Path folder;
  private final Environment environment;

  /** For each file, what its stretches would cost a returning node, as bytes of effects. */
  private final NavigableMap<Long, Long> weights = new ConcurrentSkipListMap<>();

  private final Set<Path> unsynced = new LinkedHashSet<>();
  private long unsyncedBytes;
  private long newestBytes = FILE_BYTES;
  private volatile long keptAfter;
  private volatile long keptBytes = Long.MAX_VALUE;

  public EffectLog(Path folder, Environment environment) {
    this.folder = folder;
    this.environment = environment;
  }

  /** Finds what the folder holds. What is added next starts a new file. */
  public void open() {
    weights.clear();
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

  /** Notes the next stretch, which has no effects if it must be applied from the log. */
  public void add(long from, @Nullable Effects effects, long weight) {
    tolerantly(
        () -> {
          if (newestBytes >= FILE_BYTES || weight >= FILE_BYTES) {
            begin(from);
          }
          weights.merge(weights.lastKey(), weight, Long::sum);
          if (effects != null) {
            append(file(weights.lastKey()), effects);
          }
        });
  }

  /** Some whole frames, from the first that starts at or after a position. */
  public byte[] read(long position) {
    ByteWriter frames = new ByteWriter(0);
    Long first = weights.floorKey(position);
    for (long name : weights.tailMap(first == null ? 0 : first).keySet()) {
      if (frames.size() < READ_BYTES) {
        var _ = quietly(() -> read(file(name), position, frames));
      }
    }
    return frames.finish();
  }

  private static void read(Path file, long position, ByteWriter frames) throws IOException {
    try (FileChannel in = FileChannel.open(file)) {
      ByteBuffer header = ByteBuffer.allocate(Effects.HEADER_BYTES);
      long size = in.size();
      long start = 0;
      long end = 0;
      while (frames.size() + end - start < READ_BYTES
          && in.read(header.clear(), end) == Effects.HEADER_BYTES
          && Effects.lengthIn(header) >= Effects.HEADER_BYTES
          && Effects.lengthIn(header) <= size - end) {
        end += Effects.lengthIn(header);
        start = Effects.fromIn(header) < position ? end : start;
      }
      int length = (int) (end - start);
      int at = frames.extend(length);
      ByteBuffer rest = ByteBuffer.wrap(frames.array(), at, length);
      for (in.position(start); rest.hasRemaining(); ) {
        if (in.read(rest) < 0) {
          throw new EOFException();
        }
      }
    }
  }

  private void begin(long from) throws IOException {
    for (long later : List.copyOf(weights.tailMap(from).keySet())) {
      weights.remove(later);
      Files.deleteIfExists(file(later));
    }
    trim();
    unsynced.add(Folders.create(folder));
    weights.put(from, 0L);
    newestBytes = 0;
  }

  /** Deletes the files that need not be kept. */
  public void trim() {
    while (weights.headMap(keptAfter, true).size() > 1
        && sum(weights.tailMap(weights.firstKey(), false)) >= keptBytes) {
      Path oldest = file(weights.pollFirstEntry().getKey());
      environment.background().execute(() -> quietly(() -> Folders.delete(oldest)));
    }
  }

  private void append(Path file, Effects effects) throws IOException {
    try (FileChannel out = FileChannel.open(file, CREATE, APPEND)) {
      for (ByteBuffer rest = effects.frame(); rest.hasRemaining(); ) {
        out.write(rest);
      }
    }
    newestBytes += effects.length();
    unsyncedBytes += effects.length();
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
    } catch (IOException | UncheckedIOException e) {
      LOG.debug("some effects were not kept", e);
      return false;
    }
  }

  private static long sum(NavigableMap<Long, Long> some) {
    return some.values().stream().mapToLong(Long::longValue).sum();
  }

  private Path file(long from) {
    return folder.resolve(String.format(Locale.ROOT, "%019d", from));
  }
}
