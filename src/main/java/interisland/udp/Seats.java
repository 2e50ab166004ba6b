package interisland.udp;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.BitSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each of a group of busy threads to a processor of its own. Otherwise, while a compaction or
 * the compiler holds one processor, Linux wakes two of them on another, which cannot carry both.
 */
public final class Seats {
  private static final Logger LOG = LoggerFactory.getLogger(Seats.class);
  private static final int MASK_BYTES = 1024;

  private Seats() {}

  /**
   * For the calling thread, if the process may use exactly as many processors as the group has
   * threads. With more, Linux finds each an idle one. A refusal costs only speed.
   */
  public static void take(int place, int threads) {
    give(Linux.THIS_THREAD, place, threads);
  }

  /** The same for the thread that Linux knows by this number. */
  static void give(int thread, int place, int threads) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(MASK_BYTES, Long.BYTES);
      Linux.call("sched_getaffinity", thread, mask.byteSize(), mask.address());
      int[] processors = BitSet.valueOf(mask.toArray(ValueLayout.JAVA_LONG)).stream().toArray();
      if (processors.length == threads) {
        int own = processors[place];
        mask.fill((byte) 0).setAtIndex(ValueLayout.JAVA_LONG, own / Long.SIZE, 1L << own);
        Linux.call("sched_setaffinity", thread, mask.byteSize(), mask.address());
      }
    } catch (IOException e) {
      LOG.debug("cannot keep to one processor: {}", e.getMessage());
    }
  }
}
