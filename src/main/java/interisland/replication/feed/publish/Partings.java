package interisland.replication.feed.publish;

import static java.util.Objects.requireNonNull;

import interisland.dns.Name;
import interisland.dtn.stream.Transport;
import interisland.federation.Deed;
import interisland.federation.Deeds;
import interisland.federation.Party;
import interisland.origin.serial.OwnSerials;
import interisland.origin.serial.SerialGuard;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.model.Unreported;
import interisland.replication.feed.registry.Registry;
import interisland.replication.feed.registry.UnopenedZones;
import interisland.replication.feed.state.Followers;
import interisland.replication.feed.state.Strand;
import interisland.replication.feed.state.Tails;
import interisland.replication.feed.wire.Catalog;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.Cursor;
import interisland.replication.feed.wire.Listing;
import interisland.replication.feed.wire.Resumptions;
import interisland.replication.feed.wire.SessionStream;
import interisland.replication.feed.wire.TailPart;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.journal.Ledger;
import interisland.zone.journal.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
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

  /** Moves a zone that is to be listed ahead of its papers past all of its giver's sequences. */
  Zone numberedForListing(Zone zone) {
    Name apex = zone.apex();
    if (!registry.tenures.isAheadOfPapers(apex)) {
      return zone;
    }
    Deed deed = requireNonNull(registry.tenures.deeds().of(apex));
    long least = Strand.sequenceWithoutPapers(deed);
    long first = firstSequence(zone);
    if (first < least) {
      renumber(
          zone, (followsOtherVersions(zone) ? Strand.sequenceInMidStrand(deed) : least) - first);
    }
    return requireNonNull(context.zone(apex));
  }

  /** Raises all the sequences of a zone that is not listed. */
  public void renumber(Zone zone, long by) {
    context.ledger().passTo(zone.apex(), zone.info(), zone.head().at(zone.head().sequence() + by));
    registry.tenures.unopened.renumber(zone.apex(), by);
  }

  /** Where the followers of a zone that is not yet listed are to start. */
  private long firstSequence(Zone zone) {
    UnopenedZones.Start start = registry.tenures.unopened.start(zone.apex());
    return start == null ? zone.head().sequence() : start.sequence();
  }

  /** Whether the zone goes on in a strand that began with other records. */
  private boolean followsOtherVersions(Zone zone) {
    Strand before = registry.takeOwn().followers.strand(zone.apex());
    return before != null
        && before.began() != before.reached()
        && entering(zone).began() == before.began();
  }

  /**
   * Keeps the changes of a zone that is handed over before it was ever listed here. They are sent
   * only once a later holder has published it. Without papers, even its name may be a secret.
   */
  public void leaveUnlisted(Zone zone) {
    Name apex = zone.apex();
    Feed own = registry.takeOwn();
    if (registry.tenures.unopened.start(apex) == null
        || registry.tenures.isAheadOfPapers(apex)
        || own.followers.of(apex).isEmpty()) {
      return;
    }
    own.followers.set(apex, firstSequence(zone), own.followers.of(apex), entering(zone));
    own.followers.noteFirstAt(apex, OptionalLong.empty());
    leave(zone);
    own.tails.awaitHolder(apex);
  }

  private void leave(Zone zone) {
    Name apex = zone.apex();
    Followers followers = registry.takeOwn().followers;
    SortedMap<String, Long> holders = registry.holders(apex);
    long first = followers.first(apex);
    Strand strand = Strand.leaving(followers.strand(apex), zone.head().digest());
    followers.set(apex, Cursor.NONE, holders.keySet(), strand);
    keepTail(zone, first, strand, holders);
    if (registry.tenures.taker(apex) != null) {
      new OwnSerials(context.replica(), context.ledger()).expectBack(apex, zone.head());
    }
  }

  /** Call it before our own list takes a change, while the subscribers' places are still known. */
  void beforeListing(Catalog.Change change) {
    Feed own = registry.takeOwn();
    if (own.epoch() != context.replica().epoch()) {
      restored();
      return;
    }
    for (Listing listing : change.listed()) {
      if (own.catalog.get(listing.id()) == null
          && !listing.hasMoved()
          && registry.tenures.isAheadOfPapers(listing.apex())) {

        own.followers.set(listing.apex(), Cursor.NONE, otherIslands());
      }
      Tails.Tail tail = own.tails.get(listing.apex());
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
        leave(zone);
      } else if (!own.catalog.require(id).hasMoved()) {
        own.followers.set(apex, Cursor.NONE, own.followers.of(apex));
      }
    }
  }

  /**
   * The histories of our own zones have ended. Those of moved and awaited zones go on, and so do
   * the tails that earlier holders keep.
   */
  private void restored() {
    Feed own = registry.takeOwn();
    for (Name apex : own.followers.zones()) {
      Strand strand = own.followers.strand(apex);
      if (strand != null && own.followers.first(apex) != Cursor.NONE) {
        registry.tenures.restoredStrands.set(apex, strand.began());
      }
      if (!registry.tenures.awaited().containsKey(apex)) {
        own.followers.of(apex).forEach(island -> dropFollower(apex, island));
      }
    }
    for (var tail : new TreeMap<>(own.tails.all()).entrySet()) {
      if (tail.getValue().taker() == null || isOurs(tail.getKey())) {
        dropTail(tail.getKey());
      } else {
        own.tails.restored(tail.getKey());
      }
    }
  }

  /** Whether a zone that moved away is about to take the place of its mark, or its suffix's. */
  private boolean hasComeBack(Name apex, Tails.Tail tail) {
    Listing old = Deeds.nearest(apex, registry.takeOwn().catalog::get);
    return tail.taker() != null && old != null && old.hasMoved();
  }

  List<String> otherIslands() {
    return registry.topology().federation.parties().stream()
        .map(Party::name)
        .filter(name -> registry.topology().isIsland(name) && !name.equals(context.island()))
        .toList();
  }

  private void keepTail(Zone zone, long first, Strand strand, SortedMap<String, Long> holders) {
    Tails.Tail old = registry.takeOwn().tails.get(zone.apex());
    if (old != null && (old.withdrawn() || !old.strand().goesOnIn(strand.began()))) {
      dropTail(zone.apex());
    }
    long oldest = context.ledger().oldestSequence(zone.apex());
    long last = zone.head().sequence();
    String taker = registry.tenures.taker(zone.apex());
    // After a move, an island that lacks nothing here may have to be sent on to the taker's tail.
    holders.values().removeIf(sequence -> taker == null && Math.max(oldest, sequence) >= last);
    if (!holders.isEmpty()) {
      long from = Math.clamp(Collections.min(holders.values()), oldest, last);
      noteBreak(zone.apex(), from);
      new TailSteps(context).copy(zone, from, first);
      registry.takeOwn().tails.extend(zone.apex(), zone.head(), strand, holders.keySet(), taker);
    }
  }

  /** Notes how a tail that ended in a move leads to the transactions after this sequence. */
  private void noteBreak(Name apex, long from) {
    Tails tails = registry.takeOwn().tails;
    Tails.Tail old = tails.get(apex);
    String taker = old == null ? null : old.taker();
    if (old == null || taker == null) {
      return;
    }
    Head start = context.ledger().headAt(apex, from);
    boolean unchanged = Arrays.equals(start.digest(), old.head().digest());
    if (from > old.last() && !unchanged) {
      tails.noteBreak(apex, taker);
    } else if (from < old.last() || !unchanged) {
      dropTail(apex); // the zone came back as another file
    }
  }

  void afterListing(Catalog.Change change) {
    Feed own = registry.takeOwn();
    for (Listing listing : change.listed()) {
      Name apex = listing.apex();
      if (listing.shape().whole()
          && own.followers.first(apex) == Cursor.NONE
          && !own.followers.of(apex).isEmpty()) {
        Zone zone = requireNonNull(context.zone(apex));
        UnopenedZones.Start start = registry.tenures.unopened.start(apex);
        own.followers.set(apex, firstSequence(zone), own.followers.of(apex), entering(zone));
        own.followers.noteFirstAt(
            apex,
            start != null
                ? start.newestAt()
                : SerialGuard.isHeldBack(context.island(), zone)
                    ? OptionalLong.empty()
                    : OptionalLong.of(listing.trueAt(own.heartbeat.time())));
      }
      if (!listing.hasMoved()) {
        registry.tenures.unopened.forget(apex);
        if (own.followers.of(apex).isEmpty()) {
          own.followers.set(apex, Cursor.NONE, List.of());
        }
      }
      if (own.followers.first(apex) != Cursor.NONE) {
        own.touched.add(listing.id());
      }
    }
    noteWithdrawals();
  }

  /**
   * At the end of a log entry, brings the tails, and what the list tells of them and of first
   * copies, up to date.
   */
  public void reviewStirred() {
    noteWithdrawals();
    Feed own = registry.takeOwn();
    SortedSet<Name> apexes =
        new TreeSet<>(registry.stirred.among(own.tails.all().navigableKeySet()));
    apexes.addAll(registry.stirred.among(own.followers.liveZones()));
    apexes.addAll(registry.stirred.among(registry.tenures.restoredStrands.all().navigableKeySet()));
    for (NavigableSet<Name> told : own.told.zones()) {
      apexes.addAll(registry.stirred.among(told));
    }
    apexes.forEach(this::tell);
  }

  private void tell(Name apex) {
    Feed own = registry.takeOwn();
    Control.Place tail = keptTail(apex);
    Control.Place first = keptFirstCopy(apex);
    own.told.set(
        apex,
        tail == null ? null : tail.sequence(),
        first == null ? null : first.sequence(),
        first == null
            ? restoredStrand(apex)
            : Long.valueOf(requireNonNull(own.followers.strand(apex)).began()));
  }

  private @Nullable Long restoredStrand(Name apex) {
    Long began = registry.tenures.restoredStrands.get(apex);
    return began != null && isOurs(apex) && isPublished(apex) ? began : null;
  }

  /** The strand of a zone that is listed. It goes on if only the serial has changed in a move. */
  private Strand entering(Zone zone) {
    Strand before = registry.takeOwn().followers.strand(zone.apex());
    Integer serial = registry.takeOwn().followers.giversSerial(zone.apex());
    UnopenedZones.Start start = registry.tenures.unopened.start(zone.apex());
    byte[] digest = start == null ? zone.head().digest() : start.digest();
    if (before != null && serial != null) {
      List<Step> since = context.ledger().history(zone.apex(), firstSequence(zone), 1);
      Zone first = since.isEmpty() ? zone : zone.withSoa(since.getFirst().soaBefore());
      byte[] given = new Ledger.Copy(first, digest).withSerial(serial).digest();
      if (Control.Version.checkOf(given) == before.reached()) {
        return Strand.leaving(before, digest);
      }
    }
    return Strand.entering(before, digest);
  }

  /** The ends of the tails, and the first versions, that other islands may know of. */
  List<Control.Place> kept() {
    Feed own = registry.takeOwn();
    return Stream.concat(
            own.tails.all().keySet().stream().map(this::keptTail),
            own.followers.liveZones().stream().map(this::keptFirstCopy))
        .filter(Objects::nonNull)
        .toList();
  }

  private Control.@Nullable Place keptTail(Name apex) {
    Tails.Tail tail = registry.takeOwn().tails.get(apex);
    return tail != null && mayLeave(apex) ? Control.Place.inTail(apex, reach(apex, tail)) : null;
  }

  private Control.@Nullable Place keptFirstCopy(Name apex) {
    Feed own = registry.takeOwn();
    Listing listing = own.catalog.get(apex);
    long first = own.followers.first(apex);
    return listing == null || first == Cursor.NONE
        ? null
        : new Control.Place(apex, listing.id(), first);
  }

  private boolean mayLeave(Name apex) {
    return !isWithdrawn(apex)
        && (!isOurs(apex)
            || (registry.takeOwn().catalog.get(apex) != null
                && !context.suffixes().isClosed(apex)));
  }

  /** Call it when a list or a deed has changed, as the zones' next holders may tell nothing. */
  public void noteWithdrawals() {
    Tails tails = registry.takeOwn().tails;
    for (Name apex : registry.stirred.among(tails.all().navigableKeySet())) {
      tails.noteWithdrawn(apex, isWithdrawn(apex));
      if (tails.awaitsHolder(apex) && isPublished(apex)) {
        if (hasHeardHolder(apex)) {
          tails.holderHeard(apex);
        } else {
          registry.awaitingHeartbeat.add(apex);
        }
      }
    }
  }

  /** Whether the list of a published zone's holder was made after our last restore. */
  private boolean hasHeardHolder(Name apex) {
    Feed feed =
        requireNonNull(registry.peek(requireNonNull(registry.tenures.deeds().holder(apex))));
    long restoredAt = Math.min(registry.settings.restoredAt, context.replica().time());
    return feed.own
        || (!feed.recovery.isUnconfirmed()
            && (feed.recovery.followsRestore() || feed.heartbeat.madeAfter().time() >= restoredAt));
  }

  /**
   * Whether a tail may hold what an operator meant to keep back. That is so once its zone is hidden
   * or removed at any island, until it is published on the tail's own {@link Strand}. A list that
   * tells no strand, as those of 0.5 do, may follow a {@code hide} that was never heard here.
   */
  private boolean isWithdrawn(Name apex) {
    Tails.Tail tail = requireNonNull(registry.takeOwn().tails.get(apex));
    if (!isPublished(apex)) {
      return tail.withdrawn() || registry.isHidden(apex) || abroad(apex) == Abroad.WITHDRAWN;
    }
    Long began = publishedStrand(apex);
    return began == null
        ? tail.withdrawn() || !isOurs(apex) || registry.takeOwn().tails.awaitsHolder(apex)
        : !tail.strand().goesOnIn(began);
  }

  private boolean isPublished(Name apex) {
    Listing listing = registry.takeOwn().catalog.get(apex);
    return isOurs(apex) ? listing != null && !listing.hasMoved() : abroad(apex) == Abroad.PUBLISHED;
  }

  /** Where a published zone's strand began, or null if its holder keeps nothing for followers. */
  private @Nullable Long publishedStrand(Name apex) {
    if (isOurs(apex)) {
      Strand strand = registry.takeOwn().followers.strand(apex);
      return strand == null ? null : strand.began();
    }
    return toldBy(registry.tenures.deeds().holder(apex)).strands().get(apex);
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
    Feed feed = holder == null ? null : registry.peek(holder);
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
                    || (abroad(apex) != Abroad.UNTOLD
                        && (!own.tails.awaitsHolder(apex)
                            || requireNonNull(own.tails.get(apex)).withdrawn())))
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
    return !registry.settings.hidden.isEmpty()
        && own.tails.all().keySet().stream()
            .anyMatch(
                apex ->
                    own.tails.sent(apex, island) != null
                        && registry.isHidden(apex)
                        && requireNonNull(own.tails.get(apex)).withdrawn())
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

  /** An island repeats its question, so one is ignored while transactions may be on their way. */
  public void asked(String island, Control.AskTails question) {
    context.spendOnZones(question.places().size());
    Tails tails = registry.takeOwn().tails;
    boolean quiet =
        context.transport().unacknowledgedSince(island, SessionStream.BULK.channel).isEmpty();
    for (Control.Place place : question.places()) {
      Tails.Tail tail = tails.get(place.apex());
      if (tail != null
          && !tail.islands().containsKey(island)
          && Unreported.islands(tail.islands().keySet(), registry.topology()).contains(island)) {
        tails.noteSent(place.apex(), island, Tails.Sent.UNASKED);
      }
      Tails.Sent sent = tails.sent(place.apex(), island);

      if (sent == null) {
        TailPart.end(place.apex(), place.sequence(), null).send(context, island);
      } else if ((quiet || sent.equals(Tails.Sent.UNASKED) || sent.sequence() == place.sequence())
          && tails.beginSending(place.apex(), island)) {
        tails.noteSent(place.apex(), island, new Tails.Sent(place.sequence(), 0));
      }
    }
  }

  /** Sends an island the next parts of the tails that it has asked for. */
  public void sendTails(String island) {
    Tails tails = registry.takeOwn().tails;
    for (long work = 0; work < Transport.WORK_A_COMMAND; ) {
      Name apex = dueTail(registry.takeOwn(), island);
      if (apex == null) {
        return;
      }
      Tails.Sent sent = requireNonNull(tails.sent(apex, island));
      TailPart part = nextPart(apex, sent);
      part.send(context, island);

      if (part.isEnd()) {
        tails.endSending(apex, island);
        if ((part.onward() != null || part.before() != null)
            && part.after() < requireNonNull(tails.get(apex)).last()) {
          tails.noteSent(apex, island, Tails.Sent.UNASKED); // it will be sent back for the rest
        }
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
    Tails.Tail tail = requireNonNull(registry.takeOwn().tails.get(apex));
    long at = sent.sequence();
    String next = at == tail.last() ? tail.taker() : tail.breaks().get(at);
    if (next != null && endOfTailAt(next, apex) > at) {
      return TailPart.end(
          apex, at, new TailPart.Onward(next, requireNonNull(registry.peek(next)).epoch()));
    }
    return new TailSteps(context).next(apex, sent, tail.head());
  }

  /** The sequence that a tail leads to, with those that the zone's later origins keep. */
  private long reach(Name apex, Tails.Tail tail) {
    return Math.max(tail.last(), endOfTailAt(tail.taker(), apex));
  }

  /**
   * Where another island's tail leads, or 0 if its list has none. That list may be from before
   * later moves, so the present holder's counts too.
   */
  private long endOfTailAt(@Nullable String island, Name apex) {
    Long end = toldBy(island).tails().get(apex);
    String holder = registry.tenures.deeds().holder(apex);
    if (end == null || Objects.equals(island, holder)) {
      return end == null ? 0 : end;
    }
    return Math.max(end, toldBy(holder).firstCopies().getOrDefault(apex, 0L));
  }

  private Resumptions toldBy(@Nullable String island) {
    Feed feed =
        island != null && registry.topology().isIsland(island) ? registry.peek(island) : null;
    return feed == null || feed.own ? Resumptions.NONE : feed.told.all();
  }

  public void unneeded(String island, Control.Unneeded answer) {
    context.spendOnZones(answer.places().size());
    Feed own = registry.takeOwn();
    for (Control.Place place : answer.places()) {
      Tails.Tail tail = own.tails.get(place.apex());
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
    boolean kept = drop((_, each) -> Unreported.answerer(each).equals(island));
    if (kept) {
      new HubQuestions(context, registry).exclude(island);
    }
    return kept;
  }

  /** Once an hour, drops what can serve nobody, and asks each island if it still needs the rest. */
  public void review() {
    long now = context.replica().time();
    Feed own = registry.takeOwn();
    if (!own.followers.beginReview(now / REVIEW_MS)) {
      return;
    }
    registry.stirred.stirAll();
    context.ledger().suspended().stream()
        .filter(apex -> !mayGoOn(apex))
        .forEach(context.ledger()::dropSuspended);
    own.followers.zones().stream()
        .filter(apex -> !isHereOrAwaited(apex))
        .forEach(apex -> own.followers.set(apex, Cursor.NONE, List.of()));
    registry.tenures.unopened.forgetIf(apex -> !registry.tenures.mayHaveFollowers(apex));
    new HubQuestions(context, registry).giveUpRemovedHubs();
    List.copyOf(own.tails.all().keySet()).stream()
        .filter(this::isSuperseded)
        .forEach(this::dropTail);
    var _ = drop((_, island) -> !registry.topology().isIsland(Unreported.answerer(island)));
    ask(kept(), _ -> true);
  }

  private boolean isSuperseded(Name apex) {
    return (isOurs(apex) && !isHereOrAwaited(apex)) || (isPublished(apex) && isWithdrawn(apex));
  }

  /** Asks the chosen islands if they still need these places, and the chosen hubs who else may. */
  void ask(List<Control.Place> kept, Predicate<String> chosen) {
    long now = context.replica().time();
    Feed own = registry.takeOwn();
    SortedMap<String, List<Control.Place>> byIsland = new TreeMap<>();
    for (Control.Place place : kept) {
      (place.id() == Control.Place.UNLISTED
              ? requireNonNull(own.tails.get(place.apex())).islands().keySet()
              : own.followers.of(place.apex()))
          .forEach(island -> byIsland.computeIfAbsent(island, _ -> new ArrayList<>()).add(place));
    }
    byIsland.keySet().removeIf(chosen.negate());
    byIsland.forEach(
        (key, places) -> {
          String island = Unreported.answerer(key);
          // Questions would otherwise pile up through a blackout.
          if (now
                  - context
                      .transport()
                      .unacknowledgedSince(island, Transport.Channel.CONTROL)
                      .orElse(now)
              < REVIEW_MS) {
            context.send(
                island,
                own.origin,
                places.stream(),
                some ->
                    key.equals(island)
                        ? new Control.Keeping(some)
                        : new Control.AskServed(key, some));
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
    Feed feed = holder == null ? null : registry.peek(holder);
    if (registry.tenures.awaited().containsKey(apex)) {
      return true; // this island may pass it on without adding it
    }
    return feed != null
        && feed.wants(apex)
        && (feed.catalog.get(apex) != null
            || !feed.listed()
            || !registry.claims.speaksFor(feed, apex));
  }

  /** Drops the tails and followers that pass a test of apex and island. Returns whether any did. */
  private boolean drop(BiPredicate<Name, String> spent) {
    Feed own = registry.takeOwn();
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
    Feed own = registry.takeOwn();
    own.dropFollower(apex, island);
    Listing listing = own.catalog.get(apex);
    if (listing != null) {
      own.touched.add(listing.id());
    }
  }

  void dropTail(Name apex) {
    Tails.Tail tail = registry.takeOwn().tails.get(apex);
    if (tail != null) {
      List.copyOf(tail.islands().keySet()).forEach(island -> dropTail(apex, island));
    }
  }

  void dropTail(Name apex, String island) {
    if (registry.takeOwn().tails.remove(apex, island)) {
      new TailSteps(context).delete(apex);
    }
  }
}
