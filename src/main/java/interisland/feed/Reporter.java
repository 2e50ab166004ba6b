package interisland.feed;

import static java.util.Objects.requireNonNull;

import interisland.post.Post;
import interisland.zone.Head;
import interisland.zone.Zone;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.function.Supplier;

/**
 * What a subscriber tells its upstream: it opens the session, and acknowledges for itself and the
 * islands behind it. A report is written only when it can leave, so a newer one replaces an older.
 */
final class Reporter {
  private static final long REPORT_PAUSE_MS = 5000;
  private static final long REPORT_PAUSE_REAL_MS = 500;
  private static final long RETRY_PAUSE_MS = 30_000;
  private static final long RETRY_PAUSE_REAL_MS = 2000;

  /** After this much silence, an empty report finds out if the upstream has forgotten us. */
  private static final long SILENCE_MS = 600_000;

  private static final long SILENCE_REAL_MS = 5000;
  private static final int ZONES_A_REPORT = 2000;

  private final Context context;
  private final Serving serving;
  private final Supplier<Topology> topology;

  Reporter(Context context, Serving serving, Supplier<Topology> topology) {
    this.context = context;
    this.serving = serving;
    this.topology = topology;
  }

  /** For the leader: whether to propose a report now. */
  boolean isDue(Feed feed) {
    Feed.State state = feed.state;
    String upstream = topology.get().upstream(feed.origin);
    if (!upstream.equals(state.upstream) || state.widened) {
      return true;
    }
    if (!state.open) {
      return state.rejection == null
          || context.since(state.openedAt) >= context.atLeast(RETRY_PAUSE_MS, RETRY_PAUSE_REAL_MS);
    }
    boolean due =
        state.unreported.isEmpty()
            ? context.since(Math.max(state.heardAt, state.reportedAt))
                >= context.atLeast(SILENCE_MS, SILENCE_REAL_MS)
            : state.unreported.size() >= ZONES_A_REPORT
                || context.since(state.reportedAt)
                    >= context.atLeast(REPORT_PAUSE_MS, REPORT_PAUSE_REAL_MS);
    return due && context.post().room(upstream, Post.Channel.CONTROL) > 0;
  }

  void report(Feed feed) {
    Feed.State state = feed.state;
    String upstream = topology.get().upstream(feed.origin);
    if (!upstream.equals(state.upstream)) {
      if (state.upstream != null && topology.get().isIsland(state.upstream)) {
        send(feed, new Control.Close());
      }
      feed.endSession();
    }
    if (!state.open) {
      send(feed, open(feed, upstream));
    } else if (state.widened) {
      state.widened = false;
      send(feed, new Control.Widen(state.wanted));
    } else {
      state.reportedAt = context.replica().time();
      send(feed, acknowledge(feed));
    }
  }

  /** Starts a new session on our side, and returns what the upstream must hear. */
  Control.Open open(Feed feed, String upstream) {
    Feed.State state = feed.state;
    state.upstream = upstream;
    state.session++;
    state.open = true;
    state.widened = false;
    state.openedAt = context.replica().time();
    state.heardAt = state.openedAt;
    state.copiesAsked.clear();
    state.unreported.clear();
    if (state.adoptedEpoch > feed.epoch()) {
      return new Control.Open(state.wanted, state.adoptedEpoch, 0, new byte[0], List.of());
    }
    List<Control.Position> positions = new ArrayList<>();
    for (long id : feed.holdings.keys()) {
      Head head = requireNonNull(feed.held(id)).head();
      boolean refill = state.refills.contains(id);
      if (positions.size() < Control.MAX_POSITIONS && !(refill && state.forked.contains(id))) {
        positions.add(
            new Control.Position(id, head.sequence(), Control.Position.check(id, head), refill));
      }
      if (!feed.subscribers.isEmpty()) {
        state.unreported.add(id);
      }
    }
    return new Control.Open(
        state.wanted, feed.epoch(), state.beat.number(), state.beat.root(), positions);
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
        zones.add(
            new Control.Progress(id, serving.confirmed(feed, id), copyToAskFor(feed, zone, id)));
        confirmations += zones.getLast().confirmed().size();
      }
    }
    return new Control.Acknowledge(zones);
  }

  /** The least sequence of a sealed copy that a subscriber needs and we lack, once; or NONE. */
  private long copyToAskFor(Feed feed, Zone zone, long id) {
    long least = Cursor.NONE;
    for (Subscriber subscriber : feed.served()) {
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

  private void send(Feed feed, Control.Body body) {
    context
        .post()
        .send(
            requireNonNull(feed.state.upstream),
            Post.Channel.CONTROL,
            new Control(feed.origin, feed.state.session, body).encode());
  }
}
