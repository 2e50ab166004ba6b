package interisland.dtn.link.wire;

/**
 * How long a socket's reader lets datagrams gather. Waking costs more than a datagram does, so a
 * steady flow is read a few at a time, and anything else at once. Times are in nanoseconds.
 */
final class SpareGathering {
  /** A read that took longer found the socket empty. */
  private static final long BLOCKED = 200_000;

  private static final long LULL = 30_000_000;
  private static final long STEADY_AFTER = 500_000_000;
  private static final long MAX_PAUSE = 60_000_000;

  /** Far fewer than the smallest socket buffer holds. */
  private static final int DATAGRAMS = 12;

  private long flowingSince;
  private long emptyAt;
  private long read;

  /** The pause after a datagram that was asked for and came at these times. */
  long pauseAfter(long asked, long came) {
    read++;
    if (came - asked < BLOCKED) {
      return 0;
    }
    long interval = (came - emptyAt) / read;
    if (came - asked > LULL) {
      flowingSince = came;
    }
    emptyAt = came;
    read = 0;
    return came - flowingSince < STEADY_AFTER ? 0 : Math.min(MAX_PAUSE, DATAGRAMS * interval);
  }
}
