package interisland.replication.feed.registry;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonInclude;
import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.federation.Deed;
import interisland.federation.Deeds;
import interisland.origin.serial.Ceiling;
import interisland.origin.serial.SerialGuard;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.FeedTable;
import interisland.replication.feed.wire.ListedAt;
import interisland.replication.feed.wire.ZoneRows;
import interisland.replication.feed.wire.ZoneRows.Kind;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.journal.Ledger;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The deeds that this island's zones are in step with, and the zones that a deed has promised it.
 * Such a zone is <em>awaited</em>: its names miss, here and at other islands, until an operator
 * adds it or gives it up. The state loop owns it.
 */
public final class Tenures {
  private static final byte[] DEEDS = FeedTable.DEEDS.key().toBytes();

  /** A fleet has many deeds, so they have a row of their own, from the founding on. */
  private record Adopted(List<Deed> deeds) {}

  /** An island that has sent papers, and the generation of the deed that they are for. */
  public record Sender(String island, long generation) {}

  /** All that is stored, but for the deeds and the {@link ZoneRows}. */
  @JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
  public static final class State {

    /** Other islands' names that have changed hands, and miss until a list has their deed. */
    SortedSet<Name> unlisted = new TreeSet<>();

    /** Where other islands' zones ended a local one, before their suffix moved or was closed. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    SortedSet<Name> formerCuts = new TreeSet<>();

    /** The local zones that have known all the cuts below them, and so have those former cuts. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    SortedSet<Name> chartedLocalZones = new TreeSet<>();

    /** See {@link Moves}. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    SortedSet<Name> vacated = new TreeSet<>();

    /** Our suffixes whose deeds have come ahead of their papers. */
    SortedSet<Name> papersDue = new TreeSet<>();

    /** Those of them whose papers were lost on the way, or could not be believed or opened. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    SortedSet<Name> papersUseless = new TreeSet<>();

    /** When the giver was last asked for each of those papers. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    public SortedMap<Name, Long> papersAskedAt = new TreeMap<>();

    /** The suffixes whose long papers have come, and have yet to be read. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    public SortedMap<Name, Sender> longPapers = new TreeMap<>();

    /**
     * Our suffixes with papers due that the island may have held in a life before it was rebuilt.
     */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    SortedSet<Name> heldBefore = new TreeSet<>();

    /** How far that rebuilding moved the serials of its files on. */
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    int leap;

    /** The private names of our root and {@code arpa} zones, with whether each is folded. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    public SortedMap<Name, Boolean> privateOutline = new TreeMap<>();

    /** The version of the own suffixes that the listed caveats are in step with. */
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    long caveatsFollowed;

    /**
     * Rises whenever {@link #isAwaited} or {@link #isElsewhere} may have changed for a name, or a
     * listed caveat has ended.
     */
    public long version;

    // Only a row of 0.7 has the rest, which are moved to ZoneRows as it loads.

    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    private SortedMap<Name, Papers.Promise> awaited = new TreeMap<>();

    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    private SortedMap<Name, ZoneSettings> settings = new TreeMap<>();

    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    private SortedSet<Name> released = new TreeSet<>();

    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    private SortedSet<Name> handedOver = new TreeSet<>();

    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    private SortedMap<Name, Deed> handedOverBy = new TreeMap<>();

    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    private SortedMap<Name, byte[]> addedAs = new TreeMap<>();

    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    private SortedMap<Name, byte[]> addedSoas = new TreeMap<>();

    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    private SortedMap<Name, UnopenedZones.Start> unopened = new TreeMap<>();
  }

  public final State state;
  public final UnopenedZones unopened;
  public final Breaks breaks;
  public final Caveats caveats;
  public final Reservations reservations;

  /** Our outdated zones that an operator has ordered removed. See {@link Moves#release}. */
  public final ZoneRows.Marks released;

  /** Where the strands of our restored zones began, if those had followers in the backup. */
  public final ZoneRows.Table<Long> restoredStrands;

  /** The first digests of the zones that were added under suffixes whose papers are due. */
  final ZoneRows.Table<byte[]> addedAs;

  /** The SOA that each of them began with. A zone that was added under 0.5.0 has none. */
  private final ZoneRows.Table<byte[]> addedSoas;

  private final ZoneRows.Table<Papers.Promise> awaited;

  /** The settings that awaited zones are to begin with, if those are unusual. */
  private final ZoneRows.Table<ZoneSettings> awaitedSettings;

