package interisland.replication.feed.subscribe;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.dns.ZonePattern;
import interisland.dtn.stream.Transport;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.registry.Carrying;
import interisland.replication.feed.registry.LastApplied;
import interisland.replication.feed.registry.Registry;
import interisland.replication.feed.registry.Replicas;
import interisland.replication.feed.state.Forks;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.FeedEnvelope;
import interisland.replication.feed.wire.FeedTable;
import interisland.replication.feed.wire.Listing;
import interisland.replication.feed.wire.TailPart;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.delta.ScriptReader;
import interisland.zone.delta.Series;
import interisland.zone.journal.Draft;
import interisland.zone.journal.Ledger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings a whole replica that has left the list up to the version that left, before it is given up
 * or replaced. See {@link interisland.replication.feed.publish.Partings}. It runs only while a
 * command is applied.
 */
public record TailReceiver(Context context, Registry registry, Replicas replicas) {
  private static final int MAX_MESSAGE_BYTES = 48 << 20;

  /** At the end of a log entry, asks for the tails of the draining replicas. */
  public void ask(Feed feed) {
    if (feed.forks.retryIf((_, stop) -> stop.roomBytes() < context.ledger().nameRoom().bytes())) {
      feed.inquiries.resetTails();
    }
    if (feed.forks.draining().isEmpty()
        || feed.incoming.isUnderWay()
        || !registry.topology().isIsland(feed.origin)
        || !feed.inquiries.askTails(ForgottenZones.questionAbout(feed, List.of()))) {
      return;
    }
    List<Control.Place> places = new ArrayList<>();
    for (Name apex : List.copyOf(feed.forks.draining())) {
      Zone zone = draining(feed, apex);
      if (zone != null && !feed.forks.stopped().containsKey(apex)) {
        places.add(Control.Place.inTail(apex, zone.head().sequence()));
      }
    }
    context.send(feed.origin, feed.origin, places.stream(), Control.AskTails::new);
  }

  public void read(String origin, FeedEnvelope envelope) {
    Feed feed = registry.take(origin);
    byte[] message = feed == null ? null : join(origin, envelope);
    if (feed == null || message == null) {
      return;
    }
    TailPart part = TailPart.decode(message);
    if (feed.incoming.isUnderWay()) {
      feed.inquiries.resetTails(); // the question is repeated once the long list has been taken
      return;
    }
    Zone zone = draining(feed, part.apex());
    if (zone == null || zone.head().sequence() != part.after()) {
      return;
    }
    TailPart.Version before = part.before();
    if (part.isEnd()) {
      context.spendOnZones(1);
      if (before != null && takeUp(zone, before)) {
        feed.inquiries.resetTails(); // the rest is asked for under the sender's numbers
        return;
      }
      if (!passOn(feed, zone, part.onward())
          && !carrying().park(feed, part.apex(), feed.catalog.get(part.apex()))) {
        release(feed, part.apex());
      }
      context.send(
          origin,
          origin,
          Stream.of(Control.Place.inTail(part.apex(), part.after())),
          Control.Unneeded::new);
      return;
    }
    Listing last = feed.forks.lastListing(part.apex());
    boolean passedOn = last.id() == Control.Place.UNLISTED || feed.forks.isCarried(part.apex());
    if (before != null && !before.head().equals(zone.head())) {
      var _ = takeUp(zone, before);
    }
    if (apply(feed, part)) {
      return;
    }
    if (passedOn || last.shape().epoch() != feed.epoch()) {
      // This origin began from another file, or an adoption has kept what only the replica has.
      release(feed, part.apex());
    } else {
      var _ = feed.forks.endDraining(part.apex());
    }
  }

  /**
   * Gives a replica the version that the sender's tail follows, if that has the same records. The
   * sender may have been restored since, have gone on from the head of an earlier stay, or have
   * begun at a later serial or sequence. Returns whether it did.
   */
  private boolean takeUp(Zone zone, TailPart.Version version) {
    Head head = version.head();
    if (Arrays.equals(head.digest(), zone.head().digest())) {
      context.ledger().passTo(zone.apex(), zone.info(), head);
      return true;
    }
    if (Serials.isNewer(version.serial(), Serials.of(requireNonNull(zone.soa())))) {
      Ledger.Copy leapt = new Ledger.Copy(zone, zone.head().digest()).withSerial(version.serial());
      if (Arrays.equals(head.digest(), leapt.digest())) {
        context.ledger().install(leapt, zone.info(), head);
        return true;
      }
    }
    return false;
  }

  /**
   * Makes a drained replica the first version of the zone's next origin, and has it drain there.
   * Returns false if there is no such origin.
   */
  private boolean passOn(Feed feed, Zone zone, TailPart.@Nullable Onward onward) {
    if (onward == null
        || !registry.topology().isIsland(onward.island())
        || List.of(context.island(), feed.origin).contains(onward.island())) {
      return false;
    }
    carrying().drainAt(feed, zone, registry.follow(onward.island()), onward.epoch());
    return true;
  }

  private Carrying carrying() {
    return new Carrying(context, registry, replicas);
  }

