package interisland.replication.feed.subscribe;

import interisland.replication.feed.model.Discards;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.model.FeedSubscriber;
import interisland.replication.feed.registry.Replicas;
import interisland.replication.feed.state.Comparisons;
import interisland.replication.feed.state.ReplacedNames;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.Listing;
import interisland.zone.Head;
import interisland.zone.Zone;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the hash chains of partial replicas that full copies are about to replace. An origin
 * that resumes from a snapshot of its memory may begin no run, so its stamps show no fork, and only
 * an island with the zone's history can.
 *
 * <p>An answer says nothing of a copy that is made afterwards, as the origin may go back in
 * between. So a copy that is later than the names needs an answer from the island that sends it, or
 * one that names both. An earlier copy proves itself when it reaches them. It runs only while a
 * command is applied.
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
              question.heads().forEach(head -> feed.comparisons.asked(head.id(), head.sequence()));
              if (!upstream.equals(feed.origin)) {
                context.send(feed.origin, new Control(feed.origin, 0, question));
                return;
              }
              // If the origin disagrees, it ends this session before it sends a copy.
              for (Control.Position head : question.heads()) {
                if (!feed.comparisons.isPutOff(head.id())) {
                  settle(feed, head.id(), new Comparisons.Proof(upstream, head.sequence()));
                }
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

  private Control.@Nullable Position fetched(Feed feed, long id) {
    Listing listing = feed.catalog.get(id);
    return listing == null ? null : fetched(context, feed, listing);
  }

  /** A partial replica has only the start of its chain. */
  private static Control.Position position(long id, Head head) {
    return new Control.Position(id, head.sequence(), head.check(), Control.Mode.FOLLOW);
  }

  private static Control.Position position(long id, Comparisons.Later copy) {
    return new Control.Position(id, copy.sequence(), copy.check(), Control.Mode.FOLLOW);
  }

  private static Control.Position position(ReplacedNames.Version version) {
    return new Control.Position(
        version.id(), version.sequence(), version.check(), Control.Mode.FOLLOW);
  }

  public void compare(Feed feed, String island, long session, Control.Compare question) {
    context.spendOnZones(question.heads().size());
    if ((!feed.own || session == 0) && question.epoch() == feed.epoch()) {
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

  /**
   * A zone that has left the list gets no answer, since the list settles it. A hub leaves to the
   * origin what it cannot compare.
   */
  private void confirm(Feed feed, String island, List<Control.Position> heads) {
    List<Control.Position> same = new ArrayList<>();
    List<Control.Position> unknown = new ArrayList<>();
    for (Control.Position head : heads) {
      Zone zone = feed.forks.hasNumber(head.id()) ? null : feed.held(head.id());
      if (zone == null || head.sequence() > zone.head().sequence() || isFork(feed, head)) {
        continue;
      }
      if (head.sequence() >= context.ledger().oldestSequence(zone.apex())) {
        same.add(head);
      } else if (feed.own) {
        unknown.add(head);
      }
    }
    if (feed.own || !same.isEmpty()) {
      context.send(island, new Control(feed.origin, 0, new Control.Compared(same, unknown)));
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
    settle(feed, answer.heads()).forEach(version -> feed.replacedNames.addFork(version.apex()));
    for (Control.Position head : answer.heads()) {
      Comparisons.Later copy = feed.comparisons.later(head.id());
      if (copy != null && head.equals(position(head.id(), copy))) {
        settle(feed, head.id(), null); // the next copy may be of the origin's branch
      }
      Listing listing = feed.catalog.get(head.id());
      if (listing != null && head.equals(fetched(context, feed, listing))) {
        feed.forks.addApex(listing.apex());
        replicas.stopClock(feed, listing.apex());
        feed.endSession();
      }
    }
  }

  /**
   * Puts off a copy that would replace names, and is not known to be of their history. Returns
   * whether it did. The names are served meanwhile.
   */
  boolean putOff(Feed feed, Listing listing, Head copy) {
    Control.Position held = replaced(feed, listing, copy);
    if (held == null) {
      return false;
    }
    if (copy.sequence() <= held.sequence()) {
      return feed.comparisons.putOff(held.id(), held.sequence());
    }
    boolean waits = isUnprovenAhead(feed, listing, copy);
    if (waits) {
      feed.comparisons.putOff(
          held.id(),
          held.sequence(),
          new Comparisons.Later(upstream(feed), copy.sequence(), copy.check()));
    }
    return waits;
  }

  /** Whether a copy is later than the names, and nobody has said that it descends from them. */
  boolean isUnprovenAhead(Feed feed, Listing listing, Head copy) {
    Control.Position held = fetched(context, feed, listing);
    return held != null
        && copy.sequence() > held.sequence()
        && copy.chain().length > 0
        && !feed.forks.isCarried(listing.apex())
        && feed.comparisons.lacks(
            held.id(), new Comparisons.Proof(upstream(feed), held.sequence()));
  }

  private static String upstream(Feed feed) {
    return Objects.requireNonNull(feed.session.upstream());
  }

  /** The position of the names that a copy replaces, unless it is of their very version. */
  private Control.@Nullable Position replaced(Feed feed, Listing listing, Head copy) {
    Control.Position held = fetched(context, feed, listing);
    // A copy has no chain before its zone's first transaction, and so nothing can have forked.
    return held != null
            && held.sequence() == copy.sequence()
            && (copy.chain().length == 0 || held.equals(position(listing.id(), copy)))
        ? null
        : held;
  }

  /**
   * The names may have changed since they were compared, or an operator may have ordered the copy.
   * So those that it replaces are kept until the origin has compared them.
   */
  void setAside(Feed feed, Listing listing, Head copy) {
    if (replaced(feed, listing, copy) != null) {
      awaitComparison(context, feed, listing, true);
    }
  }

  /**
   * Has the origin compare a partial replica's head.
   *
   * @param keepsNames whether its names stay among the discards until then
   */
  public static void awaitComparison(
      Context context, Feed feed, Listing listing, boolean keepsNames) {
    Zone zone = Objects.requireNonNull(context.zone(listing.apex()));
    Control.Position held = position(listing.id(), zone.head());
    // This copy may be dropped unasked, so it must not stand for one that an adoption keeps.
    String purpose = "compare " + feed.epoch() + " " + held.id() + " " + held.check();
    String discard = keepsNames ? new Discards(context.replica()).keep(zone, purpose) : "";
    feed.replacedNames.add(
        new ReplacedNames.Version(
            listing.apex(), feed.epoch(), held.id(), held.sequence(), held.check(), discard));
  }

  /** At the end of a log entry, asks the origin about the names that wait or are set aside. */
  public void ask(Feed feed) {
    if (feed.incoming.isUnderWay()) {
      return;
    }
    if (feed.comparisons.forgetIf(id -> fetched(feed, id) == null)) {
      feed.endSession(); // its opening declined the copy
    }
    for (long id : feed.comparisons.putOff()) {
      Comparisons.Later copy = feed.comparisons.later(id);
      if (copy != null && Objects.requireNonNull(fetched(feed, id)).sequence() >= copy.sequence()) {
        settle(feed, id, null);
      }
    }
    // Nobody can compare these any more. They stay only if the origin may have lost them.
    feed
        .replacedNames
        .settle(each -> each.epoch() != feed.epoch() || feed.catalog.get(each.id()) == null)
        .stream()
        .filter(each -> each.epoch() == feed.epoch() && !feed.forks.hasApex(each.apex()))
        .forEach(this::drop);
    List<List<Control.Position>> open =
        Stream.concat(
                feed.replacedNames.open().stream().map(version -> List.of(position(version))),
                feed.comparisons.putOff().stream().map(id -> namesAndCopy(feed, id)))
            .toList();
    if (!open.isEmpty() && feed.replacedNames.ask(ForgottenZones.questionAbout(feed, List.of()))) {
      open.stream()
          .gather(Gatherers.windowFixed(Control.MAX_POSITIONS / 2))
          .map(some -> some.stream().flatMap(List::stream).toList())
          .map(heads -> new Control(feed.origin, 0, new Control.Compare(feed.epoch(), heads)))
          .forEach(question -> context.send(feed.origin, question));
    }
  }

  private List<Control.Position> namesAndCopy(Feed feed, long id) {
    Control.Position names = Objects.requireNonNull(fetched(feed, id));
    Comparisons.Later copy = feed.comparisons.later(id);
    return copy == null ? List.of(names) : List.of(names, position(id, copy));
  }

  /** Names that the origin cannot compare stay among the discards, with no alarm. */
  public void compared(Feed feed, String from, Control.Compared answer) {
    if (from.equals(feed.origin)) {
      settle(feed, answer.same()).forEach(this::drop);
      var _ = settle(feed, answer.unknown());
    } else if (!feed.session.isWith(from)) {
      return;
    }
    for (Control.Position head : answer.unknown()) {
      if (feed.comparisons.waive(head.id())) {
        feed.endSession(); // its opening declined the copy
      }
    }
    Set<Control.Position> same = Set.copyOf(answer.same());
    for (Control.Position head : answer.same()) {
      Comparisons.Later copy = feed.comparisons.later(head.id());
      if (!from.equals(feed.origin)) {
        settle(feed, head.id(), new Comparisons.Proof(from, head.sequence()));
      } else if (copy == null) {
        settle(feed, head.id(), null);
      } else if (head.sequence() < copy.sequence() && same.contains(position(head.id(), copy))) {
        settle(feed, head.id(), new Comparisons.Proof(copy.upstream(), head.sequence()));
      }
    }
  }

  private static void settle(Feed feed, long id, Comparisons.@Nullable Proof proof) {
    if (feed.comparisons.settle(id, proof)) {
      feed.endSession(); // its opening declined the copy
    }
  }

  private static List<ReplacedNames.Version> settle(Feed feed, List<Control.Position> heads) {
    Set<Control.Position> answered = Set.copyOf(heads);
    return feed.replacedNames.settle(version -> answered.contains(position(version)));
  }

  private void drop(ReplacedNames.Version version) {
    var _ = new Discards(context.replica()).remove(version.discard());
  }
}
