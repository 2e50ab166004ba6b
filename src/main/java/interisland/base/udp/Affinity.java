package interisland.base.udp;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.BitSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each of a group of busy threads to a processor of its own. Otherwise Linux may leave two of
 * them on one for most of a second, while another compacts or even idles.
 */
public final class Affinity {
  private static final Logger LOG = LoggerFactory.getLogger(Affinity.class);
  private static final int MASK_BYTES = 1024;

  private Affinity() {}

  /**
   * For the calling thread, if it may use exactly as many processors as the group has threads, so
   * that nodes which share a large machine do not crowd onto its first. A refusal costs only speed.
   */
  public static void pin(int place, int threads) {
    pin(Linux.THIS_THREAD, place, threads);
  }

  /** Pins the thread that Linux knows by this number. */
  static void pin(int thread, int place, int threads) {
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
