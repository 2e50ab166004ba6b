package interisland.dtn.stream;

/**
 * When the leader may next acknowledge to one island. Acknowledgements only free the sender's
 * outbox, so they are few on a long way, and in the middle of a feed's message. On a thin link each
 * fragment would otherwise draw its own, with a copy and a report.
 */
final class AckPace {
  private static final long MAX_PAUSE_MS = 60_000;

  private final long sentAt;
  private final long pauseMs;
  private final boolean direct;
  private final long told;

  /**
   * Notes an acknowledgement, which the next follows after at least this pause.
   *
   * @param direct whether no custodian can lie between the islands. Behind one, the sender has no
   *     other sign of progress, and would send fragments again
   */
  AckPace(PeerStreams them, long now, long pauseMs, boolean direct) {
    this.sentAt = now;
    this.pauseMs = pauseMs;
    this.direct = direct;
    this.told = news(them);
  }

  static long pause(long roundTripMs) {
    return Math.min(MAX_PAUSE_MS, roundTripMs / 16);
  }

  /** A clock that was set back ends the pause. */
  boolean isDue(PeerStreams them, long now) {
    long least = direct && isMidMessage(them) && news(them) == told ? MAX_PAUSE_MS : 0;
    return now < sentAt || now - sentAt >= Math.max(least, pauseMs);
  }

  /** Counts a feed's whole messages, and all other fragments. */
  private static long news(PeerStreams them) {
    return StreamState.CHANNELS.stream()
        .mapToLong(each -> isFeed(each) ? them.on(each).delivered : them.on(each).received.size())
        .sum();
  }

  private static boolean isMidMessage(PeerStreams them) {
    return StreamState.CHANNELS.stream()
        .anyMatch(each -> isFeed(each) && them.on(each).received.size() > them.on(each).delivered);
  }

  private static boolean isFeed(Transport.Channel channel) {
    return channel == Transport.Channel.DELTA || channel == Transport.Channel.COPY;
  }
}
