package interisland.replication.feed;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import interisland.base.codec.ByteReader;
import interisland.base.codec.Cbor;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.origin.serial.SerialGuard;
import interisland.replication.feed.wire.Catalog;
import interisland.replication.feed.wire.Choice;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.FeedTable;
import interisland.replication.feed.wire.Lineage;
import interisland.replication.feed.wire.ListedDeeds;
import interisland.replication.feed.wire.Listing;
import interisland.replication.feed.wire.SignedHeartbeat;
import interisland.replication.feed.wire.Stamp;
import interisland.replication.feed.wire.StoredMap;
import interisland.replication.feed.wire.Timeline;
import interisland.zone.Zone;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that an island keeps about one origin, which may be itself: the zone list, the session with
 * its upstream, and its own subscribers. The state loop owns it.
 */
final class Feed {
  /** The small facts. They are saved whole at each checkpoint. */
  @JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
  static final class State {
    SignedHeartbeat beat = SignedHeartbeat.NONE;

    /** The heartbeat was made no earlier than this, whatever other islands' wall clocks say. */
    Moment beatAt = new Moment(0, 0);

    /** The same as a mission time, of the heartbeat that is being taken. */
    long datedAt;

    /** Counts the heartbeats taken here. */
    long version;

    /** The source of numbers for seals, folders and generations. */
    long counter;

    long lastZoneId;

    /** The origin's keys as last seen. A kept copy's seal is by one of them. */
    List<String> keys = List.of();

    /** Our own zones that may differ from their listings. */
    SortedSet<Long> unlisted = new TreeSet<>();

    /** What is held whole: our own patterns and our subscribers'. */
    List<ZonePattern> wanted = List.of();

    /** The patterns of the subscribers from before a restore, until the feed is heard again. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    List<ZonePattern> inherited = List.of();

    @Nullable String upstream;
    long session;
    boolean open;
    boolean widened;

    /** Whether a heartbeat has come in this session. */
    boolean beating;

    /** Whether to go round the plan's upstream, which could not serve us, to the origin itself. */
    boolean direct;

    /** Sessions that only keep our history, until the origin keeps it by way of another. */
    SortedMap<String, Long> formerSessions = new TreeMap<>();

    /** The question that this session has asked, until it is answered. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    Handover.@Nullable Question question;

    long openedAt;
    long heardAt;
    long reportedAt;

    @JsonProperty("lettersReceived")
    long[] messagesReceived = new long[2];

    @JsonProperty("lettersComplete")
    long[] messagesComplete = new long[2];

    @JsonProperty("lettersApplied")
    long[] messagesApplied = new long[2];

    long parkedBytes;

    SortedSet<Long> unreported = new TreeSet<>();
    SortedSet<Long> copiesAsked = new TreeSet<>();
    SortedSet<Long> refills = new TreeSet<>();
    SortedSet<Long> forked = new TreeSet<>();
    long offeredEpoch = SignedHeartbeat.NO_EPOCH;
    long adoptedEpoch = SignedHeartbeat.NO_EPOCH;

    /**
     * The long zone list that is being taken. Until it is, the feed neither applies nor sends
     * anything.
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    @Nullable Intake intake;

    /** The listed zones that the offered epoch does not have. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    List<Long> unoffered = List.of();

    /** The epochs that {@link Feed#carriedHeads} is about. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    Carryover.@Nullable Epochs carriedBetween;

    /** Why the last session was given up, until a message applies again. */
    @Nullable String rejection;

    /** By zone, how often its next transaction has failed when the origin itself sent it. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    SortedMap<Long, Integer> failed = new TreeMap<>();

    /** The stopped zones whose transactions have been asked for again in this session. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    NavigableSet<Long> retrying = new TreeSet<>();

    /** When a transaction last failed. */
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    long failedAt;

    /** Why a transaction last failed. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    @Nullable String failure;

    /**
     * Partial replicas whose history is not the origin's, and whole ones that have forked and then
     * left the list. Either kind outlives its listing if the origin forgot the zone.
     */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    SortedSet<Name> forkedPartials = new TreeSet<>();

    /** By apex; see {@link Remnants}. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    SortedMap<String, Remnants.Heir> remnants = new TreeMap<>();

    /** Whether many of them wait to be removed. */
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    boolean remnantsDue;

    /** How far the origin's clock was ahead at its last heartbeat, at least. */
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    long aheadMs;

    /** See {@link Trail}. */
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    int trail;

    /** Of our own feed; see {@link Stamper}. */
    Stamper.State stamper = Stamper.State.FIRST;

    /** While a list is taken: the first zone number that its origin has forgotten giving out. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    @Nullable Long forgottenFrom;

    /** While a list is taken: whether it leaves open that changes with no stamp are known to it. */
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    boolean startInDoubt;

