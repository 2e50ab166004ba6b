package interisland.cluster.peer;

import java.util.concurrent.TimeUnit;

/**
 * When one lane to a peer may be connected again. An attempt costs as much as a hundred lookups, so
 * a peer whose port has long been closed is tried less often. It dials us when it starts, which
 * ends that pause. Any thread may call.
 */
final class Redial {
  static final int USUAL_MS = 100;
  static final int SLOW_MS = 1000;

  /** So many attempts in a row must find the port closed before the pause is long. */
  static final int PATIENCE = 20;

  /** How an attempt ended. */
  enum Outcome {
    /** We closed it, or it fell idle. */
    FINISHED,
    BROKEN,
    PORT_CLOSED,
    BAD_HANDSHAKE
  }

  private boolean underWay;
  private int closedInARow;
  private long endedAt;
  private long pauseMs;

  /** Whether the caller is to make an attempt, and tell how it {@link #ended}. */
  synchronized boolean begin(long nanos) {
    if (underWay || (pauseMs > 0 && nanos - endedAt < TimeUnit.MILLISECONDS.toNanos(pauseMs))) {
      return false;
    }
    underWay = true;
    return true;
  }

  synchronized void ended(Outcome outcome, long nanos) {
    underWay = false;
    endedAt = nanos;
    closedInARow = outcome == Outcome.PORT_CLOSED ? Math.min(PATIENCE, closedInARow + 1) : 0;
    pauseMs =
        switch (outcome) {
          case FINISHED -> 0;
          case BROKEN -> USUAL_MS;
          case PORT_CLOSED -> closedInARow < PATIENCE ? USUAL_MS : SLOW_MS;
          case BAD_HANDSHAKE -> SLOW_MS;
        };
  }

  /** Some member has connected to us, and it may be this one. */
  synchronized void hurry() {
    if (closedInARow > 0) {
      closedInARow = 0;
      pauseMs = 0;
    }
  }
}
