package interisland.replication.feed;

import static java.util.Objects.requireNonNull;

import interisland.base.health.AlarmKind;
import interisland.base.health.Alarms;
import interisland.base.health.Refusal;
import interisland.base.health.Stalls;
import interisland.dns.Name;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.model.FeedSubscriber;
import interisland.replication.feed.model.FeedTopology;
import interisland.replication.feed.model.Unreported;
import interisland.replication.feed.move.MoveAlarms;
import interisland.replication.feed.registry.Registry;
import interisland.replication.feed.registry.Serving;
import interisland.replication.feed.registry.UnopenedZones;
import interisland.replication.feed.state.Forks;
import interisland.replication.feed.state.Gaps;
import interisland.replication.feed.wire.Catalog;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Cursor;
import interisland.replication.feed.wire.Listing;
import interisland.zone.Zone;
import interisland.zone.Zones;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads the feeds for an operator: status, traces and alarms. The state loop owns it. */
final class Inspector {
  static final long BACKLOG_ALARM_BYTES = 1L << 30;
  static final long SILENCE_ALARM_MS = 30L * 24 * 3600 * 1000;

  /** Past this many lagging zones, a subscriber's backlog is estimated from an even sample. */
  private static final int MAX_ZONES_MEASURED = 500;

  /** A planned round trip that takes longer than this crosses a blackout. */
  private static final long BLACKOUT_MS = 3_600_000;

  private static final long SKIP_ALARM_MS = 86_400_000;
  private static final long SKIP_ALARM_REAL_MS = 60_000;

  private record Key(AlarmKind kind, String subject) {}

  /** Excuses a backlog, which became too large at {@code since}, up to a time and a size. */
  private record Excuse(long since, long until, long bytes) {}

  /** By origin and subscriber. */
  private final Map<List<String>, Excuse> excuses = new HashMap<>();

  private final Context context;
  private final Serving serving;
  private final Stalls stalls;
  private Map<Key, String> raised = new LinkedHashMap<>();

  Inspector(Context context, Serving serving) {
    this.context = context;
    this.serving = serving;
    stalls = new Stalls(context.replica().alarms(), AlarmKind.FEED_STALLED);
  }

  FeedStatus status(Registry registry) {
    List<FeedStatus.Origin> origins = new ArrayList<>();
    List<FeedStatus.Downstream> subscribers = new ArrayList<>();
    for (Feed feed : registry.feeds().values()) {
      if (!feed.own && registry.topology().isIsland(feed.origin)) {
        origins.add(origin(feed, registry.topology()));
      }
      feed.subscribers
          .values()
          .forEach(subscriber -> subscribers.add(downstream(feed, subscriber)));
    }
    return new FeedStatus(
        registry.settings.patterns, registry.settings.hidden, origins, subscribers);
  }

  private static FeedStatus.Origin origin(Feed feed, FeedTopology topology) {
    List<FeedStatus.Lag> behind = new ArrayList<>();
    long held = 0;
    long transactions = 0;
    for (Listing listing : feed.catalog.all()) {
      Zone zone = feed.held(listing.id());
      held += zone == null ? 0 : zone.head().sequence();
      boolean forked = feed.forks.hasNumber(listing.id());
      if (zone == null && listing.shape().whole() && feed.takes(listing.apex())) {
        behind.add(new FeedStatus.Lag(listing.apex(), null, listing.sequence(), false));
      } else if (zone != null && (forked || zone.head().sequence() < listing.sequence())) {
        behind.add(
            new FeedStatus.Lag(listing.apex(), zone.head().sequence(), listing.sequence(), forked));
        transactions += Math.max(0, listing.sequence() - zone.head().sequence());
      }
    }
    return new FeedStatus.Origin(
        feed.origin,
        Objects.requireNonNullElse(feed.session.upstream(), topology.upstream(feed.origin)),
        feed.epoch(),
        feed.heartbeat.time(),
        feed.catalog.size(),
        feed.holdings.rows().size(),
        behind.size(),
        held,
        transactions,
        feed.copies.stagedBytes() + feed.lanes.parkedBytes(),
        orNull(feed.offer.epoch()),
        behind.stream().limit(FeedStatus.MAX_ZONES_SHOWN).toList(),
        feed.wanted.departed());
  }

