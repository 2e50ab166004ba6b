package interisland.replication.feed.publish;

import static java.util.Objects.requireNonNull;

import interisland.dns.Name;
import interisland.dtn.stream.Transport;
import interisland.federation.Deeds;
import interisland.federation.Party;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.model.FirstVersion;
import interisland.replication.feed.registry.Registry;
import interisland.replication.feed.state.Tails;
import interisland.replication.feed.wire.Catalog;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.Cursor;
import interisland.replication.feed.wire.Listing;
import interisland.replication.feed.wire.Resumptions;
import interisland.replication.feed.wire.SessionStream;
import interisland.replication.feed.wire.TailPart;
import interisland.zone.Zone;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sees that no subscriber skips a serial when an own zone leaves the list and goes on, here or at
 * another island.
 *
 * <p>The island whose list it leaves keeps the {@link Tails}, which bring each subscriber up to the
 * version that left. The island that lists it next keeps a copy of that version, and the history
 * after it, for the {@link interisland.replication.feed.state.Followers}. It runs only while a
 * command is applied.
 */
public record Partings(Context context, Registry registry) {
  private static final long REVIEW_MS = 3_600_000;

  /** How late an acknowledgement may be before its island counts as out of reach. */
  private static final long GRACE_MS = 5000;

  /** What a part of a tail costs beside its bytes. See {@link Transport#WORK_A_COMMAND}. */
  private static final int PART_WORK = 256;

  /** Call it before our own list takes a change, while the subscribers' places are still known. */
  void beforeListing(Catalog.Change change) {
    Feed own = registry.own();
    if (own.epoch() != context.replica().epoch()) {
      var _ = drop((_, _) -> true);
      return;
    }
    for (Listing listing : change.listed()) {
      if (own.catalog.get(listing.id()) == null
          && registry.tenures.isAheadOfPapers(listing.apex())) {
        own.followers.set(listing.apex(), Cursor.NONE, otherIslands());
      }
      Tails.Tail tail = own.tails.all().get(listing.apex());
      if (tail != null
          && !listing.hasMoved()
          && own.catalog.get(listing.id()) == null
          && listing.sequence() != tail.last()
          && !hasComeBack(listing.apex(), tail)) {
        dropTail(listing.apex());
      }
    }
    Set<Name> replaced =
        change.listed().stream()
            .filter(each -> !each.hasMoved())
            .map(Listing::apex)
            .collect(Collectors.toSet());
    for (long id : change.delisted()) {
      Name apex = own.catalog.require(id).apex();
      Zone zone = own.held(id);
      if (zone != null && context.isHeldByDeed(zone) && !replaced.contains(apex)) {
        SortedMap<String, Long> holders = registry.holders(apex);
        own.followers.set(apex, Cursor.NONE, holders.keySet());
        keepTail(zone, holders);
      } else {
        own.followers.set(apex, Cursor.NONE, own.followers.of(apex));
      }
    }
  }

  /**
   * Call it when a zone that has a tail is hidden or published. Unless the zone is still ours, and
   * just as the tail leaves it, the tail may hold what the operator meant to keep back.
   */
  void hiddenOrPublished(Name apex) {
    Listing listing = registry.own().catalog.get(apex);
    if (listing != null && !listing.hasMoved()) {
      return; // all of it was published, and the next heartbeat extends the tail
    }

    Zone zone = context.zone(apex);
    if (zone == null
        || !isOurs(apex)
        || zone.head().sequence() != requireNonNull(registry.own().tails.all().get(apex)).last()
        || !new TailSteps(context).leadsTo(zone)) {
      dropTail(apex);
    }
  }

  /** Whether a zone that moved away is about to take the place of its mark. */
  private boolean hasComeBack(Name apex, Tails.Tail tail) {
    Listing old = registry.own().catalog.get(apex);
    return tail.taker() != null && old != null && old.hasMoved();
  }

  private List<String> otherIslands() {
    return registry.topology().federation.parties().stream()
        .map(Party::name)
        .filter(name -> registry.topology().isIsland(name) && !name.equals(context.island()))
        .toList();
  }

