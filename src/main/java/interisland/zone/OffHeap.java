package interisland.zone;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The process's memory for zone tables: blocks in regions of huge pages. Any thread may call.
 * Nothing that a table returns depends on where its blocks lie or on when they are freed.
 */
final class OffHeap {
  /** Every address. As a constant, it lets the compiler drop the checks on each access. */
  static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  private static final long HUGE_PAGE_BYTES = 2 << 20;
  private static final long REGION_BYTES = 64 << 20;
  private static final long LARGE_BYTES = 32 << 10;
  private static final long LONG_STRETCH_BYTES = 16 << 20;
  private static final long BLOCK_ALIGNMENT = 64;
  private static final long MIN_RETIRED_ALLOWANCE_BYTES = 16 << 20;

  /** Blocks are retired at the rate of edits, whatever the size of the zones. */
  private static final long MAX_RETIRED_ALLOWANCE_BYTES = 64 << 20;

  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;
  private static final MethodHandle ALIGNED_ALLOC =
      function("aligned_alloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle MADVISE =
      function("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  /** Where a new block goes. */
  enum Place {
    /** In a gap, if one fits. */
    ANYWHERE,
    /** Right after the last such block, or else at the start of a long free stretch. */
    PACKED
  }

  /** Memory that is set aside for one thread's next blocks. Closing it frees what is left. */
  static final class Stretch implements AutoCloseable {
    static final Stretch NONE = new Stretch(0);

    private long next;
    private long left;

    Stretch(long bytes) {
      left = blockBytes(bytes);
      next = left == 0 ? 0 : allocate(left, Place.ANYWHERE);
    }

    /** As {@link #allocate}. */
    long take(long wanted) {
      long bytes = blockBytes(wanted);
      if (bytes > left) {
        return allocate(wanted, Place.ANYWHERE);
      }
      left -= bytes;
      next += bytes;
      return next - bytes;
    }

    @Override
    public void close() {
      if (left > 0) {
        free(next, left, false);
        left = 0;
      }
    }
  }

  private record Hole(long address, long bytes) {
    long end() {
      return address + bytes;
    }

    long gapBytes() {
      return bytes < HUGE_PAGE_BYTES ? bytes : 0;
    }
  }

  private static long gapBytes;
  private static final TreeMap<Long, Hole> BY_ADDRESS = new TreeMap<>();
  private static final TreeSet<Hole> BY_SIZE =
      new TreeSet<>(Comparator.comparingLong(Hole::bytes).thenComparingLong(Hole::address));
  private static long packedEnd;
  private static long allocatedBytes;
  private static long retiredBytes;
  private static long leastRetiredSinceCollection;

  private OffHeap() {}

  static long blockBytes(long wanted) {
    return roundUp(wanted, BLOCK_ALIGNMENT);
  }

  static synchronized long allocate(long wanted, Place place) {
    long bytes = blockBytes(wanted);
    Hole hole =
        switch (place) {
          case ANYWHERE ->
              bytes < LARGE_BYTES ? BY_SIZE.ceiling(new Hole(0, bytes)) : lowestHole(bytes);
          case PACKED -> {
            Hole next = BY_ADDRESS.get(packedEnd);
            yield next != null && next.bytes() >= bytes
                ? next
                : lowestHole(Math.max(bytes, LONG_STRETCH_BYTES));
          }
        };
    if (hole == null) {
      hole = newRegion(roundUp(bytes, REGION_BYTES));
    }
    remove(hole);
    if (hole.bytes() > bytes) {
      add(new Hole(hole.address() + bytes, hole.bytes() - bytes));
    }
    allocatedBytes += bytes;
    packedEnd = place == Place.PACKED ? hole.address() + bytes : packedEnd;
    return hole.address();
  }

  /**
   * Notes that only snapshots still need a block. It is freed when the collector finds them gone.
   * Busy snapshots die young; one that lived long needs a whole collection, which the Java heap
   * might never call for, so ask for one whenever such blocks have piled up.
   */
  static synchronized void retire(long bytes) {
    retiredBytes += bytes;
    long allowance =
        Math.clamp(
            (allocatedBytes - retiredBytes) / 8,
            MIN_RETIRED_ALLOWANCE_BYTES,
            MAX_RETIRED_ALLOWANCE_BYTES);
    if (retiredBytes - leastRetiredSinceCollection > allowance) {
      collectSoon();
    }
  }

  static synchronized void collectSoon() {
    leastRetiredSinceCollection = retiredBytes;
    Thread.ofPlatform().name("zone-reclaim").daemon().start(OffHeap::collect);
  }

  static synchronized void free(long address, long wanted, boolean retired) {
    Hole block = new Hole(address, blockBytes(wanted));
    allocatedBytes -= block.bytes();
    if (retired) {
      retiredBytes -= wanted;
      leastRetiredSinceCollection = Math.min(leastRetiredSinceCollection, retiredBytes);
    }
    long start = address;
    long end = block.end();
    Map.Entry<Long, Hole> before = BY_ADDRESS.lowerEntry(address);
    if (before != null && before.getValue().end() == address) {
      start = before.getKey();
      remove(before.getValue());
    }
    Hole after = BY_ADDRESS.get(end);
    if (after != null) {
      end = after.end();
      remove(after);
    }
    add(new Hole(start, end - start));
    // Give back the huge pages that this block was the last to use.
    long from = Math.max(roundUp(start, HUGE_PAGE_BYTES), address & -HUGE_PAGE_BYTES);
    long to = Math.min(end & -HUGE_PAGE_BYTES, roundUp(block.end(), HUGE_PAGE_BYTES));
    if (from < to) {
      advise(from, to - from, MADV_DONTNEED);
    }
  }

  static synchronized long allocatedBytes() {
    return allocatedBytes;
  }

  private static void collect() {
    try {
      // The snapshots that were current a moment ago are by then replaced.
      Thread.sleep(Duration.ofMillis(50));
      OldVersions.PROCESS.review();
      System.gc();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** The free memory that lies between blocks, and so cannot go back to the system. */
  static synchronized long gapBytes() {
    return gapBytes;
  }

  /** Large blocks gather at low addresses, so that whole pages above them fall empty. */
  private static @Nullable Hole lowestHole(long bytes) {
    return BY_SIZE.tailSet(new Hole(0, bytes)).stream()
        .min(Comparator.comparingLong(Hole::address))
        .orElse(null);
  }

  private static void add(Hole hole) {
    BY_ADDRESS.put(hole.address(), hole);
    BY_SIZE.add(hole);
    gapBytes += hole.gapBytes();
  }

  private static void remove(Hole hole) {
    BY_ADDRESS.remove(hole.address());
    BY_SIZE.remove(hole);
    gapBytes -= hole.gapBytes();
  }

  private static Hole newRegion(long bytes) {
    long address;
    try {
      address = (long) ALIGNED_ALLOC.invokeExact(HUGE_PAGE_BYTES, bytes);
    } catch (Throwable e) {
      throw new LinkageError("aligned_alloc", e);
    }
    if (address == 0) {
      throw new OutOfMemoryError("no memory for " + bytes + " more bytes of zones");
    }
    // A few small zones would not fill the first.
    long plain = allocatedBytes == 0 ? HUGE_PAGE_BYTES : 0;
    advise(address + plain, bytes - plain, MADV_HUGEPAGE);
    return new Hole(address, bytes);
  }

  /** The kernel may turn advice down, which costs only speed or memory. */
  private static void advise(long address, long bytes, int advice) {
    try {
      var _ = (int) MADVISE.invokeExact(address, bytes, advice);
    } catch (Throwable e) {
      throw new LinkageError("madvise", e);
    }
  }

  private static long roundUp(long value, long powerOfTwo) {
    return (value + powerOfTwo - 1) & -powerOfTwo;
  }

  private static MethodHandle function(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }
}
