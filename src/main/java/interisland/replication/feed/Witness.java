package interisland.replication.feed;

import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.Evidence;
import interisland.replication.feed.wire.Evidence.Fetched;
import interisland.replication.feed.wire.Listing;
import interisland.replication.feed.wire.Numberings;
import interisland.zone.Zone;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives and weighs {@link Evidence}, so that no list or copy from an origin that went back replaces
 * a replica unseen. It acts from format 4, while a command is applied.
 */
record Witness(Context context) {
  /**
   * Sends an opening or a widening with the evidence. A hub may lack the history, so the origin is
   * asked about the partial replicas too.
   */
  void send(Feed feed, String upstream, Control.Body body) {
    if (!feed.listed() || feed.state.adoptedEpoch > feed.epoch()) {
      context.send(upstream, new Control(feed.origin, feed.state.session, body));
      return;
    }
    boolean direct = upstream.equals(feed.origin);
    List<Fetched> fetched = new ArrayList<>();
    for (Listing listing : feed.catalog.all()) {
      Fetched head = listing.shape().whole() ? fetched(feed, listing) : null;
      if (head != null) {
        fetched.add(head);
      }
    }
    for (int start = 0; start == 0 || start < fetched.size(); start += Control.MAX_POSITIONS) {
      List<Fetched> some =
          fetched.subList(start, Math.min(fetched.size(), start + Control.MAX_POSITIONS));
      Evidence heads = new Evidence(feed.epoch(), Numberings.NONE, some);
      if (start == 0) {
        Evidence all = direct ? new Evidence(feed.epoch(), feed.numberings(), some) : heads;
        context.send(upstream, new Control(feed.origin, feed.state.session, body, all));
      } else {
        ask(feed, upstream, feed.state.session, heads);
      }
      if (!direct && !some.isEmpty()) {
        ask(feed, feed.origin, 0, heads);
      }
    }
  }

  private void ask(Feed feed, String island, long session, Evidence heads) {
    context.send(island, new Control(feed.origin, session, new Control.Compare(), heads));
  }

  /** Null unless the zone is a partial replica with names, and is wanted whole. */
  private @Nullable Fetched fetched(Feed feed, Listing listing) {
    Zone zone = feed.takes(listing.apex()) ? context.zone(listing.apex()) : null;
    return zone != null
            && !zone.whole()
            && zone.size() > 0
            && zone.head().epoch() == feed.epoch()
            && zone.head().chain().length >= Long.BYTES
        ? Fetched.of(listing.id(), zone.head())
        : null;
  }

  /** Once the message's body has been taken. */
  void weigh(Replicas replicas, Feed feed, String from, Control control) {
    Evidence evidence = control.evidence();
    if (evidence.epoch() != feed.epoch()) {
      return;
    }
    if (control.body() instanceof Control.Diverged) {
      if (from.equals(feed.origin) || from.equals(feed.state.upstream)) {
        evidence.fetched().forEach(head -> diverged(replicas, feed, head));
      }
      return;
    }
    if (feed.own) {
      new NumberingLog(context.store()).contest(feed, evidence.numberings());
    }
    context.spendOnZones(evidence.fetched().size());
    List<Fetched> forks = evidence.fetched().stream().filter(head -> isFork(feed, head)).toList();
    if (!forks.isEmpty()) {
      Evidence found = new Evidence(feed.epoch(), Numberings.NONE, forks);
      context.send(from, new Control(feed.origin, 0, new Control.Diverged(), found));
      FeedSubscriber subscriber = feed.subscribers.get(from);
      if (subscriber != null && subscriber.state.session == control.session()) {
        // A copy could overtake this news, so it waits for a new session.
        subscriber.state.suspended = true;
        context.send(from, new Control(feed.origin, control.session(), new Control.Unknown()));
      }
    }
  }

  private boolean isFork(Feed feed, Fetched head) {
    Zone zone = feed.held(head.id());
    if (zone == null
        || feed.state.forked.contains(head.id())
        || head.sequence() < context.ledger().oldestSequence(zone.apex())) {
      return false;
    }
    return head.sequence() > zone.head().sequence()
        ? feed.own
        : !head.equals(
            Fetched.of(head.id(), context.ledger().headAt(zone.apex(), head.sequence())));
  }

  /** A replica that has moved on since was compared by the replies that moved it. */
  private void diverged(Replicas replicas, Feed feed, Fetched head) {
    Listing listing = feed.own ? null : feed.catalog.get(head.id());
    if (listing != null && head.equals(fetched(feed, listing))) {
      feed.state.forkedPartials.add(listing.apex());
      replicas.stopClock(feed, listing.apex());
      feed.endSession();
    }
  }
}
