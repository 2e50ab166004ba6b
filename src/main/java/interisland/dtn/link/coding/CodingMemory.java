package interisland.dtn.link.coding;

import interisland.base.heap.HeapBudget;
import interisland.base.heap.Share;
import interisland.dtn.link.frame.Packet;
import interisland.dtn.link.frame.Sizes;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Keeps the symbols that all sessions hold for repair within {@link Share#CODING}. Those that hold
 * most forget their oldest. That loses no packet: what repair cannot make good is sent again.
 */
public final class CodingMemory {
  /** One end of a session. */
  public interface Holder {
    int symbols();

    /** Forgets the oldest symbols, until it has no more than so many. */
    void keep(int symbols);
  }

  private final int limit;
  private final Supplier<Stream<Holder>> holders;

  /** No fewer symbols than are held. */
  private long atMost;

  public CodingMemory(HeapBudget heap, Supplier<Stream<Holder>> holders) {
    this.limit = (int) (heap.bytesFor(Share.CODING) / Packet.HEAP_BYTES);
    this.holders = holders;
  }

  /** How many symbols one session may read back from custody at once. */
  public int recallable() {
    return Math.min(Sizes.MAX_SYMBOLS, limit / 4);
  }

  /** Notes that a session may have taken on so many symbols, and makes room if need be. */
  public void grew(int symbols) {
    atMost += symbols;
    if (atMost > limit) {
      List<Holder> all = holders.get().toList();
      int level = level(all.stream().mapToInt(Holder::symbols).toArray(), limit - limit / 8);
      all.stream().filter(each -> each.symbols() > level).forEach(each -> each.keep(level));
      atMost = all.stream().mapToLong(Holder::symbols).sum();
    }
  }

  /** The most that each may keep, so that all fit the room. */
  private static int level(int[] sizes, int room) {
    Arrays.sort(sizes);
    int left = room;
    for (int i = 0; i < sizes.length; i++) {
      int even = left / (sizes.length - i);
      if (sizes[i] > even) {
        return Math.max(1, even);
      }
      left -= sizes[i];
    }
    return Integer.MAX_VALUE;
  }
}
