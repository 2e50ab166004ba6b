package interisland.dtn.link;

import interisland.federation.plan.Window;

/** Holds what leaves for one party to the rate and the times of its contacts. */
final class Pacer {
  /** A late tick may make up for this much real time. */
  private static final double BURST_MS = 10;

  /** Real time kept clear at a contact's edges, for clocks that differ and for queues. */
  private static final double GUARD_MS = 5;

  private double freeAt;

  /** Mission time from which the next datagram may leave, or infinity if none fits the window. */
  double readyAt(Window window, long now, double speed) {
    double guard = Math.min(GUARD_MS * speed, (window.endMs() - window.startMs()) / 20.0);
    double packet = millis(window, BundleFraming.MAX_PACKET_BYTES);
    // The bound matters after the clock has stepped back. It leaves room for a bundle in fragments.
    freeAt = Math.clamp(freeAt, now - BURST_MS * speed, now + 2 * packet);
    freeAt = Math.max(freeAt, (double) Math.min(now, window.startMs()));
    double ready = Math.max(freeAt, window.startMs() + guard);
    boolean fits = Math.max(ready, (double) now) + packet + guard <= window.endMs();
    return fits ? ready : Double.POSITIVE_INFINITY;
  }

  void sent(Window window, int datagramBytes) {
    freeAt += millis(window, datagramBytes + BundleFraming.IP_AND_UDP_BYTES);
  }

  private static double millis(Window window, int bytes) {
    return bytes * 8000.0 / window.bitsPerSecond();
  }
}
