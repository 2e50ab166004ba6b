package interisland.replication.feed.registry;

import static java.util.Objects.requireNonNull;

import interisland.replication.feed.model.Feed;
import interisland.replication.feed.model.FeedSubscriber;
import interisland.replication.feed.model.FeedTopology;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.Cursor;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Keeps the history for the islands behind a hub that was restored, rebuilt or removed. Each gets a
 * <em>stand-in</em>: a subscriber with no session, which lasts until the island subscribes, is
 * reported by a hub, or closes it. It runs only while a command is applied.
 */
public final class StandIns {
  /**
   * Notices are numbered above this, and sessions below. A notice tells an island that history is
   * kept for it, as if it had left a session. Only a close with the notice's number frees that
   * history, since an earlier close may rest on the word of the hub that was lost.
   */
  private static final long NOTICES = 1L << 60;

  private final Context context;
  private final Supplier<FeedTopology> topology;

  StandIns(Context context, Supplier<FeedTopology> topology) {
    this.context = context;
    this.topology = topology;
  }

  /**
   * Makes stand-ins for the islands behind a lost hub. The hub may have given a copy to an island
   * that it had yet to report. So every island that a plan has put behind it is taken to need all
   * the history that the hub did.
   */
  public void lost(Feed feed, FeedSubscriber hub) {
    SortedSet<String> behind = behind(feed, hub);
    Set<String> told = new HashSet<>();
    for (var row : hub.cursors.rows().entrySet()) {
      Cursor cursor = row.getValue();
      SortedMap<String, Long> needs = new TreeMap<>(cursor.confirmed());
      if (cursor.holdsHistory()) {
        behind.stream()
            .filter(island -> !needs.containsKey(island))
            .forEach(island -> needs.put(island + Cursor.UNCONFIRMED, cursor.keptFrom()));
      }
      keep(feed, hub, row.getKey(), needs, each -> told.add(each.island));
    }
  }

  /** The islands that any plan has put behind a hub. */
  SortedSet<String> behind(Feed feed, FeedSubscriber hub) {
    SortedSet<String> behind = new TreeSet<>();
    if (!hub.isStandIn()) {
      behind.addAll(hub.state.formerlyBehind);
      behind.addAll(topology.get().behind(feed.origin, hub.island));
    }
    return behind;
  }

  /**
   * Remembers the islands that a new plan takes away from each hub, as they may not have heard of
   * it.
   */
  void replanned(Feed feed, FeedTopology before) {
    for (FeedSubscriber hub : feed.subscribers.values()) {
      SortedSet<String> left = before.behind(feed.origin, hub.island);
      if (!left.isEmpty() && topology.get().isIsland(hub.island)) {
        left.removeAll(topology.get().behind(feed.origin, hub.island));
      }
      hub.state.formerlyBehind.addAll(left);
    }
  }

  /**
   * Call it before a hub's report on a zone is replaced. If the report names an island that has
   * since been removed, that may have been a further hub, and the islands behind it may now be
   * served by nobody.
   */
  void keepPastRemoved(Feed feed, FeedSubscriber hub, long id) {
    SortedMap<String, Long> reported = requireNonNull(hub.cursors.get(id)).confirmed();
    if (feed.own
        && !reported.keySet().stream().map(Cursor::island).allMatch(topology.get()::isIsland)) {
      keep(feed, hub, id, reported, each -> each.state.notice == 0);
    }
  }

  /**
   * A hub has reported these islands, and keeps the zone's history for those that it is sure of.
   */
  void reported(Feed feed, long id, Set<String> keys) {
    for (String key : keys) {
      FeedSubscriber behind = feed.subscribers.get(key);
      if (behind != null && behind.isStandIn()) {
        behind.cursors.remove(id);
      }
    }
  }

  public static boolean isNotice(long session) {
    return session > NOTICES;
  }

  /** Sends a subscriber a new notice. */
  public void announce(Feed feed, FeedSubscriber subscriber) {
    subscriber.state.notice = NOTICES + feed.nextNumber();
    context.send(
        subscriber.island,
        new Control(feed.origin, subscriber.state.notice, new Control.Close(true)));
  }

  private void keep(
      Feed feed,
      FeedSubscriber hub,
      long id,
      SortedMap<String, Long> needs,
      Predicate<FeedSubscriber> needsNotice) {
    if (hub.state.epoch != feed.epoch()) {
      return;
    }

    needs.forEach(
        (key, sequence) -> {
          String island = Cursor.island(key);
          if (!topology.get().isIsland(island)
              || List.of(context.island(), hub.island).contains(island)) {
            return;
          }
          FeedSubscriber standIn =
              feed.subscribers.computeIfAbsent(island, _ -> create(feed, hub, island));
          if (standIn.state.suspended && needsNotice.test(standIn)) {
            announce(feed, standIn);
          }
          Cursor old = standIn.cursors.get(id);
          boolean needsMore =
              standIn.state.suspended
                  && standIn.state.epoch == feed.epoch()
                  && (old == null || (standIn.isStandIn() && sequence < old.needsAfter()));
          if (needsMore) {
            SortedMap<String, Long> confirmed = new TreeMap<>(Map.of(key, sequence));
            standIn.cursors.put(id, new Cursor(Cursor.Spot.PAUSED, 0, sequence, confirmed, false));
            feed.touched.add(id);
          }
        });
  }

  private FeedSubscriber create(Feed feed, FeedSubscriber hub, String island) {
    FeedSubscriber.State state = new FeedSubscriber.State();
    feed.mayHaveStandIns = true;
    state.suspended = true;
    state.patterns = hub.state.patterns;
    state.epoch = hub.state.epoch;
    state.heardAt = hub.state.heardAt;
    return new FeedSubscriber(context.store(), feed.origin, island, state);
  }
}
