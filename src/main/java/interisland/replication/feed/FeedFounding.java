package interisland.replication.feed;

import static java.util.Objects.requireNonNull;

import interisland.dns.ZonePattern;
import interisland.federation.Deeds;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.trust.Keyring;
import interisland.replication.feed.model.Copies;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.model.FeedSubscriber;
import interisland.replication.feed.model.FeedTopology;
import interisland.replication.feed.model.Holding;
import interisland.replication.feed.registry.Heartbeats;
import interisland.replication.feed.registry.LastApplied;
import interisland.replication.feed.registry.Registry;
import interisland.replication.feed.registry.Serving;
import interisland.replication.feed.subscribe.FeedReceiver;
import interisland.replication.feed.wire.Catalog;
import interisland.replication.feed.wire.Choice;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.FeedMessage;
import interisland.replication.feed.wire.ListedDeeds;
import interisland.replication.feed.wire.Listing;
import interisland.replication.feed.wire.Seal;
import interisland.replication.feed.wire.SessionStream;
import interisland.replication.feed.wire.SignedHeartbeat;
import interisland.replication.feed.wire.Stamp;
import interisland.zone.Behind;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;
import interisland.zone.delta.CopyCodec;
import interisland.zone.journal.Ledger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The state that feeds start from, written offline before an island's log runs. */
final class FeedFounding {
  private static final int ISLANDS_GREETED = 8;

  private final Context context;
  private final Registry registry;
  private final Serving serving;
  private final Heartbeats heartbeats;
  private final FeedReceiver receiver;

  FeedFounding(
      Context context,
      Registry registry,
      Serving serving,
      Heartbeats heartbeats,
      FeedReceiver receiver) {
    this.receiver = receiver;
    this.context = context;
    this.registry = registry;
    this.serving = serving;
    this.heartbeats = heartbeats;
  }

  /**
   * Queues a notice of an ended session, which never existed, for the nearest islands that would
   * take our feed from us. An island that knew an earlier life of ours then says so at once, and
   * not after its next long silence.
   */
  void greet() {
    String self = context.island();
    FeedTopology topology = registry.topology();
    topology.federation.parties().stream()
        .map(Party::name)
        .filter(party -> topology.isIsland(party) && !party.equals(self))
        .filter(island -> topology.upstream(self, island).equals(self))
        .sorted(Comparator.comparingLong(topology::lightMs))
        .limit(ISLANDS_GREETED)
        .forEach(island -> registry.settings.orphans.add(new Registry.Orphan(island, self, 0)));
  }

  /**
   * Sets up a lab's replicas and sessions. Every island works out the same sessions from the same
   * facts, so no message is needed.
   */
  void seed(
      Map<String, List<ZonePattern>> patterns,
      List<SeedZone> zones,
      Function<String, Federation> directories,
      Function<String, Keyring> keyrings) {
    FeedTopology topology = registry.topology();
    Map<String, SortedMap<String, List<ZonePattern>>> subscribers = subscribers(patterns);
    subscribers.keySet().forEach(registry::follow);
    Map<String, List<SeedZone>> byOrigin =
        zones.stream().collect(Collectors.groupingBy(SeedZone::origin));
    for (Feed feed : registry.takeAll()) {
      SortedMap<String, List<ZonePattern>> behind =
          subscribers.getOrDefault(feed.origin, new TreeMap<>());
      if (!feed.own) {
        List<ZonePattern> wanted = new ArrayList<>(feed.wanted.patterns());
        behind.values().forEach(wanted::addAll);
        feed.wanted.choose(new Choice(wanted));
        Keyring keyring = topology.isHubFor(feed.origin) ? keyrings.apply(feed.origin) : null;
        fill(
            feed,
            byOrigin.getOrDefault(feed.origin, List.of()),
            directories.apply(feed.origin).deeds(),
            keyring);
        feed.beginSession(topology.upstream(feed.origin));
        if (keyring != null) {
          feed.reports.setKeepsSpareCopies(true);
          feed.holdings.keys().forEach(id -> seedCopy(feed, id, keyring));
        }
        context.transport().foundedWith(topology.upstream(feed.origin));
      }
      behind.forEach(
          (island, chosen) -> serving.open(feed, island, 1, opening(feed, new Choice(chosen))));
    }
  }

  /**
   * By origin, the islands whose upstream we are, with all that they and those behind them want.
   */
  private Map<String, SortedMap<String, List<ZonePattern>>> subscribers(
      Map<String, List<ZonePattern>> patterns) {
    FeedTopology topology = registry.topology();

    Map<String, Map<String, List<ZonePattern>>> wanted = new TreeMap<>();
    patterns.forEach(
        (island, chosen) ->
            topology
                .byOrigin(chosen)
                .forEach(
                    (origin, relevant) ->
                        wanted
                            .computeIfAbsent(origin, _ -> new TreeMap<>())
                            .put(island, relevant)));

    // One origin at a time, since each has its own tree and few trees are kept.
    Map<String, SortedMap<String, List<ZonePattern>>> result = new TreeMap<>();
    wanted.forEach(
        (origin, islands) ->
            islands.forEach(
                (island, relevant) -> {
                  for (String at = island; topology.isIsland(at) && !at.equals(origin); ) {
                    String next = topology.upstream(origin, at);
                    if (next.equals(context.island())) {
                      result
                          .computeIfAbsent(origin, key -> new TreeMap<>())
                          .computeIfAbsent(at, key -> new ArrayList<>())
                          .addAll(relevant);
                    }
                    at = next;
                  }
                }));
    return result;
  }