  private FeedStatus.Downstream downstream(Feed feed, FeedSubscriber subscriber) {
    List<Long> lagging = new ArrayList<>();
    List<Long> current = new ArrayList<>();
    if (subscriber.state.epoch == feed.epoch()) {
      subscriber
          .cursors
          .rows()
          .forEach(
              (id, cursor) -> {
                Zone zone = feed.held(id);
                if (zone != null) {
                  (cursor.behindFrom() < zone.head().sequence() ? lagging : current).add(id);
                }
              });
    }
    int stride = Math.max(1, Math.ceilDiv(lagging.size(), MAX_ZONES_MEASURED));
    List<FeedStatus.Delivery> zones = new ArrayList<>();
    long backlog = 0;
    for (int i = 0; i < lagging.size(); i += stride) {
      zones.add(delivery(feed, subscriber, lagging.get(i)));
      backlog += zones.getLast().backlogBytes() * stride;
    }
    zones.sort(Comparator.comparingLong(FeedStatus.Delivery::backlogBytes).reversed());
    current.stream()
        .limit(FeedStatus.MAX_ZONES_SHOWN)
        .forEach(id -> zones.add(delivery(feed, subscriber, id)));
    // One that has yet to adopt a new epoch is sent nothing.
    boolean behind = !lagging.isEmpty() || subscriber.state.epoch < feed.epoch();
    return new FeedStatus.Downstream(
        subscriber.island,
        feed.origin,
        subscriber.state.heardAt,
        behind ? Long.valueOf(subscriber.behindSince()) : null,
        lagging.size() + current.size(),
        backlog,
        zones.stream().limit(FeedStatus.MAX_ZONES_SHOWN).toList());
  }

  private FeedStatus.Delivery delivery(Feed feed, FeedSubscriber subscriber, long id) {
    Zone zone = requireNonNull(feed.held(id));
    Cursor cursor = requireNonNull(subscriber.cursors.get(id));
    long head = zone.head().sequence();
    long backlog =
        cursor.forked() || cursor.behindFrom() >= head
            ? 0
            : context.ledger().historyBytes(zone.apex(), cursor.behindFrom());
    return new FeedStatus.Delivery(
        zone.apex(),
        head,
        cursor.spot().sent() == Catalog.MAX_NUMBER ? null : orNull(cursor.spot().sent()),
        orNull(cursor.leastConfirmed().orElse(Cursor.NONE)),
        backlog,
        cursor.forked());
  }

  private static @Nullable Long orNull(long value) {
    return value < 0 ? null : value;
  }

  FeedStatus.Trace trace(Feed feed, Listing listing, int serial) {
    long sequence =
        context
            .ledger()
            .sequenceOf(listing.apex(), serial)
            .orElseThrow(
                () ->
                    new Refusal(
                        Refusal.Reason.NOT_FOUND,
                        "serial "
                            + Integer.toUnsignedString(serial)
                            + " of "
                            + listing.apex()
                            + " is not in the history kept here"));
    SortedMap<String, Long> reached = new TreeMap<>();
    serving
        .confirmed(feed, listing.id())
        .forEach(
            (key, at) ->
                reached.merge(
                    Cursor.island(key),
                    key.endsWith(Cursor.UNCONFIRMED) ? Cursor.NONE : at,
                    Math::max));
    for (FeedSubscriber subscriber : feed.subscribers.values()) {
      if (subscriber.wants(listing.apex())) {
        reached.putIfAbsent(subscriber.island, Cursor.NONE);
      }
    }
    List<String> confirmed = new ArrayList<>();
    List<String> waiting = new ArrayList<>();
    reached.forEach((island, at) -> (at >= sequence ? confirmed : waiting).add(island));
    return new FeedStatus.Trace(listing.apex(), sequence, confirmed, waiting);
  }

