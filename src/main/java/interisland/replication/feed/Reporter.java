package interisland.replication.feed;

import static java.util.Objects.requireNonNull;

import interisland.dtn.stream.Transport;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.Cursor;
import interisland.zone.Zone;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.function.Supplier;

/**
 * What a subscriber tells its upstream: it opens the session, and acknowledges for itself and the
 * islands behind it. A report is written only when it can leave, so a newer one replaces an older.
 */
final class Reporter {
  private static final long REPORT_PAUSE_MS = 5000;
  private static final long REPORT_PAUSE_REAL_MS = 500;
  private static final long BUSY_PAUSE_MS = 30_000;
  private static final long BUSY_PAUSE_REAL_MS = 1000;
  private static final long RETRY_PAUSE_MS = 30_000;
  private static final long RETRY_PAUSE_REAL_MS = 2000;

  /** After this much silence, an empty report finds out if the upstream has forgotten us. */
  private static final long SILENCE_MS = 600_000;

  private static final long SILENCE_REAL_MS = 5000;
  private static final int ZONES_A_REPORT = 2000;

  /** How long the origin serves us itself before a forwarder that failed is tried again. */
  private static final long DETOUR_MS = 3_600_000;

  private final Context context;
  private final Serving serving;
  private final Inbox inbox;
  private final Handover handover;
  private final Supplier<FeedTopology> topology;
  private final Bypass bypass;

  Reporter(
      Context context,
      Serving serving,
      Inbox inbox,
      Handover handover,
      Supplier<FeedTopology> topology) {
    this.context = context;
    this.serving = serving;
    this.inbox = inbox;
    this.handover = handover;
    this.topology = topology;
    bypass = new Bypass(context);
  }

  /**
   * For the leader: whether to propose a report now.
   *
   * @param quietMs how long the upstream may keep back heartbeats
   */
  boolean isDue(Feed feed, long quietMs) {
    Feed.State state = feed.state;
    if (state.intake != null) {
      return false;
    }
    String upstream = upstream(feed, context.replica().clock().now());
    if (!upstream.equals(state.upstream)) {
      return true;
    }
    if (!state.open) {
      return state.rejection == null
          || context.since(state.openedAt) >= context.atLeast(RETRY_PAUSE_MS, RETRY_PAUSE_REAL_MS);
    }
    if (state.widened || handover.isDue(feed) || isSettled(feed, context.replica().clock().now())) {
      return true;
    }
    boolean due =
        state.unreported.isEmpty()
            ? isSilent(upstream, state, quietMs)
            : state.unreported.size() >= ZONES_A_REPORT || hasGathered(state);
    due |=
        state.parkedBytes > 0
            && context.since(state.reportedAt)
                >= context.atLeast(RETRY_PAUSE_MS, RETRY_PAUSE_REAL_MS);
    return due && context.transport().room(upstream, Transport.Channel.CONTROL) > 0;
  }

  private boolean isSilent(String upstream, Feed.State state, long quietMs) {
    long lateMs =
        context.since(Math.max(state.heardAt, state.reportedAt))
            - context.atLeast(SILENCE_MS, SILENCE_REAL_MS)
            - 2 * quietMs;
    long now = context.replica().clock().now();
    return lateMs >= 0
        && lateMs
            >= 2
                * context.transport().routes().heartbeatPauseMs(upstream, context.island(), now, 1);
  }

  /** Acknowledgements only free history, so while messages keep coming they are few. */
  private boolean hasGathered(Feed.State state) {
    return context.since(Math.max(state.heardAt, state.reportedAt))
            >= context.atLeast(REPORT_PAUSE_MS, REPORT_PAUSE_REAL_MS)
        || context.since(state.reportedAt) >= context.atLeast(BUSY_PAUSE_MS, BUSY_PAUSE_REAL_MS);
  }

