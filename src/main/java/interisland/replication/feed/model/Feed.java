package interisland.replication.feed.model;

import interisland.base.codec.ByteReader;
import interisland.base.codec.Cbor;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.federation.Federation;
import interisland.origin.serial.SerialGuard;
import interisland.replication.feed.state.Comparisons;
import interisland.replication.feed.state.Counter;
import interisland.replication.feed.state.DueReports;
import interisland.replication.feed.state.EpochOffer;
import interisland.replication.feed.state.Failures;
import interisland.replication.feed.state.FeedRow;
import interisland.replication.feed.state.Followers;
import interisland.replication.feed.state.Forks;
import interisland.replication.feed.state.FormerSessions;
import interisland.replication.feed.state.Gaps;
import interisland.replication.feed.state.Givers;
import interisland.replication.feed.state.IncomingList;
import interisland.replication.feed.state.Inquiries;
import interisland.replication.feed.state.Lanes;
import interisland.replication.feed.state.LastHeartbeat;
import interisland.replication.feed.state.OriginKeys;
import interisland.replication.feed.state.OwnList;
import interisland.replication.feed.state.Recovery;
import interisland.replication.feed.state.Refills;
import interisland.replication.feed.state.RemnantList;
import interisland.replication.feed.state.ReplacedNames;
import interisland.replication.feed.state.SeamList;
import interisland.replication.feed.state.Tails;
import interisland.replication.feed.state.Told;
import interisland.replication.feed.state.UpstreamSession;
import interisland.replication.feed.state.Wants;
import interisland.replication.feed.wire.Catalog;
import interisland.replication.feed.wire.CaveatChanges;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Cursor;
import interisland.replication.feed.wire.FeedTable;
import interisland.replication.feed.wire.Lineage;
import interisland.replication.feed.wire.ListedDeeds;
import interisland.replication.feed.wire.Listing;
import interisland.replication.feed.wire.SignedHeartbeat;
import interisland.replication.feed.wire.Stamp;
import interisland.replication.feed.wire.StoredMap;
import interisland.replication.feed.wire.Timeline;
import interisland.replication.feed.wire.ZoneRows;
import interisland.zone.Caveat;
import interisland.zone.Zone;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that an island keeps about one origin, which may be itself: the zone list, the session with
 * its upstream, and its own subscribers. The state loop owns it.
 */
public final class Feed {

  public final String origin;
  public final boolean own;

  // The owners of the row's facts.
  public final LastHeartbeat heartbeat;
  public final IncomingList incoming;
  public final OwnList ownList;
  public final RemnantList remnants;
  public final SeamList seams;
  public final Wants wanted;
  public final UpstreamSession session;
  public final Lanes lanes;
  public final DueReports reports;
  public final FormerSessions formerSessions;
  public final Forks forks;
  public final Inquiries inquiries;
  public final Tails tails;
  public final Followers followers;
  public final Told told;
  public final Givers givers;
  public final Comparisons comparisons;
  public final ReplacedNames replacedNames;
  public final Refills refills;
  public final Failures failures;
  public final Gaps gaps;
  public final EpochOffer offer;
  public final Recovery recovery;
  public final OriginKeys keys;

  // What has rows of its own.
  public final Catalog catalog;
  public final DeedList deeds;
  public final CaveatList caveats;
  public final Timeline timeline;
  public final Lineages lineages;
  public final StoredMap<Holding> holdings;

  /** See {@link Carryover}. */
  final StoredMap<Carryover.Heads> carriedHeads;

  public final Lessons lessons;
  public final Seals seals;
  public final Copies copies;
  public final SortedMap<String, FeedSubscriber> subscribers = new TreeMap<>();

  /** False only if every subscriber has a session. It spares each log entry a look at them all. */
  public boolean mayHaveStandIns = true;

  /** Zones to settle before the log entry ends. */
  public final SortedSet<Long> touched = new TreeSet<>();