  /**
   * Raises and clears this node's alarms. Measuring backlogs is slower, so it is done less often.
   */
  void checkAlarms(Registry registry, boolean measure) {
    Map<Key, String> now = new LinkedHashMap<>();
    if (!measure) {
      now.putAll(raised);
      now.keySet().removeIf(key -> !key.kind().equals(AlarmKind.HISTORY_HELD));
    }
    for (Feed feed : registry.feeds().values()) {
      String adopt =
          "run `interisland adopt "
              + feed.origin
              + "`; with --dry-run it only says what would be lost";
      if (feed.offer.awaitsAdoption(feed.epoch())) {
        now.put(
            new Key(AlarmKind.NEW_EPOCH, feed.origin),
            feed.origin
                + " was restored or rebuilt, and its zones may lack changes that are held here."
                + " They are served as they were and grow stale. To take its new history, "
                + adopt);
      }
      if (feed.isForked()) {
        now.put(
            new Key(AlarmKind.FORKED_HISTORY, feed.origin),
            feed.forkedZones().count()
                + " zone(s), among them "
                + feed.forkedZones().findFirst().orElseThrow()
                + ", have another history at "
                + feed.session.upstream()
                + " than here. They are served as they were and grow stale"
                + (feed.forks.withdrawn().isEmpty()
                    ? ""
                    : ", but those that the origin has hidden or removed can only be exported")
                + ". To take the origin's, "
                + adopt);
      } else if (!feed.replacedNames.forked().isEmpty()) {
        now.put(
            new Key(AlarmKind.FORKED_HISTORY, feed.origin),
            ("full copies or a hub have replaced the fetched names of %d zone(s), among them %s, which had changes that %s has lost."
                    + " `interisland discarded list` shows what is kept of them. To end this alarm, run `interisland adopt %3$s`")
                .formatted(
                    feed.replacedNames.forked().size(),
                    feed.replacedNames.forked().iterator().next(),
                    feed.origin));
      } else if (feed.session.rejection() != null) {
        now.put(
            new Key(AlarmKind.FEED_REJECTED, feed.origin),
            feed.session.rejection()
                + ". The feed resumes by itself; if this stays, check that island and the keys of "
                + feed.origin);
      }
      checkGaps(feed, now);
      checkStopped(feed, now);
      feed.ownList.outrunBy().forEach(island -> Serving.raiseRolledBack(context, island));
      if (!feed.own && feed.recovery.isUnderWay() && feed.listed() && holdsNames(feed, measure)) {
        now.put(
            new Key(AlarmKind.WITHHELD, feed.origin),
            "this island was restored, and the zones of "
                + feed.origin
                + " miss until it confirms them. To serve what is held meanwhile, marked stale, run"
                + " `interisland serve-stale "
                + feed.origin
                + "`. Clients may then see older serials than they saw before the restore");
      }
      if (measure) {
        checkProgress(feed, registry.topology());
        checkFollowers(registry, feed, now);
        feed.subscribers.values().forEach(subscriber -> checkBacklog(feed, subscriber, now));
      }
    }
    new MoveAlarms(context, registry)
        .check((kind, subject, cause) -> now.put(new Key(kind, subject), cause));
    Alarms alarms = context.replica().alarms();
    raised.keySet().stream()
        .filter(key -> !now.containsKey(key))
        .forEach(key -> alarms.clear(key.kind(), key.subject()));
    now.forEach((key, cause) -> alarms.raise(key.kind(), key.subject(), cause));
    raised = now;
  }

  /**
   * Whether the feed has withheld replicas that lookups need. A long list is searched only at a
   * measure.
   */
  private boolean holdsNames(Feed feed, boolean measure) {
    if (feed.recovery.isUnconfirmed() && !feed.holdings.rows().isEmpty()) {
      return true;
    }
    if (!measure && feed.catalog.size() > MAX_ZONES_MEASURED) {
      return raised.containsKey(new Key(AlarmKind.WITHHELD, feed.origin));
    }
    return feed.behind().anyMatch(this::isReadForAName);
  }

