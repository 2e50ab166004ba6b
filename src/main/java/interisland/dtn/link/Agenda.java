package interisland.dtn.link;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * When each neighbour with work is next visited, so that a tick costs what is due and not what
 * waits. Times are real milliseconds. The link loop owns it.
 */
final class Agenda {
  private record Visit(long at, String neighbour) {}

  private final NavigableSet<Visit> inOrder =
      new TreeSet<>(Comparator.comparingLong(Visit::at).thenComparing(Visit::neighbour));
  private final Map<String, Visit> byNeighbour = new HashMap<>();

  /** Plans a visit, unless an earlier one is planned. */
  void visitBy(String neighbour, long at) {
    Visit planned = byNeighbour.get(neighbour);
    if (planned == null || at < planned.at) {
      if (planned != null) {
        inOrder.remove(planned);
      }
      Visit visit = new Visit(at, neighbour);
      inOrder.add(visit);
      byNeighbour.put(neighbour, visit);
    }
  }

  /** Takes up to so many neighbours whose time has come, those that have waited longest first. */
  List<String> takeDue(long now, int most) {
    List<String> due = new ArrayList<>();
    while (due.size() < most && nextAt() <= now) {
      due.add(inOrder.removeFirst().neighbour);
      byNeighbour.remove(due.getLast());
    }
    return due;
  }

  int size() {
    return byNeighbour.size();
  }

  /** The time of the next visit, or the largest long. */
  long nextAt() {
    return inOrder.isEmpty() ? Long.MAX_VALUE : inOrder.first().at;
  }
}
