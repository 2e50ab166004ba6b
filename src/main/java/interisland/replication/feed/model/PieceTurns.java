package interisland.replication.feed.model;

import java.util.HashMap;
import java.util.Map;

/**
 * Shares one subscriber's link between large transactions. Nothing of one can be shown or passed on
 * until it is whole, so the one nearest its end gets most turns. The others still move, so that no
 * zone can hold up another for good. The state loop owns it.
 */
public final class PieceTurns {
  private static final int TURNS_GIVEN_UP = 7;

  /** By zone, the turns that it has given up since its last piece. */
  private final Map<Long, Integer> givenUp = new HashMap<>();

  /** How many pieces are left of the transaction that last sent a piece, or 0. */
  private int lastLeft;

  private long lastZone;

  /** Whether a zone with so many pieces left sends one in this turn. */
  public boolean take(long zone, int left) {
    if (zone != lastZone
        && lastLeft > 0
        && left > lastLeft
        && givenUp.merge(zone, 1, Integer::sum) <= TURNS_GIVEN_UP) {
      return false;
    }
    givenUp.remove(zone);
    lastZone = zone;
    lastLeft = left - 1;
    return true;
  }

  public void reset() {
    givenUp.clear();
    lastLeft = 0;
  }
}
