package interisland.replication.feed.publish;

import static java.util.Objects.requireNonNull;

import interisland.replication.feed.model.Feed;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Which feeds the leader visits in a turn: those that changed, those with a subscriber that lacks
 * something and has room, and a few more in rotation for what only time brings. So a turn costs
 * what there is to do, however many subscriptions there are. The state loop owns it.
 */
public final class FeedAgenda {
  /** The rotation visits about this many feeds and subscriptions a turn. */
  static final int ROTATION = 128;

  private static final int FEEDS_FOR_AN_ISLAND = 64;

  private final SortedSet<String> changed = new TreeSet<>();

  /** By island, the origins of which it lacks something, longest waiting first. */
  private final Map<String, SequencedSet<String>> lacking = new TreeMap<>();

  private String lastRotated = "";

  public void changed(String origin) {
    changed.add(origin);
  }

  void lacks(String island, String origin) {
    lacking.computeIfAbsent(island, _ -> new LinkedHashSet<>()).add(origin);
  }

  /**
   * Takes the feeds for this turn. On visiting one, the caller must note again which islands lack
   * it.
   */
  public Collection<Feed> take(NavigableMap<String, Feed> feeds, Predicate<String> hasRoom) {
    lacking.forEach(
        (island, origins) -> {
          int most = hasRoom.test(island) ? FEEDS_FOR_AN_ISLAND : 0;
          for (int taken = 0; taken < most && !origins.isEmpty(); taken++) {
            changed.add(origins.removeFirst());
          }
        });
    lacking.values().removeIf(SequencedSet::isEmpty);
    for (int work = 0, left = feeds.size(); work < ROTATION && left > 0; left--) {
      var next = feeds.higherEntry(lastRotated);
      Feed feed = requireNonNull(next == null ? feeds.firstEntry() : next).getValue();
      lastRotated = feed.origin;
      changed.add(feed.origin);
      work += 1 + feed.subscribers.size();
    }
    List<Feed> due = new ArrayList<>();
    changed.stream().filter(feeds::containsKey).forEach(origin -> due.add(feeds.get(origin)));
    changed.clear();
    return due;
  }
}