  private void keepTail(Zone zone, SortedMap<String, Long> holders) {
    long oldest = context.ledger().oldestSequence(zone.apex());
    long last = zone.head().sequence();
    String taker = registry.tenures.taker(zone.apex());
    // After a move, an island that lacks nothing here may have to be sent on to the taker's tail.
    holders.values().removeIf(sequence -> taker == null && Math.max(oldest, sequence) >= last);
    if (!holders.isEmpty()) {
      new TailSteps(context).copy(zone, Math.max(oldest, Collections.min(holders.values())));
      registry.own().tails.extend(zone.apex(), last, holders.keySet(), taker);
    }
  }

  void afterListing(Catalog.Change change) {
    Feed own = registry.own();
    for (Listing listing : change.listed()) {
      Name apex = listing.apex();
      if (listing.shape().whole()
          && own.followers.first(apex) == Cursor.NONE
          && !own.followers.of(apex).isEmpty()) {
        own.followers.set(apex, listing.sequence(), own.followers.of(apex));
        FirstVersion.note(own, apex);
      }
    }
    noteWithdrawals();
    Resumptions told = new Resumptions(new TreeMap<>(), new TreeMap<>());
    kept()
        .forEach(
            place ->
                (place.id() == Control.Place.UNLISTED ? told.tails() : told.firstCopies())
                    .put(place.apex(), place.sequence()));
    own.heartbeat.noteResumptions(told);
  }

  /** The ends of the tails, and the first versions, that other islands may know of. */
  private List<Control.Place> kept() {
    Feed own = registry.own();
    List<Control.Place> places = new ArrayList<>();
    own.tails
        .all()
        .forEach(
            (apex, tail) -> {
              if (mayLeave(apex)) {
                places.add(Control.Place.inTail(apex, reach(apex, tail)));
              }
            });
    for (Name apex : own.followers.zones()) {
      Listing listing = own.catalog.get(apex);
      if (listing != null && own.followers.first(apex) != Cursor.NONE) {
        places.add(new Control.Place(apex, listing.id(), own.followers.first(apex)));
      }
    }
    return places;
  }

  private boolean mayLeave(Name apex) {
    return !registry.isHidden(apex)
        && !isWithdrawn(apex)
        && (!isOurs(apex)
            || (registry.own().catalog.get(apex) != null && !context.suffixes().isClosed(apex)));
  }

  /** Call it when a list or a deed has changed, as the zones' next holders may tell nothing. */
  public void noteWithdrawals() {
    Tails tails = registry.own().tails;
    List.copyOf(tails.all().keySet()).forEach(apex -> tails.noteWithdrawn(apex, isWithdrawn(apex)));
  }

  /** A zone that another island has withdrawn stays so until a list shows it. */
  private boolean isWithdrawn(Name apex) {
    boolean was = requireNonNull(registry.own().tails.all().get(apex)).withdrawn();
    if (isOurs(apex)) {
      Listing listing = registry.own().catalog.get(apex);
      return was && (listing == null || listing.hasMoved());
    }
    return switch (abroad(apex)) {
      case PUBLISHED -> false;
      case WITHDRAWN -> true;
      case ON_ITS_WAY, UNTOLD -> was;
    };
  }

  /** What a moved zone's new island says of it, as far as its list has come. */
  private enum Abroad {
    /** No list speaks for it yet, or it is awaited there. */
    ON_ITS_WAY,
    PUBLISHED,
    /** It is hidden or removed. */
    WITHDRAWN,
    /** It lies under a mark, which tells nothing of the zones of a closed suffix. */
    UNTOLD
  }

  private Abroad abroad(Name apex) {
    String holder = registry.tenures.deeds().holder(apex);
    Feed feed = holder == null ? null : registry.feeds.get(holder);
    if (feed == null || feed.own || !feed.listed() || !registry.claims.speaksFor(feed, apex)) {
      return Abroad.ON_ITS_WAY;
    }
    Listing above = Deeds.nearest(apex, feed.catalog::get);
    if (above != null && above.apex().equals(apex)) {
      if (!above.hasMoved()) {
        return Abroad.PUBLISHED;
      }
      // A mark at the apex stands for an awaited zone only until the receipt has come.
      if (context.suffixes().isOutdated(apex)) {
        return Abroad.ON_ITS_WAY;
      }
    }
    return feed.incoming.isUnderWay() || (above != null && above.hasMoved())
        ? Abroad.UNTOLD
        : Abroad.WITHDRAWN;
  }

