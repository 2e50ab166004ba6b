package interisland.replication.feed.registry;

import static java.util.Objects.requireNonNull;

import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.model.FeedEvent;
import interisland.replication.feed.model.FeedEvents;
import interisland.replication.feed.model.FeedSubscriber;
import interisland.replication.feed.model.Holding;
import interisland.replication.feed.state.Intake;
import interisland.replication.feed.state.Moment;
import interisland.replication.feed.wire.Catalog;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Cursor;
import interisland.replication.feed.wire.Listing;
import interisland.replication.feed.wire.SignedHeartbeat;
import interisland.replication.feed.wire.Stamp;
import interisland.replication.feed.wire.ZoneRows;
import interisland.zone.Zone;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes on heartbeats that have been checked, and our own, with their changes to the zone list. A
 * long list is taken in slices instead: each is {@linkplain #withdraw withdrawn}, then each is
 * {@linkplain #enter entered}, and the heartbeat is then taken with no change. It runs only while a
 * command is applied.
 */
public final class Heartbeats {
  /**
   * The listings that end, those that begin, and those that go on in the same history.
   *
   * @param forgotten those that end because the origin went back to a time before it had them
   */
  private record Sorted(
      List<Listing> gone, List<Listing> added, List<Listing> moved, Set<Listing> forgotten) {}

  private final Context context;
  private final Serving serving;
  private final Replicas replicas;
  private final Branches branches;
  private final Supplier<Registry> registry;
  private final FeedEvents events;

  public Heartbeats(
      Context context,
      Serving serving,
      Replicas replicas,
      Branches branches,
      Supplier<Registry> registry,
      FeedEvents events) {
    this.context = context;
    this.serving = serving;
    this.replicas = replicas;
    this.branches = branches;
    this.registry = registry;
    this.events = events;
  }

  public void take(Feed feed, SignedHeartbeat beat, Catalog.Change change) {
    take(feed, beat, change, context.replica().time());
  }

  public void take(Feed feed, SignedHeartbeat beat, Catalog.Change change, long arrivedAt) {
    boolean first = !feed.listed();
    long epochBefore = feed.epoch();
    boolean newEpoch = beat.epoch() != epochBefore;
    Sorted sorted = letGo(feed, newEpoch, change);
    feed.heartbeat.take(beat);
    feed.catalog.apply(change, feed.heartbeat.version());

    long oldestSent = feed.heartbeat.version();
    for (FeedSubscriber subscriber : feed.subscribers.values()) {
      if (newEpoch) {
        if (takesAnyEpoch(subscriber)) {
          subscriber.state.epoch = beat.epoch();
        } else {
          subscriber.state.beat = Math.max(0, subscriber.state.beat);
        }
        subscriber.state.listSent = Cursor.NONE;
        subscriber.state.generation = feed.nextNumber();
      }
      if (subscriber.state.epoch == beat.epoch()) {
        sorted.added.forEach(listing -> serving.offer(feed, subscriber, listing));
        oldestSent = Math.min(oldestSent, subscriber.state.listSent);
      }
    }
    feed.catalog.forgetDelisted(oldestSent);
    if (feed.own) {
      feed.heartbeat.noteMadeAfter(Moment.of(context.replica().time(), context.replica()));
    } else {
      sorted.gone.forEach(old -> remove(feed, sorted, old, feed.catalog.get(old.apex()), newEpoch));
      if (newEpoch) {
        askWhyGone(feed, epochBefore, sorted, feed.catalog::get);
      }
      vouch(feed, beat, arrivedAt);
      show(feed, sorted.added, sorted.moved);
      confirmRestore(feed, feed.heartbeat.madeAfter().time());
      branches.review(feed);
      ZoneRows.Marks awaiting = registry.get().awaitingHeartbeat;
      List.copyOf(awaiting.all()).forEach(awaiting::remove);
      if (first) {
        stirAll();
        events.tell(new FeedEvent.Listed(feed.origin));
      }
    }
  }

  /**
   * Takes all of a slice but its new listings, so that the heartbeat will vouch for no zone that is
   * behind.
   *
   * @param successors the whole heartbeat's listing of an apex, if it begins one
   */
  public void withdraw(
      Feed feed, long epoch, Catalog.Change slice, Function<Name, @Nullable Listing> successors) {
    Sorted sorted = letGo(feed, epoch != feed.epoch(), slice);
    List<Long> gone = sorted.gone.stream().map(Listing::id).toList();
    feed.catalog.apply(new Catalog.Change(sorted.moved, gone), feed.heartbeat.nextVersion());
    for (Listing old : sorted.gone) {
      Listing successor = successors.apply(old.apex());
      // The zone's names would otherwise be answered from the zone above until the successor is
      // entered.
      if (remove(feed, sorted, old, successor, epoch != feed.epoch())
          && successor != null
          && replicas.isEntitled(feed, old.apex())) {
        replicas.place(feed, successor);
      }
    }
    sorted.moved.forEach(listing -> replicas.refresh(feed, listing));
    if (epoch != feed.epoch()) {
      askWhyGone(feed, feed.epoch(), sorted, successors);
    }
  }

  private void askWhyGone(
      Feed feed, long listedIn, Sorted sorted, Function<Name, @Nullable Listing> successors) {
    List<Listing> dropped =
        sorted.gone.stream().filter(old -> successors.apply(old.apex()) == null).toList();
    LostHides.ask(context, feed.origin, listedIn, dropped);
  }

  /**
   * Takes a slice's new listings, once every slice has been withdrawn and the heartbeat vouches.
   */
  public void enter(Feed feed, long epoch, List<Listing> slice) {
    List<Listing> added =
        slice.stream().filter(listing -> feed.catalog.get(listing.id()) == null).toList();
    List<Listing> moved =
        slice.stream().filter(listing -> feed.catalog.get(listing.id()) != null).toList();
    feed.catalog.apply(new Catalog.Change(added, List.of()), feed.heartbeat.nextVersion());
    for (FeedSubscriber subscriber : feed.subscribers.values()) {
      boolean joins = subscriber.state.epoch != epoch && takesAnyEpoch(subscriber);
      if (joins || subscriber.state.epoch == epoch) {
        subscriber.state.epoch = epoch;
        (joins ? feed.catalog.all() : added)
            .forEach(listing -> serving.offer(feed, subscriber, listing));
      }
    }
    show(feed, added, moved);
  }

  /** Notes a change to a list that may bear on any zone. */
  public void stirAll() {
    registry.get().stirred.stirAll();
  }

  /** Makes the zones that have caught up as fresh as the heartbeat. */
  public void vouch(Feed feed, SignedHeartbeat beat, long arrivedAt) {
    StateContext replica = context.replica();
    // A heartbeat is no older than the one before it.
    long last = replica.time() - feed.heartbeat.madeAfter().ageMs(replica);
    long earliest = Math.max(0, Math.max(feed.heartbeat.incomingDate(), last));
    feed.heartbeat.noteMadeAfter(Moment.of(earliest, replica));
    long stated = Math.min(beat.time(), earliest);
    long time = registry.get().topology().believed(feed.origin, stated, arrivedAt);
    context.editor().setConfirmedAt(feed.origin, time);
    feed.heartbeat.compareClocks(beat.time(), time);
  }

  /**
   * A subscriber that has no list, and was sent none, takes its first without an operator's order.
   */
  private static boolean takesAnyEpoch(FeedSubscriber subscriber) {
    return subscriber.state.beat == Cursor.NONE && subscriber.state.listSent == Cursor.NONE;
  }

  /** Sorts a change, stops following the histories that end, and notes where the others stood. */
  private Sorted letGo(Feed feed, boolean newEpoch, Catalog.Change change) {
    Sorted sorted =
        new Sorted(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new HashSet<>());
    boolean keepsForks = !feed.own && !newEpoch;
    change.delisted().forEach(id -> sorted.gone.add(requireNonNull(feed.catalog.get(id))));
    for (Listing listing : change.listed()) {
      Listing old = feed.catalog.get(listing.id());
      if (old != null && !newEpoch && old.apex().equals(listing.apex())) {
        sorted.moved.add(listing);
        Holding holding = feed.holdings.get(old.id());
        if (holding != null) {
          Holding.Moment moment = new Holding.Moment(old.sequence(), replicas.trueAt(feed, old));
          feed.holdings.put(old.id(), holding.awaiting(moment));
        }
      } else {
        sorted.added.add(listing);
        if (old != null) {
          sorted.gone.add(old);
          if (keepsForks) {
            sorted.forgotten.add(old); // its number is in use again
          }
        }
      }
    }
    List<FeedSubscriber> served = feed.served();
    Stirred stirred = registry.get().stirred;
    sorted.added.forEach(listing -> stirred.stir(listing.apex()));
    for (Listing old : sorted.gone) {
      stirred.stir(old.apex());
      if (!feed.own) {
        LostHides.keepNumber(context, feed, old);
        new FormerHolders(context.store(), feed.origin)
            .add(old.apex(), serving.holders(feed, old.apex()).keySet());
      }
      if (keepsForks && feed.incoming.hasForgotten(old.id())) {
        sorted.forgotten.add(old);
      }
      if (keepsForks && isOnlyCopy(feed, old, sorted.forgotten.contains(old))) {
        // The replica may be the only copy of its changes, so it is set aside.
        feed.forks.addApex(old.apex());
        if (!sorted.forgotten.contains(old) && Branches.onlyLacksStamp(feed, old)) {
          feed.forks.doubt(old);
        }
        feed.endSession(); // the upstream sends nothing under its number, which may be in use again
      } else if (!feed.own && lacksTail(feed, old)) {
        feed.forks.drain(old);
        feed.inquiries.resetTails();
      }
      replicas.letGo(feed, old);
      served.forEach(subscriber -> subscriber.cursors.remove(old.id()));
    }
    return sorted;
  }

  /** Whether the origin keeps transactions that a whole replica lacks as it leaves the list. */
  private boolean lacksTail(Feed feed, Listing leaving) {
    Long last = feed.told.all().tails().get(leaving.apex());
    Zone zone = context.zone(leaving.apex());
    return last != null
        && zone != null
        && zone.whole()
        && zone.info().origin().equals(feed.origin)
        && !zone.info().unsound()
        && zone.head().epoch() == leaving.shape().epoch()
        && zone.head().sequence() < last
        && !feed.forks.hasApex(leaving.apex())
        && !feed.forks.hasNumber(leaving.id())
        && !feed.refills.isOrdered(leaving.id());
  }

  /** Whether a replica that leaves the list may hold anything that its origin has lost unawares. */
  private boolean isOnlyCopy(Feed feed, Listing leaving, boolean forgotten) {
    if (feed.forks.hasNumber(leaving.id())) {
      return !feed.refills.isOrdered(leaving.id());
    }
    Zone zone = context.zone(leaving.apex());
    return forgotten
        ? zone != null && zone.info().origin().equals(feed.origin) && Branches.holdsNames(zone)
        : Branches.hasOwnChanges(feed, leaving);
  }

  /**
   * Removes the replica of a listing that has ended, unless it has forked. A whole zone that is
   * listed anew is served as it is until its copy comes. Returns whether the apex is now free.
   */
  private boolean remove(
      Feed feed, Sorted sorted, Listing old, @Nullable Listing successor, boolean newEpoch) {
    Name apex = old.apex();
    Zone zone = context.zone(apex);
    if (sorted.forgotten.contains(old) && feed.forks.hasApex(apex)) {
      replicas.stopClock(feed, apex);
      Branches.note(feed, apex, Stamp.START); // the list has judged it, whatever a reply said
      return false;
    }
    if (feed.isSetAside(apex)) {
      if (successor == null) {
        replicas.withdraw(feed, apex);
      }
      return false;
    }
    if (!newEpoch && carrying().park(feed, apex, successor)) {
      return false;
    }
    Remnants remnants = new Remnants(context, replicas);
    if (successor == null && !newEpoch && remnants.outlasts(feed, apex, listTime(feed))) {
      return false;
    }
    if (!newEpoch && zone != null && zone.info().origin().equals(feed.origin)) {
      context.editor().makeFormer(apex); // another zone may have its names
    }
    if (zone == null || !zone.whole() || successor == null || !feed.wants(apex)) {
      replicas.remove(feed, apex);
    }
    if (successor == null) {
      remnants.leave(feed, old, newEpoch);
      LastApplied.Mark mark = replicas.marks().of(apex);
      if (mark != null
          && mark.listed().since() == replicas.marks().present(feed, apex).since()
          && replicas.isEntitled(feed, apex)) {
        replicas.marks().forget(apex); // it was removed or hidden
      }
    }
    return context.zone(apex) == null;
  }

  /** When the list that is being taken was made, by its origin's clock. */
  private static long listTime(Feed feed) {
    Intake intake = feed.incoming.intake();
    return intake == null ? feed.heartbeat.time() : requireNonNull(intake.beat).time();
  }

  private void show(Feed feed, List<Listing> added, List<Listing> moved) {
    added.forEach(listing -> carrying().listed(feed, listing.apex()));
    added.forEach(listing -> replicas.place(feed, listing));
    moved.forEach(listing -> replicas.refresh(feed, listing));
    if (added.stream().anyMatch(feed::declines)) {
      feed.endSession(); // only an opening can tell the upstream not to send the zone
    }
  }

  private Carrying carrying() {
    return new Carrying(context, registry.get(), replicas);
  }

  private void confirmRestore(Feed feed, long time) {
    if (feed.recovery.confirm(time, context.replica().time())) {
      // The origin's heads after the restore are no older than anything shown before it.
      for (long id : feed.holdings.keys()) {
        Holding holding = requireNonNull(feed.holdings.get(id));
        Listing listing = requireNonNull(feed.catalog.get(id));
        feed.holdings.put(
            id,
            new Holding(
                Math.max(holding.floor(), listing.sequence()),
                holding.awaited(),
                holding.marksFrom()));
        replicas.refresh(feed, listing);
      }
    }
    // A withdrawn zone may be listed again, and is then behind.
    if (feed.recovery.isCatchingUp()
        && feed.forks.withdrawn().isEmpty()
        && feed.behind().findAny().isEmpty()) {
      feed.recovery.caughtUp();
    }
  }
}