  /** Our outdated zones that are as a deed of ours named them. */
  private final ZoneRows.Marks handedOver;

  /** The deed that named each of them. One that was signed under 0.5.0 is not here. */
  private final ZoneRows.Table<Deed> handedOverBy;

  private final Context context;
  private final Registry registry;
  private Deeds deeds;
  private boolean founded;

  Tenures(Context context, Registry registry, State state, ZoneRows rows) {
    this.context = context;
    this.registry = registry;
    this.state = state;
    restoredStrands = rows.table(Kind.RESTORED_STRANDS, Long.class, new TreeMap<>());
    released = rows.marks(Kind.RELEASED, state.released);
    addedAs = rows.table(Kind.ADDED_AS, byte[].class, state.addedAs);
    addedSoas = rows.table(Kind.ADDED_SOAS, byte[].class, state.addedSoas);
    awaited = rows.table(Kind.AWAITED, Papers.Promise.class, state.awaited);
    awaitedSettings = rows.table(Kind.AWAITED_SETTINGS, ZoneSettings.class, state.settings);
    handedOver = rows.marks(Kind.HANDED_OVER, state.handedOver);
    handedOverBy = rows.table(Kind.HANDED_OVER_BY, Deed.class, state.handedOverBy);
    unopened =
        new UnopenedZones(rows.table(Kind.UNOPENED, UnopenedZones.Start.class, state.unopened));
    breaks = new Breaks(context.store());
    caveats = new Caveats(context, registry);
    reservations = new Reservations(context, this);
    byte[] saved = context.store().get(DEEDS);
    founded = saved != null;
    deeds = new Deeds(saved == null ? List.of() : Cbor.decode(saved, Adopted.class).deeds());
  }

  public Deeds deeds() {
    return deeds;
  }

  public boolean isUnfounded() {
    return !founded;
  }

  /** Takes the directory's deeds, and says whether they differ. */
  @SuppressWarnings("ReferenceEquality") // comparing all deeds on every log entry would be slow
  public boolean adopt(Deeds latest) {
    boolean differs = !founded || (latest != deeds && !latest.all().equals(deeds.all()));
    if (differs) {
      new LastApplied(context, registry).beforeDeeds(latest);
    }
    deeds = latest;
    if (differs) {
      founded = true;
      context.store().put(DEEDS, Cbor.encode(new Adopted(latest.all())));
      changed();
      registry.stirred.stirAll();
      registry.claims.reassignSoon();
    }
    return differs;
  }

  /** Has the claims and the parked requests looked at again. */
  public void changed() {
    state.version++;
    registry.claims.reviewSoon();
  }

  public NavigableMap<Name, Papers.Promise> awaited() {
    return awaited.all();
  }

  public void await(Name apex, Papers.Promise promise, @Nullable ZoneSettings settings) {
    awaited.set(apex, promise);
    awaitedSettings.set(apex, settings);
    waitChanged(apex);
  }

  /**
   * Whether {@link Reservations} are why the zone is awaited. No deed has an island await itself.
   */
  public boolean isReserved(Name apex) {
    Papers.Promise promise = awaited.get(apex);
    return promise != null && isReserved(promise);
  }

  public boolean isReserved(Papers.Promise promise) {
    return promise.isPartOfZoneAt(context.island());
  }

  /**
   * Whether an awaited zone may take the place of the replica here, which has nothing that it
   * lacks.
   */
  public boolean mayReplaceReplica(Name apex) {
    Zone zone = context.zone(apex);
    Feed feed = zone == null ? null : registry.peek(zone.info().origin());
    return feed != null && feed.forks.isParked(apex) && awaited.has(apex);
  }

  /** The unusual settings of an awaited zone. */
  public Optional<ZoneSettings> settings(Name apex) {
    return Optional.ofNullable(awaitedSettings.get(apex));
  }

  public void handOver(Name apex, Deed deed) {
    handedOver.add(apex);
    handedOverBy.set(apex, deed);
  }

  /** The island to which a deed of ours has given this zone, while the zone is kept. */
  public @Nullable String taker(Name apex) {
    Deed deed = handedOverBy.get(apex);
    return deed == null ? null : deed.holder();
  }

  public void forgetHandOver(Name apex) {
    handedOver.remove(apex);
    handedOverBy.remove(apex);
  }

