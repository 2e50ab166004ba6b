package interisland.replication.feed.publish;

import interisland.dtn.link.hop.PulseTurns;
import interisland.federation.plan.Routes;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.model.FeedSubscriber;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Cursor;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * How many forwarded feeds share the way to each subscriber and from each upstream. Heartbeats that
 * bring no change are thinned by that count, or an island that forwards n feeds to m others would
 * send n times m a minute. Nothing here is replicated. The state loop owns it.
 */
public final class Crowding {
  private static final long BEAT_PAUSE_MS = 60_000;
  private static final long BEAT_PAUSE_REAL_MS = 1000;

  /** This many feeds can share a way before any is thinned. */
  private static final int UNTHINNED_FEEDS = 4;

  /** A forwarder adds to a zone's age at most its staleness bound divided by this. */
  private static final int PARTS_OF_A_BOUND = 16;

  /**
   * The most subscribers that lengthen the pause between heartbeats. A subscriber cannot know how
   * many others there are, so the pause stays well short of the silence that makes it ask.
   */
  private static final int MAX_COUNTED_SUBSCRIBERS = 16;

  private static final long RECOUNT_NANOS = 1_000_000_000;
  private static final int COUNTED_A_SECOND = 1000;

  private final Context context;
  private final Map<String, Integer> toSubscriber = new HashMap<>();
  private final Map<String, Integer> fromUpstream = new HashMap<>();
  private final Map<String, Boolean> unhurried = new HashMap<>();
  private boolean counted;
  private long countedAt;

  /**
   * Counts down to the next count. It starts at the number of subscriptions, so that large counts
   * are rarer.
   */
  private long uncounted;

  public Crowding(Context context) {
    this.context = context;
  }

  /** The pause between heartbeats that are not thinned, in mission milliseconds. */
  public static long usualBeatPause(Context context) {
    return context.atLeast(BEAT_PAUSE_MS, BEAT_PAUSE_REAL_MS);
  }

  public void count(Collection<Feed> feeds) {
    long now = context.replica().loop().nanos();
    if (counted && now - countedAt < RECOUNT_NANOS) {
      return;
    }
    counted = true;
    countedAt = now;
    unhurried.clear();
    uncounted -= COUNTED_A_SECOND;
    if (uncounted > 0) {
      return;
    }
    uncounted = 0;
    toSubscriber.clear();
    fromUpstream.clear();
    for (Feed feed : feeds) {
      uncounted += feed.subscribers.size();
      if (!feed.own) {
        feed.subscribers.keySet().forEach(island -> toSubscriber.merge(island, 1, Integer::sum));
        String upstream = feed.session.upstream();
        if (upstream != null && !upstream.equals(feed.origin)) {
          fromUpstream.merge(upstream, 1, Integer::sum);
        }
      }
    }
  }

  /**
   * Whether a subscriber lacks only a heartbeat that can wait. A heartbeat with no change can wait
   * for its turn. One that lists the same zones can wait for a later one that would arrive as soon.
   */
  boolean canWait(Feed feed, FeedSubscriber subscriber) {
    long listSent = subscriber.state.listSent;
    return !feed.own
        && listSent != Cursor.NONE
        && subscriber.due.isEmpty()
        && !feed.timeline.hasRunAfter(listSent)
        && feed.caveats.since(listSent).isEmpty()
        && subscriber.state.epoch == feed.epoch()
        && ((context.since(subscriber.pipeline.bulletinAt) < pause(feed, crowd(feed, subscriber))
                && !feed.catalog.hasChangedAfter(listSent))
            || (unhurried.computeIfAbsent(subscriber.island, this::wouldWaitOnTheWay)
                && !feed.catalog.isReshapedAfter(listSent)));
  }

  /**
   * How crowded the way to a subscriber is. Each subscriber gets a stream frame of its own, so many
   * of them crowd a link as many feeds do.
   */
  private int crowd(Feed feed, FeedSubscriber subscriber) {
    return Math.max(
        toSubscriber.getOrDefault(subscriber.island, 0),
        Math.min(MAX_COUNTED_SUBSCRIBERS, feed.subscribers.size()));
  }

  /** Whether a heartbeat would only lie at a relay until a later one caught up with it. */
  private boolean wouldWaitOnTheWay(String island) {
    Routes routes = context.directory().routes();
    long now = context.replica().clock().now();
    long later = now + 3 * usualBeatPause(context);
    return routes
        .arrival(context.island(), island, now)
        .equals(routes.arrival(context.island(), island, later));
  }

  /** About how long our upstream and an idle link keep back this feed's heartbeats. */
  public long upstreamPause(Feed feed) {
    int forwarded = fromUpstream.getOrDefault(feed.session.upstream(), 0);
    return pause(feed, forwarded) + PulseTurns.pauseMs(forwarded);
  }

  private long pause(Feed feed, int feeds) {
    return feeds <= UNTHINNED_FEEDS
        ? 0
        : Math.min(
            usualBeatPause(context) * feeds / UNTHINNED_FEEDS,
            feed.catalog.shortestBoundMs() / PARTS_OF_A_BOUND);
  }
}
