package interisland.dtn.link;

import interisland.federation.plan.Window;

/**
 * The repair that a long hop owes for packets which it sent without any. It usually leaves behind
 * them, as {@link SpareSchedule spare repair} on the idle link, and so delays nothing. It
 * interrupts them only if they go on for long, or their contact is about to end. See
 * journal/repair-behind.md.
 */
final class DeferredRepair {
  /** A loss holds up the messages behind it for this long at most. */
  static final long MAX_DEFERRAL_MS = 90_000;

  /** Every packet then stays in the span for two interruptions. */
  private static final int MAX_PACKETS = Span.MAX_SYMBOLS / 2;

  private double unrepaired;
  private boolean paying;

  void packetsSent(int count) {
    unrepaired += count;
  }

  /** Packets that have been confirmed need none. */
  void limitTo(long unconfirmed) {
    unrepaired = Math.min(unrepaired, (double) unconfirmed);
  }

  /**
   * Whether repair must go ahead of further packets.
   *
   * @param share the repairs that one packet earns
   */
  boolean isDue(Window window, long now, double share) {
    long bytes = ((long) unrepaired) * BundleFraming.MAX_PACKET_BYTES;
    paying |=
        unrepaired >= MAX_PACKETS
            || window.sendingMs(bytes) >= MAX_DEFERRAL_MS
            || share * (double) bytes >= (double) window.bytesLeft(now);
    paying &= bytes > 0;
    return paying;
  }

  void repairSent(double share) {
    unrepaired = Math.max(0, unrepaired - 1 / share);
  }
}
