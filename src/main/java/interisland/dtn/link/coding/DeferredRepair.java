package interisland.dtn.link.coding;

import interisland.dtn.link.frame.Sizes;
import interisland.federation.plan.Window;

/**
 * The repair that a long hop owes for packets which it sent without any. It usually leaves behind
 * them, as {@link SpareSchedule spare repair} on the idle link, and so delays nothing. It
 * interrupts them only if they go on for long, or their contact is about to end. See
 * journal/repair-behind.md.
 */
public final class DeferredRepair {
  /** A loss holds up the messages behind it for this long at most. */
  public static final long MAX_DEFERRAL_MS = 90_000;

  /** Every packet then stays in the span for two interruptions. */
  private static final int MAX_PACKETS = Sizes.MAX_SYMBOLS / 2;

  private double unrepaired;
  private boolean paying;

  public void packetsSent(int count) {
    unrepaired += count;
  }

  /** Packets that have been confirmed need none. */
  public void limitTo(long unconfirmed) {
    unrepaired = Math.min(unrepaired, (double) unconfirmed);
  }

  /**
   * Whether repair must go ahead of further packets.
   *
   * @param share the repairs that one packet earns
   */
  public boolean isDue(Window window, long now, double share) {
    long bytes = ((long) unrepaired) * Sizes.MAX_PACKET_BYTES;
    paying |=
        unrepaired >= MAX_PACKETS
            || window.sendingMs(bytes) >= MAX_DEFERRAL_MS
            || share * (double) bytes >= (double) window.bytesLeft(now);
    paying &= bytes > 0;
    return paying;
  }

  public void repairSent(double share) {
    unrepaired = Math.max(0, unrepaired - 1 / share);
  }
}