    /**
     * The zones that are set aside until {@link Doubts} has an answer, with their last listings.
     */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    SortedMap<Name, Listing> doubted = new TreeMap<>();

    @JsonInclude(JsonInclude.Include.NON_NULL)
    ForgottenZones.@Nullable Question doubtsAsked;

    Unproven unproven = new Unproven();

    /** The forked zones that the origin has hidden or removed. They are kept, and not shown. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    SortedSet<Name> withdrawn = new TreeSet<>();

    @JsonInclude(JsonInclude.Include.NON_NULL)
    ForgottenZones.@Nullable Question forgottenAsked;

    /**
     * Of our own feed: the islands that hold transactions which we have forgotten in this epoch.
     */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    SortedSet<String> outrunBy = new TreeSet<>();

    /**
     * Whether the origin has been heard since a restore, but some of its zones are still withheld.
     */
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    boolean recovering;

    /** When this island was restored, or 0; and whether no heartbeat from since then has come. */
    long restoredAt;

    boolean unconfirmed;
  }

  static final int FAILURES_BEFORE_STOP = 3;

  final String origin;
  final boolean own;
  final State state;
  final Catalog catalog;
  final DeedList deeds;
  final Timeline timeline;
  final Lineages lineages;
  final StoredMap<Holding> holdings;

  /** See {@link Carryover}. */
  final StoredMap<Carryover.Heads> carriedHeads;

  final Lessons lessons;
  final Seals seals;
  final Copies copies;
  final SortedMap<String, FeedSubscriber> subscribers = new TreeMap<>();

  /** Zones to settle before the log entry ends. */
  final SortedSet<Long> touched = new TreeSet<>();

  /** Counts the transactions and copies that this node has taken, for alarms. Not replicated. */
  long progress;

  /** Stands for this object in a cache, without keeping it alive. */
  final Object identity = new Object();

  private final Context context;
  private Choice wanted;

  Feed(Context context, Lineages lineages, String origin, State state) {
    this.lineages = lineages;
    this.context = context;
    this.origin = origin;
    this.state = state;
    own = origin.equals(context.island());
    Store store = context.store();
    catalog = new Catalog(store, origin);
    deeds = new DeedList(store, origin);
    timeline = new Timeline(store, origin);
    holdings = new StoredMap<>(store, FeedTable.HOLDINGS.key(origin), Holding.class);
    carriedHeads =
        new StoredMap<>(store, FeedTable.CARRIED_HEADS.key(origin), Carryover.Heads.class);
    lessons = new Lessons(context.store(), origin);
    seals = new Seals(store, origin);
    copies = new Copies(context.replica(), origin, seals);
    wanted = new Choice(state.wanted);
    byte[] prefix = FeedTable.SUBSCRIBERS.key(origin).toBytes();
    store.scanPrefix(
        prefix,
        (key, value) -> {
          String island = new ByteReader(Arrays.copyOfRange(key, prefix.length, key.length)).text();
          subscribers.put(
              island,
              new FeedSubscriber(
                  store, origin, island, Cbor.decode(value, FeedSubscriber.State.class)));
          return true;
        });
  }

  long nextNumber() {
    return ++state.counter;
  }

  /** Takes the deeds of the heartbeat that is about to be taken, and says whether they differ. */
  boolean list(@Nullable ListedDeeds listed) {
    return deeds.take(
        listed,
        state.version + 1,
        () ->
            subscribers.values().stream()
                .mapToLong(each -> each.state.listSent)
                .min()
                .orElse(Long.MAX_VALUE));
  }

  long epoch() {
    return state.beat.epoch();
  }

  boolean listed() {
    return epoch() != SignedHeartbeat.NO_EPOCH;
  }

  /** That of the last version which this island made or showed at the apex, in the list's epoch. */
  Lineage lineage(Name apex) {
    return lineages.get(origin, apex, epoch());
  }

  /** The last change to one of our own zones, which may be its addition. */
  Stamp lastChange(Listing listing) {
    return lineage(listing.apex()).changed().max(timeline.additionOf(listing.id()));
  }

  /** While a list is taken: whether its origin has gone back to before it gave out this number. */
  boolean hasForgotten(long id) {
    return state.forgottenFrom != null && id >= state.forgottenFrom;
  }

  boolean holdsBack(Zone zone) {
    return own && SerialGuard.isHeldBack(origin, zone);
  }

  boolean wants(Name apex) {
    return wanted.matches(apex);
  }

  void want(Choice choice) {
    wanted = choice;
    state.wanted = choice.patterns();
  }

