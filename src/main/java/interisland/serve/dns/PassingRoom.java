package interisland.serve.dns;

import interisland.ticket.Host;

/**
 * How many of one worker's lookups may be on their way through a peer. Any thread may call.
 *
 * <p>A client asks another node after 20 ms, so a slower answer only doubles the peer's work. A
 * node that is catching up therefore passes no more than come back sooner, and refuses the rest.
 */
final class PassingRoom {
  static final int MOST = 512;
  static final int LEAST = 32;
  static final long PROMPT_NANOS = 20_000_000;

  /** A few slow answers say nothing of the way, since a miss awaits its ticket. */
  private static final int PROMPT_FOR_EACH_SLOW = 4;

  private final SharedRoom hosts = new SharedRoom(MOST);
  private int outstanding;
  private int window = 2 * LEAST;

  /** Takes room for up to so many lookups, and returns for how many. */
  synchronized int take(int wanted, boolean catchingUp) {
    int taken = Math.clamp(size(catchingUp) - outstanding, 0, wanted);
    outstanding += taken;
    return taken;
  }

  /** Takes a place out of a host's share. */
  synchronized boolean takeFor(Host host, boolean catchingUp) {
    return outstanding < size(catchingUp) && hosts.take(host, 1) && take(1, catchingUp) == 1;
  }

  private int size(boolean catchingUp) {
    return catchingUp ? window : MOST;
  }

  int placesOf(Host host) {
    return hosts.placesOf(host);
  }

  synchronized void giveBack(Host host, long nanos) {
    hosts.giveBack(host, 1);
    giveBack(nanos);
  }

  /** One lookup has come back, after so long. A window that is not in use does not grow. */
  synchronized void giveBack(long nanos) {
    if (nanos > PROMPT_NANOS) {
      window = Math.max(LEAST, window - PROMPT_FOR_EACH_SLOW);
    } else if (2 * nanos < PROMPT_NANOS && 2 * outstanding > window) {
      window = Math.min(MOST, window + 1);
    }
    outstanding--;
  }
}
