package interisland.dtn.link.custody;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What a sender has done, and has yet to put in a {@link Progress}. A flight that ends before it is
 * reported is never recorded. The link loop owns it.
 */
public final class ProgressDraft {
  private static final int FLIGHT_TURNS = 6;
  private static final int GATHERED_TURNS = 4;

  /** So many releases are worth a log entry, and more would hold up updates. */
  private static final int ENOUGH_RELEASES = 256;

  /** Each with the turn in which it began. */
  private final Map<Flight, Long> begun = new LinkedHashMap<>();

  private List<Flight> ended = new ArrayList<>();
  private List<Progress.Release> released = new ArrayList<>();
  private long turn;
  private long takenAt;

  public void begun(Flight flight) {
    begun.put(flight, turn);
  }

  public void ended(Flight flight) {
    if (begun.remove(flight) == null) {
      ended.add(flight);
    }
  }

  public void released(CustodyQueue lane, long from, long to) {
    released.add(new Progress.Release(lane, from, to));
  }

  /** Makes every flight a turn older. */
  public void passTurn() {
    turn++;
  }

  public Progress takeAll() {
    return take(0);
  }

  /**
   * For a party with many neighbours: gathers for some turns, and leaves out the young flights.
   * Most of those are soon confirmed, and a new sender merely sends the others again.
   */
  public Progress takeOverdue() {
    return turn - takenAt >= GATHERED_TURNS || released.size() >= ENOUGH_RELEASES
        ? take(FLIGHT_TURNS)
        : new Progress(List.of(), List.of(), List.of());
  }

  private Progress take(int leastTurns) {
    takenAt = turn;
    List<Flight> old =
        begun.entrySet().stream()
            .takeWhile(each -> turn - each.getValue() >= leastTurns)
            .map(Map.Entry::getKey)
            .toList();
    old.forEach(begun::remove);
    Progress progress = new Progress(old, ended, released);
    ended = new ArrayList<>();
    released = new ArrayList<>();
    return progress;
  }
}
