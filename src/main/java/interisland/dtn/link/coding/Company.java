package interisland.dtn.link.coding;

/** Tells the packets that leave alone, and get {@link Copies}, from those of a flow. */
public final class Company {
  /** With more in the queue, or more in a short while, a code is cheaper than copies. */
  private static final int MAX_QUEUED = 4;

  private static final int MAX_RECENT = 8;
  private static final long RECENT_MS = 4000;

  /** On a long hop, so few packets cost less as copies than with a tail and spare repair. */
  private static final int MAX_RESENT = 32;

  private final int maxQueued;
  private final long[] recent;
  private long packets;
  private boolean flowing;

  public Company() {
    this(MAX_QUEUED, MAX_RECENT);
  }

  private Company(int maxQueued, int maxRecent) {
    this.maxQueued = maxQueued;
    recent = new long[maxRecent];
  }

  /** For packets that are sent again. They are a round trip late, so a second more is no loss. */
  public static Company ofResent() {
    return new Company(MAX_RESENT, MAX_RESENT);
  }

  /**
   * Counts a packet that leaves now with so many behind it, and says whether it is alone. Once one
   * is not, none is until the queue has emptied.
   */
  public boolean isAlone(long behind, long now) {
    int slot = (int) (packets++ % recent.length);
    boolean alone = !flowing && behind < maxQueued && Math.abs(now - recent[slot]) >= RECENT_MS;
    recent[slot] = now;
    flowing = !alone && behind > 0;
    return alone;
  }
}