  void report(Feed feed) {
    Feed.State state = feed.state;
    if (!topology.get().isIsland(feed.origin) || state.intake != null) {
      return;
    }
    if (isSettled(feed, context.replica().time())) {
      state.direct = false;
    }
    String upstream = upstream(feed, context.replica().time());
    if (state.upstream != null && !upstream.equals(state.upstream)) {
      send(feed, state.upstream, state.session, new Control.Close(true));
      state.formerSessions.put(state.upstream, state.session);
      feed.endSession();
    }
    if (!state.open) {
      begin(feed, upstream);
      Opening.of(context, feed).forEach(open -> send(feed, upstream, state.session, open));
      FetchedHeads.tell(context, feed, upstream);
    } else if (state.widened) {
      state.widened = false;
      send(feed, upstream, state.session, new Control.Widen(state.wanted));
      FetchedHeads.tell(context, feed, upstream);
    } else {
      state.reportedAt = context.replica().time();
      send(feed, upstream, state.session, acknowledge(feed));
      if (handover.isDue(feed)) {
        state.unreported.addAll(feed.touched);
        while (!state.unreported.isEmpty()) {
          send(feed, upstream, state.session, acknowledge(feed));
        }
        handover.ask(feed, upstream);
      }
      inbox.awaited(feed).forEach(await -> send(feed, upstream, state.session, await));
    }
  }

  private String upstream(Feed feed, long now) {
    String planned = topology.get().upstream(feed.origin);
    return feed.state.direct || bypass.isNeeded(feed, planned, now) ? feed.origin : planned;
  }

  /** Whether every zone is current in this session, and a detour waits only for that. */
  private boolean isSettled(Feed feed, long now) {
    Feed.State state = feed.state;
    return state.open
        && state.beating
        && isDetourOver(feed, now)
        && feed.holdings.rows().keySet().stream().allMatch(id -> isCurrent(feed, id));
  }

  private static boolean isCurrent(Feed feed, long id) {
    Zone zone = feed.held(id);
    return zone == null
        || zone.head().sequence() >= requireNonNull(feed.catalog.get(id)).sequence();
  }

  private static boolean isDetourOver(Feed feed, long now) {
    return feed.state.direct && now - feed.state.openedAt >= DETOUR_MS;
  }

  /** Starts a new session on our side. */
  void begin(Feed feed, String upstream) {
    Feed.State state = feed.state;
    state.upstream = upstream;
    state.formerSessions.remove(upstream);
    state.session++;
    state.open = true;
    state.beating = false;
    state.question = null;

    state.widened = false;
    state.openedAt = context.replica().time();
    state.heardAt = state.openedAt;
    state.copiesAsked.clear();
    state.unreported.clear();
    // The upstream keeps history for those who were behind us, until it is told that they have
    // left.
    if (!feed.subscribers.isEmpty() || state.session > 1) {
      state.unreported.addAll(feed.holdings.keys());
    }
  }

  private Control.Acknowledge acknowledge(Feed feed) {
    List<Control.Progress> zones = new ArrayList<>();
    SortedSet<Long> unreported = feed.state.unreported;
    int confirmations = 0;
    while (!unreported.isEmpty()
        && zones.size() < ZONES_A_REPORT
        && confirmations < Control.MAX_CONFIRMATIONS) {
      long id = unreported.removeFirst();
      Zone zone = feed.held(id);
      if (zone != null) {
        SortedMap<String, Long> confirmed = serving.confirmed(feed, id);
        Copies.Kept kept = feed.copies.kept(id);
        if (kept != null) {
          // A new subscriber may start from it, and need the origin's history if we are then lost.
          confirmed.put(context.island() + Cursor.UNCONFIRMED, kept.head().sequence());
        }
        zones.add(new Control.Progress(id, confirmed, copyToAskFor(feed, zone, id)));
        confirmations += zones.getLast().confirmed().size();
      }
    }
    return new Control.Acknowledge(zones);
  }

  /** The least sequence of a sealed copy that a subscriber needs and we lack, once; or NONE. */
  private long copyToAskFor(Feed feed, Zone zone, long id) {
    long least = Cursor.NONE;
    for (FeedSubscriber subscriber : feed.served()) {
      Cursor cursor = subscriber.cursors.get(id);
      if (cursor != null && Serving.lacksCopy(feed, zone, id, cursor)) {
        // A subscriber that is ahead of us waits until we are there.
        if (cursor.spot().copyFrom() <= zone.head().sequence()) {
          long oldest = Math.max(cursor.needsAfter(), context.ledger().oldestSequence(zone.apex()));
          least = Math.max(least, Math.max(cursor.spot().copyFrom(), oldest));
        }
      }
    }
    return least != Cursor.NONE && feed.state.copiesAsked.add(id) ? least : Cursor.NONE;
  }

  private void send(Feed feed, String island, long session, Control.Body body) {
    if (topology.get().isIsland(island)) {
      context.send(island, new Control(feed.origin, session, body));
    }
  }
}