  /** The zone, if it is listed and held whole on the listed history. */
  @Nullable Zone held(long id) {
    Listing listing = catalog.get(id);
    Zone zone =
        listing == null || (own ? listing.hasMoved() : holdings.get(id) == null)
            ? null
            : context.zone(listing.apex());
    return zone != null && zone.whole() && zone.info().origin().equals(origin) ? zone : null;
  }

  /** Whether the zone takes transactions only in {@link Retries}. */
  boolean isStopped(long id) {
    return state.failed.getOrDefault(id, 0) >= FAILURES_BEFORE_STOP
        && !state.refills.contains(id)
        && !state.forked.contains(id);
  }

  List<Long> stopped() {
    return state.failed.keySet().stream().filter(this::isStopped).toList();
  }

  boolean isChangingEpoch() {
    return state.intake != null
        && state.intake.beat != null
        && state.intake.beat.epoch() != epoch();
  }

  /** Whether a whole replica that has forked and left the list is kept until an adoption. */
  boolean isSetAside(Name apex) {
    Zone zone = state.forkedPartials.contains(apex) ? context.zone(apex) : null;
    return zone != null && zone.whole();
  }

  /** Whether a forked replica of either kind is kept that the list does not have. */
  boolean keepsUnlisted(Name apex) {
    Zone zone = state.forkedPartials.contains(apex) ? context.zone(apex) : null;
    return zone != null && zone.soa() != null && catalog.get(apex) == null;
  }

  /** The replicas that have something to show, and are withheld until they have caught up. */
  Stream<Zone> behind() {
    return Stream.concat(
            catalog.ids().stream().map(id -> catalog.require(id).apex()),
            state.forkedPartials.stream())
        .filter(apex -> !state.withdrawn.contains(apex))
        .map(context::zone)
        .filter(Objects::nonNull)
        .filter(
            zone ->
                zone.info().origin().equals(origin) && zone.info().behind() && zone.soa() != null);
  }

  /** Whether zones may be withheld because this island was restored. */
  boolean awaitsRecovery() {
    return state.unconfirmed || (state.recovering && behind().findAny().isPresent());
  }

  boolean isForked() {
    return forks().findAny().isPresent();
  }

  /** The replicas that wait for an adoption. A doubted one only waits for its origin. */
  Stream<Name> forks() {
    return Stream.concat(
        state.forked.stream().map(id -> catalog.require(id).apex()),
        state.forkedPartials.stream().filter(apex -> !state.doubted.containsKey(apex)));
  }

  /**
   * Whether we want a listed zone whole but may not take it, as it is not this origin's here or has
   * forked.
   */
  boolean declines(Listing listing) {
    return listing.shape().whole() && wants(listing.apex()) && !takes(listing.apex());
  }

  /** Whether the zone is one that this origin may speak for, and that we want whole. */
  boolean takes(Name apex) {
    Zone zone = context.zone(apex);
    return wants(apex)
        && zone != null
        && zone.info().origin().equals(origin)
        && !state.forkedPartials.contains(apex);
  }

  /** The subscribers that are on our epoch: only their zone numbers mean what ours do. */
  List<FeedSubscriber> served() {
    return subscribers.values().stream()
        .filter(subscriber -> listed() && subscriber.state.epoch == epoch())
        .toList();
  }

  /** Gives up the session with the upstream. The leader opens another from what is then held. */
  void endSession() {
    state.open = false;
    state.retrying.clear();
    if (state.parkedBytes > 0) {
      context.store().deletePrefix(FeedTable.PARKED.key(origin).toBytes());
    }
    state.parkedBytes = 0;
    state.trail = Trail.NOT_BEGUN;
    state.messagesReceived = new long[2];
    state.messagesComplete = new long[2];
    state.messagesApplied = new long[2];
    copies.dropAllStaged();
    lessons.drop();
  }

  /**
   * Gives up a session whose upstream cannot be followed. A forwarder is gone round for a while.
   */
  void abandonSession() {
    state.direct |= !origin.equals(state.upstream);
    endSession();
  }

  void dropSubscriber(String island) {
    FeedSubscriber subscriber = subscribers.remove(island);
    if (subscriber != null) {
      touched.addAll(subscriber.cursors.keys());
      subscriber.cursors.clear();
      subscriber.cursors.flush();
      context.store().delete(FeedTable.SUBSCRIBERS.key(origin).text(island).toBytes());
    }
  }

  void flush() {
    context.store().put(FeedTable.FEEDS.key(origin).toBytes(), Cbor.encode(state));
    catalog.flush();
    timeline.flush();
    holdings.flush();
    carriedHeads.flush();
    seals.flush();
    copies.flush();
    subscribers.values().forEach(subscriber -> subscriber.flush(context.store(), origin));
  }
}