  /** Counts the transactions and copies that this node has taken, for alarms. Not replicated. */
  public long progress;

  /** The zones whose followers may lack a first copy, for the leader. Not replicated. */
  public final SortedSet<Long> firstCopiesDue = new TreeSet<>();

  /** The directory that {@link #givers} is known to agree with. Not replicated. */
  public @Nullable Federation giversFoundIn;

  /** Stands for this feed in a cache, without keeping the feed alive. */
  final Object identity = new Object();

  private final Context context;
  private final FeedRow row;
  private final ZoneRows zoneRows;
  private final Counter counter;

  /**
   * @param stir hears of each zone whose {@link ZoneRows} change
   */
  public Feed(Context context, Lineages lineages, String origin, FeedRow row, Consumer<Name> stir) {
    this.lineages = lineages;
    this.context = context;
    this.origin = origin;
    this.row = row;
    zoneRows = new ZoneRows(context.store(), FeedTable.FEED_ZONES.key(origin), stir);
    told = new Told(row, zoneRows);
    counter = new Counter(row);
    heartbeat = new LastHeartbeat(row);
    incoming = new IncomingList(row);
    ownList = new OwnList(row);
    remnants = new RemnantList(row);
    seams = new SeamList(row);
    wanted = new Wants(row);
    session = new UpstreamSession(row);
    lanes = new Lanes(row);
    reports = new DueReports(row);
    formerSessions = new FormerSessions(row);
    forks = new Forks(row, zoneRows);
    inquiries = new Inquiries(row);
    tails = new Tails(row, zoneRows);
    followers = new Followers(row, zoneRows);
    givers = new Givers(row);
    comparisons = new Comparisons(row);
    replacedNames = new ReplacedNames(row);
    refills = new Refills(row);
    failures = new Failures(row);
    gaps = new Gaps(row);
    offer = new EpochOffer(row);
    recovery = new Recovery(row);
    keys = new OriginKeys(row);
    own = origin.equals(context.island());
    Store store = context.store();
    catalog = new Catalog(store, origin);
    deeds = new DeedList(store, origin);
    caveats = new CaveatList(store, origin);
    timeline = new Timeline(store, origin);
    holdings = new StoredMap<>(store, FeedTable.HOLDINGS.key(origin), Holding.class);
    carriedHeads =
        new StoredMap<>(store, FeedTable.CARRIED_HEADS.key(origin), Carryover.Heads.class);
    lessons = new Lessons(context.store(), origin);
    seals = new Seals(store, origin);
    copies = new Copies(context.replica(), origin, seals);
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

  public long nextNumber() {
    return counter.next();
  }

  /** Takes the deeds of the heartbeat that is about to be taken, and says whether they differ. */
  public boolean list(@Nullable ListedDeeds listed) {
    return deeds.take(listed, heartbeat.nextVersion(), this::listSentToAll);
  }

  /**
   * Takes changes to the caveats, which subscribers get with the next heartbeat.
   *
   * @param withHeartbeat whether that one is about to be taken
   */
  public void list(CaveatChanges changes, boolean withHeartbeat) {
    if (changes.isEmpty()) {
      return;
    }
    long next = heartbeat.nextVersion();
    caveats.forgetEnded(listSentToAll());
    caveats.take(
        changes,
        withHeartbeat ? next : heartbeat.version(),
        next,
        own ? null : RemnantList.Heir.UNKNOWN);
    if (!own) {
      changes.begun().forEach(name -> context.editor().setCaveat(new Caveat(name, origin), true));
    }
  }

  private long listSentToAll() {
    return subscribers.values().stream()
        .mapToLong(each -> each.state.listSent)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  public long epoch() {
    return heartbeat.signed().epoch();
  }

  public boolean listed() {
    return epoch() != SignedHeartbeat.NO_EPOCH;
  }

  /**
   * The lineage of the last version which this island made or showed at the apex, in the list's
   * epoch.
   */
  public Lineage lineage(Name apex) {
    return lineages.get(origin, apex, epoch());
  }

  /** The last change to one of our own zones, which may be its addition. */
  public Stamp lastChange(Listing listing) {
    return lineage(listing.apex()).changed().max(timeline.additionOf(listing.id()));
  }

  /** Whether any subscriber takes this zone from us. */
  public boolean hasCursorIn(long id) {
    return served().stream().anyMatch(subscriber -> subscriber.cursors.get(id) != null);
  }

  public boolean holdsBack(Zone zone) {
    return own && (zone.info().unsound() || SerialGuard.isHeldBack(origin, zone));
  }

  public boolean wants(Name apex) {
    return wanted.matches(apex);
  }

  /** The zone, if it is listed and held whole on the listed history. */
  public @Nullable Zone held(long id) {
    Listing listing = catalog.get(id);
    Zone zone =
        listing == null || (own ? listing.hasMoved() : holdings.get(id) == null)
            ? null
            : context.zone(listing.apex());
    return zone != null && zone.whole() && zone.info().origin().equals(origin) ? zone : null;
  }

  /**
   * Whether the zone takes transactions only in {@link
   * interisland.replication.feed.subscribe.Retries}.
   */
  public boolean isStopped(long id) {
    return failures.hasReachedLimit(id) && !refills.isOrdered(id) && !forks.hasNumber(id);
  }

  public List<Long> stopped() {
    return failures.zones().stream().filter(this::isStopped).toList();
  }

  public boolean isChangingEpoch() {
    return incoming.leavesEpoch(epoch());
  }

  /** Whether a whole replica that has forked and left the list is kept until an adoption. */
  public boolean isSetAside(Name apex) {
    Zone zone = forks.hasApex(apex) ? context.zone(apex) : null;
    return zone != null && zone.whole();
  }

  /** Whether a forked replica of either kind is kept that the list does not have. */
  public boolean keepsUnlisted(Name apex) {
    Zone zone = forks.hasApex(apex) ? context.zone(apex) : null;
    return zone != null && zone.soa() != null && catalog.get(apex) == null;
  }

  /** The replicas that have something to show, and are withheld until they have caught up. */
  public Stream<Zone> behind() {
    return Stream.concat(
            catalog.ids().stream().map(id -> catalog.require(id).apex()), forks.apexes().stream())
        .filter(apex -> !forks.isWithdrawn(apex))
        .map(context::zone)
        .filter(Objects::nonNull)
        .filter(
            zone ->
                zone.info().origin().equals(origin) && zone.info().behind() && zone.soa() != null);
  }

  /** Whether zones may be withheld because this island was restored. */
  public boolean awaitsRecovery() {
    return recovery.isUnconfirmed() || (recovery.isCatchingUp() && behind().findAny().isPresent());
  }

  public boolean isForked() {
    return forkedZones().findAny().isPresent();
  }

  /** The replicas that wait for an adoption. A doubted one only waits for its origin. */
  public Stream<Name> forkedZones() {
    return Stream.concat(
        forks.numbers().stream().map(id -> catalog.require(id).apex()),
        forks.apexes().stream()
            .filter(apex -> !forks.doubted().contains(apex) && !forks.draining().contains(apex)));
  }

  /**
   * Whether the upstream may send a listed zone whole, but {@link #takes} refuses it as unwanted,
   * as another origin's or as forked, or its copy is put off or refused.
   */
  public boolean declines(Listing listing) {
    return listing.shape().whole()
        && (wants(listing.apex()) || wanted.areTooManyToTell())
        && (!takes(listing.apex())
            || comparisons.isPutOff(listing.id())
            || gaps.isRefused(listing.id()));
  }

  /** Whether the zone is one that this origin may speak for, and that we want whole. */
  public boolean takes(Name apex) {
    Zone zone = context.zone(apex);
    return wants(apex)
        && zone != null
        && zone.info().origin().equals(origin)
        && !forks.hasApex(apex)
        && !forks.isParked(apex);
  }

  /** The subscribers that are on our epoch: only their zone numbers mean what ours do. */
  public List<FeedSubscriber> served() {
    long epoch = epoch();
    return listed()
        ? subscribers.values().stream().filter(each -> each.state.epoch == epoch).toList()
        : List.of();
  }

  /**
   * The islands that hold a zone whole from us or are its followers, each with the sequence after
   * which it may lack transactions. A hub may have given it to other islands behind it, for which
   * one {@link Unreported} stands.
   */
  public SortedMap<String, Long> holders(Name apex, Function<FeedSubscriber, Set<String>> behind) {
    SortedMap<String, Long> holders = new TreeMap<>();
    followers.of(apex).forEach(island -> holders.put(island, followers.first(apex)));
    Listing listing = catalog.get(apex);
    for (FeedSubscriber subscriber : subscribers.values()) {
      Cursor cursor =
          listing == null || subscriber.state.epoch != epoch()
              ? null
              : subscriber.cursors.get(listing.id());
      if (cursor != null) {
        Map<String, Long> places = new TreeMap<>(cursor.holders(subscriber.island));
        if (!places.isEmpty() && !places.keySet().containsAll(behind.apply(subscriber))) {
          var rest =
              new Unreported(
                  subscriber.island, origin, epoch(), heartbeat.signed().number(), List.of());
          long least = Collections.min(places.values());
          places.put(rest.key(), least);
          // The plan no longer shows that these may ask.
          subscriber.state.formerlyBehind.forEach(island -> places.putIfAbsent(island, least));
        }
        places.forEach((island, sequence) -> holders.merge(island, sequence, Math::min));
      }
    }
    return holders;
  }

  /**
   * Takes an island off a zone's followers. The first copy is kept no longer than the last of them.
   */
  public void dropFollower(Name apex, String island) {
    Listing listing = followers.remove(apex, island) ? catalog.get(apex) : null;
    if (listing != null) {
      copies.endFirst(listing.id());
    }
  }

  /** Starts a new session on our side. */
  public void beginSession(String upstream) {
    session.begin(upstream, context.replica().time());
    formerSessions.sessionBegun(upstream);
    reports.sessionBegun();
    // The upstream keeps history for islands that were behind us, until it hears that they left.
    if (!subscribers.isEmpty() || session.number() > 1) {
      reports.addAll(holdings.keys());
    }
  }

  /** Gives up the session with the upstream. The leader opens another from what is then held. */
  public void endSession() {
    session.end();
    failures.endAllRetries();
    if (lanes.parkedBytes() > 0) {
      context.store().deletePrefix(FeedTable.PARKED.key(origin).toBytes());
    }
    lanes.reset();
    copies.dropAllStaged();
    lessons.drop();
  }

  /**
   * Gives up a session whose upstream cannot be followed. A forwarder is gone round for a while.
   */
  public void abandonSession() {
    if (!session.isWith(origin)) {
      session.beginDetour();
    }
    endSession();
  }

  public void dropSubscriber(String island) {
    FeedSubscriber subscriber = subscribers.remove(island);
    if (subscriber != null) {
      touched.addAll(subscriber.cursors.keys());
      subscriber.cursors.clear();
      subscriber.cursors.flush();
      context.store().delete(FeedTable.SUBSCRIBERS.key(origin).text(island).toBytes());
    }
  }

  public void flush() {
    context.store().put(FeedTable.FEEDS.key(origin).toBytes(), Cbor.encode(row));
    zoneRows.flush();
    catalog.flush();
    timeline.flush();
    holdings.flush();
    carriedHeads.flush();
    seals.flush();
    copies.flush();
    subscribers.values().forEach(subscriber -> subscriber.flush(context.store(), origin));
  }
}
