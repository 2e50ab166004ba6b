package interisland.dtn.link;

/**
 * Sends {@link Packet#pulse pulses} to one neighbour, once each, and keeps none. Their reports show
 * only that the neighbour hears us.
 */
final class PulseSender {
  /** A report may wait this long to ride on one of its sender's own pulses. */
  static final long RIDE_MS = 65_000;

  private static final long NONE = Long.MAX_VALUE;

  /** A receiver remembers so many, so that it takes none twice. */
  private static final int REMEMBERED = 8;

  private final int session;
  private long next;
  private long unansweredSince = NONE;

  PulseSender(int session) {
    this.session = session;
  }

  Frame.Once send(byte[] packet, long now) {
    unansweredSince = Math.min(unansweredSince, now);
    long sequence = next++;
    return new Frame.Once(
        new Frame.Source(session, sequence, Math.max(0, sequence - REMEMBERED), packet), null);
  }

  void answered() {
    unansweredSince = NONE;
  }

  /**
   * Whether a pulse has gone unanswered. One lost datagram does that, so the next pulse then leaves
   * as any other packet, and finds out.
   */
  boolean isDoubted(Timing timing, long now) {
    return now - RIDE_MS > unansweredSince
        && timing
            .answer(unansweredSince)
            .filter(answer -> answer.overdue() + RIDE_MS < now)
            .isPresent();
  }
}