  /**
   * Whether lookups read any name from this zone. An origin says nothing more of a partial replica
   * whose names are all in zones below it now.
   */
  private boolean isReadForAName(Zone zone) {
    Zones zones = context.editor().snapshot();
    for (Name name : zone.names()) {
      Zone nearest = zones.enclosing(name);
      if (nearest != null && nearest.apex().equals(zone.apex())) {
        return true;
      }
    }
    return false;
  }

  private void checkGaps(Feed feed, Map<Key, String> alarms) {
    Gaps.Gap taken = feed.gaps.lastTaken();
    if (taken != null
        && context.since(taken.at()) < context.atLeast(SKIP_ALARM_MS, SKIP_ALARM_REAL_MS)) {
      alarms.put(
          new Key(AlarmKind.SERIALS_SKIPPED, feed.origin),
          "a full copy took %s, and no order is known to have made that gap. An island that had the zone runs an older version, lost its papers or was removed"
              .formatted(taken));
    }
    SortedMap<Long, Gaps.Gap> refused = feed.gaps.refused();
    if (!refused.isEmpty()) {
      Gaps.Gap first = refused.firstEntry().getValue();
      alarms.put(
          new Key(AlarmKind.ZONE_STOPPED, feed.origin),
          ("the full copies of %d zone(s) are refused, as they would skip serials with no order. One would take %s."
                  + " They are served as they are, or name by name. To skip those serials, run `interisland refill %s`")
              .formatted(refused.size(), first, first.apex()));
    }
  }

  private static void checkStopped(Feed feed, Map<Key, String> alarms) {
    SortedMap<Name, Forks.Stop> tails = feed.forks.stopped();
    if (!tails.isEmpty()) {
      alarms.put(
          new Key(AlarmKind.ZONE_STOPPED, feed.origin),
          ("%d zone(s), among them %s, cannot take their last transactions from that island, because %s. Their names miss."
                  + " They go on by themselves once there is more room. To skip serials instead, run `interisland refill %2$s`")
              .formatted(tails.size(), tails.firstKey(), tails.firstEntry().getValue().reason()));
    }
    List<Long> stopped = feed.stopped();
    if (!stopped.isEmpty()) {
      alarms.put(
          new Key(AlarmKind.ZONE_STOPPED, feed.origin),
          ("%d zone(s), among them %s, cannot take their next transaction, because %s. They are served as they are and grow stale."
                  + " They are tried again unasked, at least once a day. To try at once, run `interisland refill --retry %2$s`. To skip serials instead, run `interisland refill %2$s`")
              .formatted(
                  stopped.size(),
                  feed.catalog.require(stopped.getFirst()).apex(),
                  feed.failures.lastReason()));
    }
  }

  private static String stallCause(Feed feed, FeedTopology topology) {
    return feed.comparisons.putOff().stream()
        .map(feed.catalog::get)
        .filter(Objects::nonNull)
        .findFirst()
        .map(
            listing ->
                ("a copy of %s waits until that origin has compared the names held here."
                        + " `interisland refill %1$s` takes it now")
                    .formatted(listing.apex()))
        .orElse(
            "zones of it are missing or behind here, and nothing has come for them in three round"
                + " trips. Check the alarms there and at "
                + topology.upstream(feed.origin)
                + ", and the link"
                + feed.forks.draining().stream()
                    .findFirst()
                    .map(
                        ". If that island is gone, `interisland refill %s` skips what only it has"
                            ::formatted)
                    .orElse(""));
  }

