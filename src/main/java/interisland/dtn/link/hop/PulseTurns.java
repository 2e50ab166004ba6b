package interisland.dtn.link.hop;

import interisland.dtn.link.frame.Packet;
import java.util.HashMap;
import java.util.Map;

/**
 * Thins one island's pulses for another on an idle hop, so that all its topics together cost one
 * pulse a minute. The longer the hop has been idle, the longer a topic may wait. See
 * journal/pulses.md.
 */
public final class PulseTurns {
  private static final long TURN_MS = 60_000;
  private static final long LONGEST_PAUSE_MS = 30 * TURN_MS;

  /** A pause is at most one part in so many of a staleness bound. */
  private static final int PARTS_OF_A_BOUND = 16;

  private static final int PARTS_OF_THE_IDLE_TIME = 4;

  /** The destination must hear the source this often, or it might take it for silent. */
  private static final long HEARD_EVERY_MS = 3 * TURN_MS / 2;

  private final Map<Long, Long> leftAt = new HashMap<>();
  private long anyLeftAt;

  /** The {@link Packet#topic} of pulses about an island. It is odd if they may wait their turn. */
  public static long topic(long island, long staleAfterMs) {
    return 2 * island + (staleAfterMs >= PARTS_OF_A_BOUND * LONGEST_PAUSE_MS ? 1 : 0);
  }

  /** About how far apart one topic's pulses are held, if so many take turns. */
  public static long pauseMs(int topics) {
    return Math.min(LONGEST_PAUSE_MS, topics * TURN_MS);
  }

  /**
   * Whether a pulse may leave, on a hop that has carried nothing else for so long.
   *
   * @param oneWay whether no pulses come back, which leaves room for two topics
   */
  boolean take(long topic, long idleMs, boolean oneWay, long now) {
    leftAt.values().removeIf(at -> Math.abs(now - at) > 2 * LONGEST_PAUSE_MS);
    long sinceOwn = Math.abs(now - leftAt.getOrDefault(topic, 0L)) + TURN_MS / 2;
    long sinceAny = Math.abs(now - anyLeftAt);
    boolean due =
        topic % 2 == 0
            || (oneWay && leftAt.size() <= 2)
            || sinceOwn >= Math.min(LONGEST_PAUSE_MS, idleMs / PARTS_OF_THE_IDLE_TIME)
            || sinceAny >= HEARD_EVERY_MS
            || (sinceOwn >= pauseMs(leftAt.size()) && sinceAny >= TURN_MS / 2);
    if (due) {
      leftAt.put(topic, now);
      anyLeftAt = now;
    }
    return due;
  }
}
