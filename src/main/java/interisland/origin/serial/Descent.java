package interisland.origin.serial;

import interisland.cluster.state.StateContext;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The history that a copy of the state has come through. Roll calls are only counted, so two
 * copies' counts can be compared only if one descends from the other.
 *
 * @param rounds by each epoch, the last roll call that this history has of it
 */
public record Descent(SortedMap<Long, Long> rounds) {
  public static final Descent UNKNOWN = new Descent(Collections.emptySortedMap());

  public static Descent of(StateContext state) {
    IslandSerials island = IslandSerials.read(state);
    SortedMap<Long, Long> rounds = new TreeMap<>(island.earlierRounds);
    rounds.put(state.epoch(), island.round);
    return new Descent(rounds);
  }

  /**
   * Whether this copy's serial came after a backup's, though it looks older (RFC 1982). It did if
   * this copy has voided that backup. One of another history is taken not to have wrapped.
   */
  public boolean wentRound(int serial, Descent backup, int backedUp) {
    Map.Entry<Long, Long> last = backup.rounds.lastEntry();
    return rounds.getOrDefault(last.getKey(), -1L) >= last.getValue()
        ? rounds.lastEntry().getValue() > last.getValue()
        : Integer.compareUnsigned(serial, backedUp) > 0;
  }
}