  /**
   * Watches for a stalled feed. Heartbeats do not count as progress, as they go on even if a zone
   * never comes.
   */
  private void checkProgress(Feed feed, FeedTopology topology) {
    boolean waits =
        !feed.own
            && topology.isIsland(feed.origin)
            && !feed.isForked()
            && !feed.offer.awaitsAdoption(feed.epoch())
            && (!feed.listed()
                || !feed.refills.isEmpty()
                || !feed.forks.withdrawn().stream()
                    .allMatch(
                        apex -> feed.forks.isParked(apex) || feed.forks.stopped().containsKey(apex))
                || !feed.forks.doubted().isEmpty()
                || feed.forks.draining().size() > feed.forks.stopped().size()
                || origin(feed, topology).zonesBehind()
                    > feed.stopped().size() + feed.gaps.refused().size());
    if (waits) {
      stalls.waiting(
          feed.origin,
          feed.progress,
          context.replica().clock().now(),
          context.replica().loop().nanos(),
          at -> context.transport().roundTrip(feed.origin, at),
          stallCause(feed, topology));
    } else {
      stalls.done(feed.origin);
    }
  }

  /**
   * Whether a planned blackout explains a backlog: the blackout is on, or the island is catching up
   * after it.
   */
  private boolean isPlanned(List<String> key, FeedStatus.Downstream status) {
    long now = context.replica().clock().now();
    Excuse excuse =
        excuses.computeIfAbsent(
            key,
            _ -> {
              long back = context.transport().roundTrip(key.getLast(), now).orElse(now);
              return new Excuse(now, back - now > BLACKOUT_MS ? back + BLACKOUT_MS : now, 0);
            });
    if (now < excuse.until) {
      excuses.put(
          key,
          new Excuse(excuse.since, excuse.until, Math.max(excuse.bytes, status.backlogBytes())));
      return true;
    }
    return status.lastHeard() > excuse.since
        && context.since(status.lastHeard()) <= SILENCE_ALARM_MS
        && status.backlogBytes() <= excuse.bytes;
  }

  private void checkBacklog(Feed feed, FeedSubscriber subscriber, Map<Key, String> alarms) {
    FeedStatus.Downstream status = downstream(feed, subscriber);
    long silence = context.replica().clock().now() - status.lastHeard();
    List<String> key = List.of(feed.origin, subscriber.island);
    if (status.backlogBytes() <= BACKLOG_ALARM_BYTES
        && (status.backlogBytes() == 0 || silence <= SILENCE_ALARM_MS)) {
      excuses.remove(key);
    } else if (!isPlanned(key, status)) {
      alarms.put(
          new Key(AlarmKind.HISTORY_HELD, subscriber.island),
          Math.ceilDiv(status.backlogBytes(), 1 << 20)
              + " MiB of the history of "
              + feed.origin
              + " is kept for "
              + subscriber.island
              + " or an island behind it; it was last heard "
              + silence / 3_600_000
              + " hours ago. If an island is gone for good, run `interisland dismiss ISLAND` at its upstream");
    }
  }

  /** A follower has no place in the zone, so no subscriber's backlog counts its history. */
  private void checkFollowers(Registry registry, Feed feed, Map<Key, String> alarms) {
    Map<String, Long> kept = new TreeMap<>();
    feed.followers.zones().stream()
        .filter(
            apex -> {
              long first = neededAfter(registry, feed, apex);
              return first != Cursor.NONE
                  && first < requireNonNull(context.zone(apex)).head().sequence();
            })
        .limit(MAX_ZONES_MEASURED)
        .forEach(
            apex -> {
              long bytes = context.ledger().historyBytes(apex, neededAfter(registry, feed, apex));
              feed.followers.of(apex).stream()
                  .map(Unreported::answerer)
                  .distinct()
                  .forEach(island -> kept.merge(island, bytes, Long::sum));
            });
    kept.values().removeIf(bytes -> bytes <= BACKLOG_ALARM_BYTES);
    kept.forEach(
        (island, bytes) ->
            alarms.put(
                new Key(AlarmKind.HISTORY_HELD, island),
                "%d MiB of history is kept for %s, which held zones before they moved here or were published again. If it is gone for good, run `interisland dismiss %2$s`"
                    .formatted(Math.ceilDiv(bytes, 1 << 20), island)));
  }

  private static long neededAfter(Registry registry, Feed feed, Name apex) {
    UnopenedZones.Start start = registry.tenures.unopened.start(apex);
    return start != null ? start.sequence() : feed.followers.first(apex);
  }
}
