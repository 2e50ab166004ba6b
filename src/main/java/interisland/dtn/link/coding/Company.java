package interisland.dtn.link.coding;

/** Tells the packets that leave alone, and get {@link Copies}, from those of a flow. */
public final class Company {
  /** With more in the queue, or more in a short while, a code is cheaper than copies. */
  private static final int MAX_QUEUED = 4;

  private static final int MAX_RECENT = 8;
  private static final long RECENT_MS = 4000;

  private final long[] recent = new long[MAX_RECENT];
  private long packets;
  private boolean flowing;

  /**
   * Counts a packet that leaves now with so many behind it, and says whether it is alone. Once one
   * is not, none is until the queue has emptied.
   */
  public boolean isAlone(long behind, long now) {
    int slot = (int) (packets++ % MAX_RECENT);
    boolean alone = !flowing && behind < MAX_QUEUED && Math.abs(now - recent[slot]) >= RECENT_MS;
    recent[slot] = now;
    flowing = !alone && behind > 0;
    return alone;
  }
}