  /** Lists the zones as their origin's first heartbeat does, and creates those that are wanted. */
  private void fill(Feed feed, List<SeedZone> zones, Deeds atOrigin, @Nullable Keyring keyring) {
    long epoch = context.replica().epoch();
    List<SeedZone> sorted = zones.stream().sorted(Comparator.comparing(SeedZone::apex)).toList();
    List<Listing> listings = new ArrayList<>();
    for (SeedZone zone : sorted) {
      Listing.Shape shape = new Listing.Shape(zone.apex(), epoch, zone.staleAfterMs(), true);
      listings.add(new Listing(listings.size() + 1L, shape, 0, ZoneInfo.WITH_ORIGIN));
    }
    Catalog.Change change = new Catalog.Change(listings, List.of());
    long now = context.replica().time();
    ListedDeeds deeds =
        ListedDeeds.of(
            atOrigin,
            feed.origin,
            apex ->
                zones.stream()
                    .filter(zone -> zone.apex().equals(apex))
                    .findAny()
                    .map(zone -> zone.built().get())
                    .orElse(null));
    feed.heartbeat.dateIncoming(now);
    var _ = feed.list(deeds);
    byte[] root = ListedDeeds.root(feed.catalog.rootAfter(change), deeds);
    byte[] statement = new SignedHeartbeat(epoch, 1, now, root, new byte[0]).statement(feed.origin);
    byte[] signature = keyring == null ? new byte[0] : Context.sign(keyring, statement);
    heartbeats.take(feed, new SignedHeartbeat(epoch, 1, now, root, signature), change);
    context.editor().setConfirmedAt(feed.origin, now);
    for (int i = 0; i < sorted.size(); i++) {
      SeedZone zone = sorted.get(i);
      if (feed.takes(zone.apex())) {
        context
            .ledger()
            .create(
                zone.built().get(),
                new ZoneInfo(feed.origin, zone.staleAfterMs(), ZoneInfo.WITH_ORIGIN),
                epoch);
        feed.holdings.put(listings.get(i).id(), new Holding(0, List.of(), 0));
      }
    }
  }

  /** Gives a hub the spare copy that it would have kept, had the zone come over the link. */
  private void seedCopy(Feed feed, long id, Keyring origin) {
    Zone zone = requireNonNull(feed.held(id));
    Iterator<byte[]> parts = CopyCodec.encode(zone);
    var part = new FeedMessage.Part(id, 0, parts.next());
    byte[] hash = Copies.hashWith(new byte[0], part.bytes());
    while (parts.hasNext()) {
      receiver.apply(feed, SessionStream.BULK, part);
      part = new FeedMessage.Part(id, part.index() + 1, parts.next());
      hash = Copies.hashWith(hash, part.bytes());
    }
    Head head = Ledger.Copy.briefHead(zone.apex(), zone.head());
    long now = context.replica().time();
    byte[] leaf = Seal.copyLeaf(id, head, Stamp.START, now, hash);
    Seal seal = Seal.sign(feed.origin, origin, feed.epoch(), Stamp.START, List.of(leaf));
    var end = new FeedMessage.CopyEnd(part, head, Stamp.START, now, false);
    var sealed = new FeedMessage.Sealed<>(seal, new TreeMap<>(Map.of(0, end)));
    receiver.apply(feed, SessionStream.BULK, new FeedMessage.CopyEnds(List.of(sealed)));
  }

  private static Control.Open opening(Feed feed, Choice choice) {
    List<Control.Position> positions = new ArrayList<>();
    for (Listing listing : feed.catalog.all()) {
      Zone zone = feed.held(listing.id());
      if (zone != null && choice.matches(listing.apex())) {
        positions.add(
            new Control.Position(
                listing.id(),
                zone.head().sequence(),
                Control.Position.check(listing.id(), zone.head()),
                Control.Mode.FOLLOW));
      }
    }
    SignedHeartbeat beat = feed.heartbeat.signed();
    return new Control.Open(
        choice.patterns(), beat.epoch(), beat.number(), beat.root(), positions, false);
  }

  /** Ends every session, and withholds every whole replica until it is known to be current. */
  void restored() {
    long now = context.replica().time();
    registry.settings.restoredAt = now;
    registry.settings.firstLife = false;

    registry.takeOwn().ownList.restored();
    registry.settings.serialsHeard = new TreeSet<>();
    registry.settings.published.clear(); // a pattern may have been hidden again since the backup
    registry.settings.hidesHeard.clear();
    registry.settings.witnessesAsked.clear();
    registry.tenures.state.papersAskedAt.clear();
    new LastApplied(context, registry).waiveAll(_ -> true);
    for (Feed feed : registry.takeAll()) {
      if (!feed.own) {
        // Our own hosts use the zones that we held for others, and may be cut off from their
        // origin.
        feed.wanted.inherit(
            feed.subscribers.values().stream().flatMap(each -> each.state.patterns.stream()));
      }
      for (FeedSubscriber subscriber : List.copyOf(feed.subscribers.values())) {
        registry.settings.orphans.add(
            new Registry.Orphan(subscriber.island, feed.origin, subscriber.state.session));
        feed.dropSubscriber(subscriber.island);
      }
      if (!feed.own) {
        feed.endSession();
        // Sessions after the backup had numbers that it does not know.
        feed.session.skipPast(now);
        feed.recovery.begin(now);
      }
    }
    for (Zone zone : context.editor().snapshot().all()) {
      Feed feed = registry.peek(zone.info().origin());
      if (zone.whole() && feed != null && !feed.own) {
        context.editor().withhold(zone.apex(), Behind.FEED, true);
      }
    }
  }
}