  /**
   * Whether an island has held a zone's name since this generation, at some time after we handed
   * the zone over. The zone may have moved on since.
   */
  boolean isLaterHolder(Name apex, String island, long since) {
    Deed now = deeds.of(apex);
    Deed ours = handedOverBy.get(apex);
    return Stream.of(now, ours)
            .anyMatch(deed -> deed != null && deed.holder().equals(island) && deed.since() == since)
        || (now != null && ours != null && now.giver().equals(island) && since > ours.since());
  }

  /** Stops awaiting a zone, and returns whether it was awaited. */
  public boolean endWait(Name apex) {
    boolean was = awaited.remove(apex);
    awaitedSettings.remove(apex);
    if (was) {
      waitChanged(apex);
    }
    return was;
  }

  private void waitChanged(Name apex) {
    state.version++;
    registry.claims.reviewWaitSoon(apex);
  }

  public void awaitList(Name name) {
    state.unlisted.add(name);
  }

  public void awaitPapers(Name suffix) {
    state.papersDue.add(suffix);
    state.papersUseless.remove(suffix);
    state.heldBefore.remove(suffix);
    state.papersAskedAt.remove(suffix);
    context.editor().snapshot().all().stream()
        .filter(this::isCurrent)
        .forEach(this::noteFirstVersion);
  }

  /** The suffix stays closed, but its next deed does not wait for papers that will never come. */
  public void despairOfPapers(Name suffix) {
    if (state.papersDue.contains(suffix)) {
      state.papersUseless.add(suffix);
    }
  }

  /** A question to this island, or its answer, may have been lost. */
  public void askAgainForPapers(String island) {
    state
        .papersAskedAt
        .keySet()
        .removeIf(suffix -> requireNonNull(deeds.of(suffix)).giver().equals(island));
  }

  /** The deeds whose papers are due, and can still be had from their givers. */
  public List<Deed> deedsAwaitingPapers() {
    return state.papersDue.stream()
        .map(deeds::at)
        .filter(Objects::nonNull)
        .filter(this::mayGetPapers)
        .toList();
  }

  private boolean mayGetPapers(Deed deed) {
    return state.papersDue.contains(deed.suffix())
        && !state.papersUseless.contains(deed.suffix())
        && !deed.giver().equals(context.island())
        && registry.topology().isIsland(deed.giver());
  }

  /** Whether the papers of the name's deed may be still to come. */
  public boolean awaitsPapers(Name name) {
    Deed deed = deeds.of(name);
    return deed != null && state.papersDue.contains(deed.suffix());
  }

  /** The papers have been read, or the suffix has left. */
  public void endWaitForPapers(Name suffix) {
    state.heldBefore.remove(suffix);
    state.papersUseless.remove(suffix);
    state.papersAskedAt.remove(suffix);
    if (state.papersDue.remove(suffix)) {
      for (Name apex : List.copyOf(addedAs.all().keySet())) {
        if (!awaitsPapers(apex)) {
          addedAs.remove(apex);
          addedSoas.remove(apex);
        }
      }
    }
  }

  /** The island was rebuilt from files, which may be of any time after the deeds that it has. */
  public void rebuilt(int leap) {
    state.heldBefore.addAll(state.papersDue);
    state.leap = leap;
    addedAs.all().keySet().forEach(breaks::ordered);
  }

  private boolean wasHeldBefore(Name name) {
    Deed deed = deeds.of(name);
    return deed != null && state.heldBefore.contains(deed.suffix());
  }

  /**
   * Whether a zone has moved here, and was added before the papers that will name its followers.
   */
  public boolean isAheadOfPapers(Name apex) {
    return addedAs.has(apex) && !wasHeldBefore(apex);
  }

  /**
   * Whether the suffix's next deed must wait for papers, as it could name no version or follower
   * without them. An operator ends that by opening the suffix, and adding or giving up its zone.
   */
  public boolean mustAwaitPapers(Name suffix) {
    Deed deed = requireNonNull(deeds.of(suffix));
    return mayGetPapers(deed)
        && !wasHeldBefore(suffix)
        && (context.suffixes().awaitsPublish(suffix) || awaitsUnknownZone(deed.suffix()));
  }

  /** Whether a zone is awaited here, and no papers have said which version. */
  public boolean awaitsUnknownZone(Name apex) {
    Papers.Promise promise = awaited.get(apex);
    return promise != null && promise.isPartOfZoneAt(Deed.NOBODY);
  }

