package interisland.replication.feed.subscribe;

import interisland.replication.feed.model.Feed;
import interisland.replication.feed.model.FeedSubscriber;
import interisland.replication.feed.registry.Replicas;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.Listing;
import interisland.zone.Head;
import interisland.zone.Zone;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Compares the hash chains of partial replicas that full copies are about to replace. An origin
 * that resumes from a snapshot of its memory may begin no run, so its stamps show no fork, and only
 * an island with the zone's history can. It runs only while a command is applied.
 */
public record FetchedHeads(Context context, Replicas replicas) {
  /**
   * Sends the heads to be compared, after an opening or a widening. A hub may lack the history, so
   * the origin is asked too.
   */
  static void tell(Context context, Feed feed, String upstream) {
    if (feed.offer.adoptedEpoch() > feed.epoch()) {
      return;
    }
    feed.catalog.all().stream()
        .map(listing -> fetched(context, feed, listing))
        .filter(Objects::nonNull)
        .gather(Gatherers.windowFixed(Control.MAX_POSITIONS))
        .map(heads -> new Control.Compare(feed.epoch(), heads))
        .forEach(
            question -> {
              context.send(upstream, new Control(feed.origin, feed.session.number(), question));
              if (!upstream.equals(feed.origin)) {
                context.send(feed.origin, new Control(feed.origin, 0, question));
              }
            });
  }

  /**
   * The zone's position if it is a partial replica with names and is wanted whole, or else null.
   */
  private static Control.@Nullable Position fetched(Context context, Feed feed, Listing listing) {
    Zone zone =
        listing.shape().whole() && feed.takes(listing.apex()) ? context.zone(listing.apex()) : null;
    return zone != null
            && !zone.whole()
            && zone.size() > 0
            && zone.head().epoch() == feed.epoch()
            && zone.head().chain().length > 0
        ? position(listing.id(), zone.head())
        : null;
  }

  /** A partial replica has only the start of its chain. */
  private static Control.Position position(long id, Head head) {
    int check = ByteBuffer.wrap(head.chain()).getInt();
    return new Control.Position(id, head.sequence(), check, Control.Mode.FOLLOW);
  }

  public void compare(Feed feed, String island, long session, Control.Compare question) {
    context.spendOnZones(question.heads().size());
    List<Control.Position> forks =
        question.heads().stream()
            .filter(head -> question.epoch() == feed.epoch() && isFork(feed, head))
            .toList();
    if (forks.isEmpty()) {
      return;
    }
    context.send(island, new Control(feed.origin, 0, new Control.Diverged(forks)));
    FeedSubscriber subscriber = feed.subscribers.get(island);
    if (subscriber != null && subscriber.state.session == session) {
      // A copy could overtake this news, so it waits for a new session.
      subscriber.state.suspended = true;
      context.send(island, new Control(feed.origin, session, new Control.Unknown()));
    }
  }

  private boolean isFork(Feed feed, Control.Position head) {
    Zone zone = feed.held(head.id());
    if (zone == null
        || feed.forks.hasNumber(head.id())
        || head.sequence() < context.ledger().oldestSequence(zone.apex())) {
      return false;
    }
    return head.sequence() > zone.head().sequence()
        ? feed.own
        : !head.equals(position(head.id(), context.ledger().headAt(zone.apex(), head.sequence())));
  }

  /**
   * Marks the replicas that have diverged as forked. One that has moved on since is skipped, as the
   * replies that moved it compared it.
   */
  public void diverged(Feed feed, String from, Control.Diverged answer) {
    if (feed.own || !(from.equals(feed.origin) || feed.session.isWith(from))) {
      return;
    }
    for (Control.Position head : answer.heads()) {
      Listing listing = feed.catalog.get(head.id());
      if (listing != null && head.equals(fetched(context, feed, listing))) {
        feed.forks.addApex(listing.apex());
        replicas.stopClock(feed, listing.apex());
        feed.endSession();
      }
    }
  }
}
