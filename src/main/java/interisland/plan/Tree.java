package interisland.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The cheapest ways from one party to all others, by Dijkstra's search. Ties go to fewer hops, then
 * to the earlier name, so every node finds the same tree. It grows only as far as the parties asked
 * for, so a near one costs the same in any federation. Any thread may use it.
 */
final class Tree {
  static final long NEVER = Long.MAX_VALUE;

  /** When something that is ready at a direction's start at one time is at its end, or NEVER. */
  interface Crossing {
    long arrival(Direction direction, long time);
  }

  private record Reach(String party, long time, int hops, @Nullable Direction by) {}

  private static final Comparator<Reach> ORDER =
      Comparator.comparingLong(Reach::time)
          .thenComparingInt(Reach::hops)
          .thenComparing(Reach::party);

  private final Plan plan;
  private final Crossing crossing;
  private final Map<String, Reach> best = new HashMap<>();
  private final PriorityQueue<Reach> queue = new PriorityQueue<>(ORDER);

  Tree(Plan plan, String root, long start, Crossing crossing) {
    this.plan = plan;
    this.crossing = crossing;
    queue.add(new Reach(root, start, 0, null));
    best.put(root, queue.element());
  }

  /** Searches on until nothing still queued could better the party's way. */
  private @Nullable Reach reach(String party) {
    while (!queue.isEmpty()) {
      Reach found = best.get(party);
      if (found != null && ORDER.compare(found, queue.element()) <= 0) {
        return found;
      }
      Reach here = queue.remove();
      if (here.equals(best.get(here.party))) {
        leave(here);
      }
    }
    return best.get(party);
  }

  private void leave(Reach here) {
    for (Direction direction : plan.leaving(here.party)) {
      Reach known = best.get(direction.to);
      if (known != null && known.time < here.time) {
        continue;
      }
      var there =
          new Reach(direction.to, crossing.arrival(direction, here.time), here.hops + 1, direction);
      if (there.time != NEVER && (known == null || ORDER.compare(there, known) < 0)) {
        best.put(there.party, there);
        queue.add(there);
      }
    }
  }

  synchronized long arrival(String party) {
    Reach reach = reach(party);
    return reach == null ? NEVER : reach.time;
  }

  /** From the root to the party; empty for the root itself and for a party that is not reached. */
  synchronized List<Direction> path(String party) {
    List<Direction> backwards = new ArrayList<>();
    for (Reach reach = reach(party);
        reach != null && reach.by != null;
        reach = best.get(reach.by.from)) {
      backwards.add(reach.by);
    }
    return backwards.reversed();
  }
}