  /** The next tail that an island has asked for, and that can be answered. It changes nothing. */
  public @Nullable Name dueTail(Feed own, String island) {
    return own.tails.due().getOrDefault(island, Collections.emptySortedSet()).stream()
        .filter(
            apex ->
                island.equals(registry.tenures.deeds().holder(apex))
                    || abroad(apex) != Abroad.UNTOLD)
        .findFirst()
        .orElse(null);
  }

  private boolean isOurs(Name apex) {
    return context.island().equals(registry.tenures.deeds().holder(apex));
  }

  /**
   * Whether the zone list must not be queued for an island yet. It would end a replica whose tail
   * is hidden, and the island is overdue, so the zone may be published before a list can arrive. It
   * changes nothing.
   */
  boolean holdsListBack(Feed own, String island) {
    return own.tails.all().keySet().stream()
            .anyMatch(apex -> own.tails.sent(apex, island) != null && registry.isHidden(apex))
        && Stream.of(Transport.Channel.CONTROL, SessionStream.QUICK.channel)
            .anyMatch(channel -> isOverdue(island, channel));
  }

  private boolean isOverdue(String island, Transport.Channel channel) {
    long latest = context.replica().clock().now() - context.atLeast(GRACE_MS, GRACE_MS);
    Transport transport = context.transport();
    return transport.unacknowledgedSince(island, channel).stream()
        .flatMap(since -> transport.roundTrip(island, since).stream())
        .anyMatch(back -> back < latest);
  }

  /** An island repeats its question, so one is ignored while the answer may be on its way. */
  public void asked(String island, Control.AskTails question) {
    context.spendOnZones(question.places().size());
    Tails tails = registry.own().tails;
    boolean quiet =
        context.transport().unacknowledgedSince(island, SessionStream.BULK.channel).isEmpty();
    for (Control.Place place : question.places()) {
      Tails.Sent sent = tails.sent(place.apex(), island);
      if (sent == null) {
        TailPart.end(place.apex(), place.sequence(), null).send(context, island);
      } else if ((quiet || sent.equals(Tails.Sent.UNASKED))
          && tails.beginSending(place.apex(), island)) {
        tails.noteSent(place.apex(), island, new Tails.Sent(place.sequence(), 0));
      }
    }
  }

  /** Sends an island the next parts of the tails that it has asked for. */
  public void sendTails(String island) {
    Tails tails = registry.own().tails;
    for (long work = 0; work < Transport.WORK_A_COMMAND; ) {
      Name apex = dueTail(registry.own(), island);
      if (apex == null) {
        return;
      }
      Tails.Sent sent = requireNonNull(tails.sent(apex, island));
      TailPart part = nextPart(apex, sent);
      part.send(context, island);
      if (part.isEnd()) {
        tails.endSending(apex, island);
      } else {
        tails.noteSent(
            apex,
            island,
            new Tails.Sent(
                part.after() + part.transactions(),
                part.transactions() == 0 ? part.pieces() + 1 : 0));
      }
      work += PART_WORK + part.encoded().length;
    }
  }

  private TailPart nextPart(Name apex, Tails.Sent sent) {
    if (!mayLeave(apex)) {
      return TailPart.end(apex, sent.sequence(), null);
    }
    Tails.Tail tail = requireNonNull(registry.own().tails.all().get(apex));
    Feed next = takersFeed(tail);
    return next != null && sent.sequence() == tail.last() && reach(apex, tail) > tail.last()
        ? TailPart.end(apex, tail.last(), new TailPart.Onward(next.origin, next.epoch()))
        : new TailSteps(context).next(apex, sent);
  }

  /** The sequence that a tail leads to, with those that the zone's later origins keep. */
  private long reach(Name apex, Tails.Tail tail) {
    Feed next = takersFeed(tail);
    return next == null
        ? tail.last()
        : Math.max(tail.last(), next.heartbeat.resumptions().tails().getOrDefault(apex, 0L));
  }

  private @Nullable Feed takersFeed(Tails.Tail tail) {
    String taker = tail.taker();
    return taker != null && registry.topology().isIsland(taker) ? registry.feeds.get(taker) : null;
  }