  /** The whole message, once its last envelope has come. */
  private byte @Nullable [] join(String origin, FeedEnvelope envelope) {
    byte[] key = FeedTable.TAIL_MESSAGES.key(origin).toBytes();
    byte[] stored = context.store().get(key);
    if (stored != null) {
      context.store().delete(key);
    }
    byte[] before = stored == null || envelope.after() == 0 ? new byte[0] : stored;
    if (before.length != envelope.after() || before.length > MAX_MESSAGE_BYTES) {
      return null;
    }
    byte[] message = new ByteWriter().raw(before).raw(envelope.body()).toBytes();
    if (envelope.more()) {
      context.store().put(key, message);
      return null;
    }
    return message;
  }

  /**
   * Returns false if the part does not follow the replica, which is then of another history. One
   * that this island has no room for stops the replica where it is.
   */
  private boolean apply(Feed feed, TailPart part) {
    context.transport().spend(Transport.WORK_A_COMMAND);
    Ledger ledger = context.ledger();
    Draft draft = ledger.draftForPart(part.apex(), part.pieces());
    if (draft.pieces() != part.pieces()) {
      return true; // a piece was lost, and the next question starts afresh
    }
    try {
      ScriptReader encoded = new Series().open(part.encoded(), context.ledger().nameRoom());
      if (part.transactions() == 0) {
        draft.applyEncodedPiece(encoded);
      } else {
        draft.applyEncoded(encoded, part.transactions());
      }
    } catch (MalformedException _) {
      return false;
    } catch (Refusal refusal) {
      boolean lacksRoom = refusal.reason() == Refusal.Reason.TOO_LARGE;
      if (lacksRoom) {
        feed.forks.stop(
            part.apex(),
            new Forks.Stop(String.valueOf(refusal.getMessage()), ledger.nameRoom().bytes()));
      }
      return lacksRoom;
    }
    if (part.transactions() == 0) {
      ledger.stage(draft);
      return true;
    }
    boolean fits = Arrays.equals(draft.head().chain(), part.chain());
    if (fits) {
      ledger.commit(draft);
    }
    return fits;
  }

  /** Asks again for a tail at which a replica has stopped, and returns whether there was one. */
  public boolean retry(Name apex) {
    Zone zone = context.zone(apex);
    Feed feed = zone == null ? null : registry.take(zone.info().origin());
    if (feed == null || !feed.forks.retryIf((each, _) -> each.equals(apex))) {
      return false;
    }
    feed.inquiries.resetTails();
    return true;
  }

  /** Gives up these zones' draining and parked replicas, and returns whether there were any. */
  public boolean giveUp(Predicate<Name> chosen) {
    boolean any = false;
    for (Feed feed : List.copyOf(registry.feeds().values())) {
      for (Name apex : feed.forks.draining().stream().filter(chosen).toList()) {
        release(registry.follow(feed.origin), apex);
        any = true;
      }
      for (Name apex : feed.forks.withdrawn().stream().filter(chosen).toList()) {
        if (feed.forks.isParked(apex)) {
          carrying().giveUp(registry.follow(feed.origin), apex);
          any = true;
        }
      }
    }
    return any;
  }

  private void release(Feed feed, Name apex) {
    new Doubts(context, registry, replicas)
        .release(feed, requireNonNull(feed.forks.endDraining(apex)));
  }

  /** The draining replica. If a zone that has moved here has taken its place, it drains no more. */
  private @Nullable Zone draining(Feed feed, Name apex) {
    if (!feed.forks.draining().contains(apex)) {
      return null;
    }
    Zone zone = whole(feed.origin, apex);
    if (zone == null) {
      feed.forks.replicaGone(apex);
    }
    return zone;
  }

  private @Nullable Zone whole(String origin, Name apex) {
    Zone zone = context.zone(apex);
    return zone != null && zone.whole() && zone.info().origin().equals(origin) ? zone : null;
  }

  /** Tells an origin which of the things that it keeps for this island are not needed. */
  public void answer(String origin, Control.Keeping kept) {
    context.spendOnZones(kept.places().size());
    context.send(
        origin,
        origin,
        kept.places().stream().filter(place -> !needs(origin, place)),
        Control.Unneeded::new);
  }

  private boolean needs(String origin, Control.Place place) {
    Name apex = place.apex();
    boolean subscribed = ZonePattern.anyMatches(registry.settings.patterns, apex);
    if (place.id() == Control.Place.UNLISTED) {
      Zone zone = context.zone(apex); // it may still be an earlier origin's
      Feed from = registry.peek(origin);
      if (zone == null || !zone.whole()) {
        // Until the list that tells of this tail has come, a first copy may be on its way.
        return from != null
            && from.wants(apex)
            && from.told.all().tails().getOrDefault(apex, -1L)
                < (subscribed ? place.sequence() : 0);
      }
      return !zone.info().origin().equals(context.island())
          && (zone.head().sequence() < place.sequence()
              || (from != null && from.forks.draining().contains(apex)));
    }
    Feed feed = registry.peek(origin);
    if (feed == null) {
      return subscribed;
    }
    // Until the zone is listed here, the copy of an earlier version may be on its way.
    boolean listed = feed.catalog.get(place.id()) != null && registry.claims.speaksFor(feed, apex);
    return (subscribed || feed.wants(apex))
        && feed.held(place.id()) == null
        && (context.ledger().end(apex) != null
            || (subscribed && !listed)
            || new LastApplied(context, registry).of(apex) != null);
  }
}
