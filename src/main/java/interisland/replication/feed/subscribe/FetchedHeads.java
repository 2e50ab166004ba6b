package interisland.replication.feed.subscribe;

import interisland.replication.feed.model.Discards;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.model.FeedSubscriber;
import interisland.replication.feed.registry.Replicas;
import interisland.replication.feed.state.ReplacedNames;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.Listing;
import interisland.zone.Head;
import interisland.zone.Zone;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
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

  private static Control.Position position(ReplacedNames.Version version) {
    return new Control.Position(
        version.id(), version.sequence(), version.check(), Control.Mode.FOLLOW);
  }

  public void compare(Feed feed, String island, long session, Control.Compare question) {
    context.spendOnZones(question.heads().size());
    if (feed.own && session == 0 && question.epoch() == feed.epoch()) {
      confirm(feed, island, question.heads());
    }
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

  /** A zone that has left the list gets no answer, since the list settles it. */
  private void confirm(Feed own, String island, List<Control.Position> heads) {
    List<Control.Position> same = new ArrayList<>();
    List<Control.Position> unknown = new ArrayList<>();
    for (Control.Position head : heads) {
      Zone zone = own.held(head.id());
      if (zone != null && !isFork(own, head)) {
        (head.sequence() < context.ledger().oldestSequence(zone.apex()) ? unknown : same).add(head);
      }
    }
    context.send(island, new Control(own.origin, 0, new Control.Compared(same, unknown)));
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
    settle(feed, answer.heads()).forEach(version -> feed.replacedNames.addFork(version.apex()));
    for (Control.Position head : answer.heads()) {
      Listing listing = feed.catalog.get(head.id());
      if (listing != null && head.equals(fetched(context, feed, listing))) {
        feed.forks.addApex(listing.apex());
        replicas.stopClock(feed, listing.apex());
        feed.endSession();
      }
    }
  }

  /**
   * A copy may come before any answer. So the names that it replaces are kept until the origin has
   * compared them, unless the copy is of their very version.
   */
  void setAside(Feed feed, Listing listing, Head copy) {
    Control.Position held = fetched(context, feed, listing);
    if (held == null) {
      return;
    }
    // A copy has no chain before its zone's first transaction, and so nothing can have forked.
    if (held.sequence() != copy.sequence()
        || (copy.chain().length > 0 && !held.equals(position(listing.id(), copy)))) {
      // This copy may be dropped unasked, so it must not stand for one that an adoption keeps.
      String purpose = "compare " + feed.epoch() + " " + held.id() + " " + held.check();
      String discard =
          new Discards(context.replica())
              .keep(Objects.requireNonNull(context.zone(listing.apex())), purpose);
      feed.replacedNames.add(
          new ReplacedNames.Version(
              listing.apex(), feed.epoch(), held.id(), held.sequence(), held.check(), discard));
    }
  }

  /** At the end of a log entry, asks the origin about the names that are set aside. */
  public void ask(Feed feed) {
    if (feed.incoming.isUnderWay() || feed.replacedNames.open().isEmpty()) {
      return;
    }
    // Nobody can compare these any more. They stay only if the origin may have lost them.
    feed
        .replacedNames
        .settle(each -> each.epoch() != feed.epoch() || feed.catalog.get(each.id()) == null)
        .stream()
        .filter(each -> each.epoch() == feed.epoch() && !feed.forks.hasApex(each.apex()))
        .forEach(this::drop);
    List<ReplacedNames.Version> open = feed.replacedNames.open();
    if (!open.isEmpty() && feed.replacedNames.ask(ForgottenZones.questionAbout(feed, List.of()))) {
      open.stream()
          .map(FetchedHeads::position)
          .gather(Gatherers.windowFixed(Control.MAX_POSITIONS))
          .map(heads -> new Control(feed.origin, 0, new Control.Compare(feed.epoch(), heads)))
          .forEach(question -> context.send(feed.origin, question));
    }
  }

  /** Names that the origin cannot compare stay among the discards, with no alarm. */
  public void compared(Feed feed, Control.Compared answer) {
    settle(feed, answer.same()).forEach(this::drop);
    var _ = settle(feed, answer.unknown());
  }

  private static List<ReplacedNames.Version> settle(Feed feed, List<Control.Position> heads) {
    Set<Control.Position> answered = Set.copyOf(heads);
    return feed.replacedNames.settle(version -> answered.contains(position(version)));
  }

  private void drop(ReplacedNames.Version version) {
    var _ = new Discards(context.replica()).remove(version.discard());
  }
}