  public void unneeded(String island, Control.Unneeded answer) {
    context.spendOnZones(answer.places().size());
    Feed own = registry.own();
    for (Control.Place place : answer.places()) {
      Tails.Tail tail = own.tails.all().get(place.apex());
      Listing listing = own.catalog.get(place.id());
      if (listing != null) {
        dropFollower(listing.apex(), island);
      } else if (tail != null
          && place.id() == Control.Place.UNLISTED
          && isSpent(tail, island, place)) {
        dropTail(place.apex(), island);
      }
    }
  }

  /** An island that has not asked for a tail may have spoken before that led further. */
  private boolean isSpent(Tails.Tail tail, String island, Control.Place place) {
    return place.sequence() == reach(place.apex(), tail)
        || (place.sequence() == tail.last()
            && !Tails.Sent.UNASKED.equals(tail.islands().get(island)));
  }

  /** Returns whether anything was kept for the island. */
  public boolean dismiss(String island) {
    return drop((_, each) -> each.equals(island));
  }

  /** Once an hour, drops what can serve nobody, and asks each island if it still needs the rest. */
  public void review() {
    long now = context.replica().time();
    Feed own = registry.own();
    if (!own.followers.beginReview(now / REVIEW_MS)) {
      return;
    }
    context.ledger().suspended().stream()
        .filter(apex -> !mayGoOn(apex))
        .forEach(context.ledger()::dropSuspended);
    own.followers.zones().stream()
        .filter(apex -> !isHereOrAwaited(apex))
        .forEach(apex -> own.followers.set(apex, Cursor.NONE, List.of()));
    var _ =
        drop(
            (apex, island) ->
                !registry.topology().isIsland(island) || (isOurs(apex) && !isHereOrAwaited(apex)));
    SortedMap<String, List<Control.Place>> byIsland = new TreeMap<>();
    for (Control.Place place : kept()) {
      (place.id() == Control.Place.UNLISTED
              ? requireNonNull(own.tails.all().get(place.apex())).islands().keySet()
              : own.followers.of(place.apex()))
          .forEach(island -> byIsland.computeIfAbsent(island, _ -> new ArrayList<>()).add(place));
    }
    byIsland.forEach(
        (island, places) -> {
          // Questions would otherwise pile up through a blackout.
          if (now
                  - context
                      .transport()
                      .unacknowledgedSince(island, Transport.Channel.CONTROL)
                      .orElse(now)
              < REVIEW_MS) {
            context.send(island, own.origin, places.stream(), Control.Keeping::new);
          }
        });
  }

  private boolean isHereOrAwaited(Name apex) {
    Zone zone = context.zone(apex);
    return (zone != null && context.isHeldByDeed(zone))
        || registry.tenures.awaited().containsKey(apex);
  }

  /** Whether a copy may still come that goes on from the history of a replica which has moved. */
  private boolean mayGoOn(Name apex) {
    String holder = registry.topology().owner(apex);
    Feed feed = holder == null ? null : registry.feeds.get(holder);
    return feed != null
        && feed.wants(apex)
        && (feed.catalog.get(apex) != null
            || !feed.listed()
            || !registry.claims.speaksFor(feed, apex));
  }

  /** Drops the tails and followers that pass a test of apex and island. Returns whether any did. */
  private boolean drop(BiPredicate<Name, String> spent) {
    Feed own = registry.own();
    boolean any = false;
    for (var tail : new TreeMap<>(own.tails.all()).entrySet()) {
      for (String island : List.copyOf(tail.getValue().islands().keySet())) {
        if (spent.test(tail.getKey(), island)) {
          dropTail(tail.getKey(), island);
          any = true;
        }
      }
    }
    for (Name apex : own.followers.zones()) {
      for (String island : own.followers.of(apex)) {
        if (spent.test(apex, island)) {
          dropFollower(apex, island);
          any = true;
        }
      }
    }
    return any;
  }

  public void dropFollower(Name apex, String island) {
    Feed own = registry.own();
    own.dropFollower(apex, island);
    Listing listing = own.catalog.get(apex);
    if (listing != null) {
      own.touched.add(listing.id());
    }
  }

  void dropTail(Name apex) {
    Tails.Tail tail = registry.own().tails.all().get(apex);
    if (tail != null) {
      List.copyOf(tail.islands().keySet()).forEach(island -> dropTail(apex, island));
    }
  }

  private void dropTail(Name apex, String island) {
    if (registry.own().tails.remove(apex, island)) {
      new TailSteps(context).delete(apex);
    }
  }
}