  /**
   * Whether a rebuilt island's zone began as a file from after the move, which no papers can name.
   * Its first serial is the file's own, or a leap further on.
   */
  public boolean beganAfterMove(Name apex, @Nullable Ceiling ceiling) {
    if (!wasHeldBefore(apex)) {
      return false;
    }
    Rr first = firstSoa(apex);
    if (first == null || ceiling == null) {
      return true;
    }
    int ahead = Serials.of(first) - ceiling.serial();
    int fileAhead = ahead - state.leap;
    return (ahead > 0 && ahead < state.leap / 2) || fileAhead > 0;
  }

  /** The sequence at which a zone came here ahead of its papers, or the oldest that is kept. */
  public long addedAt(Name apex) {
    Rr first = firstSoa(apex);
    long oldest = context.ledger().oldestSequence(apex);
    return first == null
        ? oldest
        : context.ledger().sequenceOf(apex, Serials.of(first)).orElse(oldest);
  }

  private @Nullable Rr firstSoa(Name apex) {
    byte[] soa = addedSoas.get(apex);
    return soa == null ? null : Rr.read(new ByteReader(soa));
  }

  /**
   * A zone has been added or replaced here, from a file, a primary or a resolver. Returns the
   * suffixes below it that are no longer awaited, as it has brought their names.
   */
  public List<Name> replaced(Name apex) {
    forgetPast(apex);
    Papers.Promise promise = awaited.get(apex);
    Zone zone = context.zone(apex);
    reservations.replaced(apex);
    if (zone != null && zone.info().origin().equals(context.island())) {
      new LastApplied(context, registry).forget(apex);
    }
    if (promise == null || (zone != null && isCurrent(zone) && !goesOn(zone, promise))) {
      breaks.ordered(apex);
    }
    if (zone == null || !context.suffixes().isOutdated(apex)) {
      forgetHandOver(apex); // a restore replaces an outdated zone with itself
    }
    if (zone == null || !isCurrent(zone)) {
      forgetFirstVersion(apex);
      return List.of();
    }
    if (promise != null) {
      settings(apex).ifPresent(settings -> settings.applyRefusal(context, zone, promise));
      endWait(apex);
      if (promise.matches(zone.head().digest())) {
        acknowledge(apex, promise);
      }
    }
    noteFirstVersion(zone);
    List<Name> parts = promise == null ? List.of() : awaitedParts(zone);
    parts.forEach(this::endWait);
    return parts;
  }

  /** Whether the zone has the promised records, if only at a later serial. */
  private boolean goesOn(Zone zone, Papers.Promise promise) {
    Integer serial = registry.takeOwn().followers.giversSerial(zone.apex());
    byte[] digest = zone.head().digest();
    return promise.matches(digest)
        || (serial != null
            && zone.whole()
            && promise.matches(new Ledger.Copy(zone, digest).withSerial(serial).digest()));
  }

  private List<Name> awaitedParts(Zone zone) {
    return awaited().tailMap(zone.apex()).entrySet().stream()
        .takeWhile(each -> each.getKey().isWithin(zone.apex()))
        .filter(each -> each.getValue().isAny() && !each.getValue().keeper().equals(Deed.NOBODY))
        .map(Map.Entry::getKey)
        .filter(suffix -> !isReserved(suffix))
        .filter(suffix -> zone.whole() && zone.exists(suffix))
        .toList();
  }

  /** A restore replaces a zone with itself, which leaves its first version as it was. */
  private void noteFirstVersion(Zone zone) {
    Name apex = zone.apex();
    if (SerialGuard.isNumberedBy(context.island(), zone)
        && awaitsPapers(apex)
        && !addedAs.has(apex)) {
      addedAs.set(apex, zone.head().digest());
      ByteWriter soa = new ByteWriter();
      requireNonNull(zone.soa()).write(soa);
      addedSoas.set(apex, soa.toBytes());
      if (!registry.isHidden(apex) && !wasHeldBefore(apex)) {
        breaks.inherit(apex, ListedAt.UNKNOWN);
      }
    }
  }

  /** A zone that is not listed has moved on from this head. */
  public void changedUnlisted(Name apex, Head before) {
    Zone zone = context.zone(apex);
    if (zone != null
        && unopened.start(apex) == null
        && mayHaveFollowers(apex)
        && isCurrent(zone)
        && !registry.isHidden(apex)) {
      unopened.add(apex, before, UnopenedZones.timeOf(context, zone));
    }
  }

