package interisland.federation.plan;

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
 * for, so a near one costs the same in any federation, and it passes over all other leaves. Any
 * thread may use it.
 */
final class Tree {
  static final long NEVER = Long.MAX_VALUE;

  /** When something that is ready at a direction's start at one time is at its end, or NEVER. */
  interface Crossing {
    long arrival(Direction direction, long time);
  }

  private record Reach(
      String party, long time, int hops, @Nullable Direction by, @Nullable Reach before) {}

  private static final Comparator<Reach> ORDER =
      Comparator.comparingLong(Reach::time)
          .thenComparingInt(Reach::hops)
          .thenComparing(Reach::party);

  private final Plan plan;
  private final boolean fewestHops;
  private final Crossing crossing;
  private final Map<String, Reach> best = new HashMap<>();

  /** Every way by which each party was left, earliest first. The last has the fewest hops. */
  private final Map<String, List<Reach>> departures = new HashMap<>();

  private final PriorityQueue<Reach> queue = new PriorityQueue<>(ORDER);

  /**
   * With {@code fewestHops}, a way may reach a party late, if it catches the same contact onward.
   */
  Tree(Plan plan, String root, long start, boolean fewestHops, Crossing crossing) {
    this.fewestHops = fewestHops;
    this.plan = plan;
    this.crossing = crossing;
    queue.add(new Reach(root, start, 0, null, null));
    best.put(root, queue.element());
  }

  /** Searches on until nothing still queued could better the party's way. */
  private @Nullable Reach reach(String party) {
    Direction last = best.containsKey(party) ? null : plan.toLeaf(party).orElse(null);
    while (true) {
      Reach found = last == null ? best.get(party) : bestBy(last);
      if (queue.isEmpty() || (found != null && ORDER.compare(found, queue.element()) <= 0)) {
        return found;
      }
      Reach here = queue.remove();
      if (isShorter(here.party, here.hops)) {
        departures.computeIfAbsent(here.party, _ -> new ArrayList<>()).add(here);
        leave(here);
      }
    }
  }

  /** The best way so far that ends with this direction. */
  private @Nullable Reach bestBy(Direction last) {
    Reach found = null;
    for (Reach here : departures.getOrDefault(last.from, List.of())) {
      var there = new Reach(last.to, crossing.arrival(last, here.time), here.hops + 1, last, here);
      if (there.time != NEVER && (found == null || ORDER.compare(there, found) < 0)) {
        found = there;
      }
    }
    return found;
  }

  private boolean isShorter(String party, int hops) {
    List<Reach> known = departures.get(party);
    return known == null || (fewestHops && hops < known.getLast().hops);
  }

  private void leave(Reach here) {
    for (Direction direction : plan.onward(here.party)) {
      if (!isShorter(direction.to, here.hops + 1)) {
        continue;
      }
      long time = crossing.arrival(direction, here.time);
      var there = new Reach(direction.to, time, here.hops + 1, direction, here);
      Reach known = best.get(direction.to);
      boolean better = known == null || ORDER.compare(there, known) < 0;
      if (time != NEVER && better) {
        best.put(there.party, there);
      }
      if (time != NEVER && (known == null || better || there.hops < known.hops)) {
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
    for (Reach reach = reach(party); reach != null && reach.by != null; reach = reach.before) {
      backwards.add(reach.by);
    }
    return backwards.reversed();
  }
}