  public boolean mayHaveFollowers(Name apex) {
    return isAheadOfPapers(apex) || !registry.takeOwn().followers.of(apex).isEmpty();
  }

  private void forgetFirstVersion(Name apex) {
    addedAs.remove(apex);
    addedSoas.remove(apex);
    forgetPast(apex);
  }

  /**
   * No version of the zone but the present one may leave, as that may have had things taken out.
   */
  public void forgetPast(Name apex) {
    unopened.forget(apex);
    restoredStrands.remove(apex);
  }

  /**
   * Whether the zone was added as the promised version, whatever has changed in it since. A
   * restored island adds it at a later serial than the giver's last, which is in the ceiling.
   */
  public boolean wasAddedAs(Zone zone, Papers.Promise promise, @Nullable Ceiling ceiling) {
    byte[] digest = addedAs.get(zone.apex());
    if (digest == null || promise.matches(digest)) {
      return digest != null;
    }
    Rr first = firstSoa(zone.apex());
    return first != null
        && ceiling != null
        && Serials.isNewer(Serials.of(first), ceiling.serial())
        && promise.matches(
            new Ledger.Copy(zone.withSoa(first), digest).withSerial(ceiling.serial()).digest());
  }

  /** Whether an outdated zone may have updates that no deed has named. Only force removes it. */
  public boolean isUnpromised(Name apex) {
    return context.suffixes().isOutdated(apex) && !handedOver.contains(apex);
  }

  /** Withholds an own zone. Another island may change it from now on. */
  public void outdate(Name apex) {
    forgetFirstVersion(apex);
    context.suffixes().outdated(apex);
  }

  /** Tells the island that keeps a zone for export that this one now has that very version. */
  public void acknowledge(Name apex, Papers.Promise promise) {
    String keeper = promise.keeper();
    if (registry.topology().isIsland(keeper) && !keeper.equals(context.island())) {
      Control.Body receipt =
          new Control.Received(apex, requireNonNull(deeds.of(apex)).since(), promise.digest());
      context.send(keeper, new Control(context.island(), 0, receipt));
    }
  }

  /** Whether the zone is ours by a deed, and is not outdated. */
  public boolean isCurrent(@Nullable Zone zone) {
    return zone != null
        && context.isHeldByDeed(zone)
        && !context.suffixes().isOutdated(zone.apex());
  }

  /** Whether the name is in an awaited zone that other islands may know of. */
  public boolean isAwaited(Name name) {
    if (awaited().isEmpty()) {
      return false;
    }
    for (Name apex = name; ; apex = apex.parent()) {
      if ((awaited.has(apex) || isCurrent(context.zone(apex))) && !registry.isHidden(apex)) {
        return awaited.has(apex);
      }
      // A zone reaches past the inner deeds of its holder.
      if (apex.isRoot() || (deeds.at(apex) != null && !isInner(apex))) {
        return false;
      }
    }
  }

  private boolean isInner(Name suffix) {
    Deed above = deeds.above(suffix);
    return above != null && above.holder().equals(deeds.holder(suffix));
  }

  /**
   * Whether the name is not ours, and its suffix has changed hands, is about to, or belongs to a
   * site that others may not know. An island that asks us for such a name only has an older or
   * newer directory, and must not be refused.
   */
  public boolean isElsewhere(Name name) {
    String holder = deeds.holder(name);
    return !context.island().equals(holder)
        && ((holder != null && context.directory().mayBeUnknown(holder))
            || registry.topology().hasTitleOver(name)
            || registry.moves.hasCededZoneOver(name));
  }

  /**
   * Whether a file is the very version that a deed promised. Unless it is forced, it refuses
   * another, and any file while that version is not known.
   */
  public boolean isPromised(Name apex, byte[] digest, boolean force) {
    Papers.Promise promised = awaited.get(apex);
    if (awaitsUnknownZone(apex) && !force) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          ("this island was not told the last version of %s, so it cannot check this file."
                  + " See that it is the newest export of the island that last had the zone, and then use --force")
              .formatted(apex));
    }
    if (promised == null || promised.isAny()) {
      return false;
    }
    boolean same = promised.matches(digest);
    if (!same && !force) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          ("this file is not the version of %s that its last island handed over, so it may lack updates."
                  + " Run `interisland zone export %1$s` there and add that file, or use --force")
              .formatted(apex));
    }
    return same;
  }
}
