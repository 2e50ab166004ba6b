package interisland.replication.partial.ask;

import static java.util.Objects.requireNonNull;

import interisland.cluster.state.StateContext;
import interisland.dtn.link.ClockSteps;
import interisland.dtn.stream.Transport;
import interisland.federation.plan.Routes;
import interisland.federation.plan.Window;
import interisland.replication.partial.wire.Envelope;
import interisland.replication.partial.wire.PartialCommand;
import interisland.replication.partial.wire.Reply;
import interisland.replication.partial.wire.SwitchCause;
import interisland.replication.partial.wire.ZoneLists;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses and changes each origin's {@link Source}: the next island towards it if that is trusted
 * and willing, and otherwise the origin. All held names of a zone share one serial, so they all
 * come from one source, and a new one is asked for all of them again. Whenever anything is in
 * doubt, the island <em>goes round</em> its hub. The state loop owns it.
 */
public final class Sources {
  private static final long HOUR_MS = 3_600_000;

  /** The wait before a hub is joined again doubles with each failure, up to about five days. */
  private static final int MOST_DOUBLINGS = 7;

  /** How long beyond two round trips a hub may take to answer an inquiry, or to take a message. */
  private static final long PATIENCE_REAL_MS = 5000;

  private static final long DEAF_MS = 60_000;
  private static final long BYTES_AHEAD = 32_000;

  private final StateContext replica;
  private final Transport transport;
  private final ZoneLists lists;
  private final Recovery recovery;
  private final Map<String, Origin> origins;
  private final Map<SwitchCause, LongAdder> changes = new EnumMap<>(SwitchCause.class);
  private final ClockSteps steps;

  /**
   * When this gateway started, or last saw its clock step. No hub is blamed for the time before.
   */
  private long watchingSince;

  private volatile List<Report> report = List.of();
  private volatile Set<String> trusted = Set.of();

  Sources(
      StateContext replica,
      Transport transport,
      ZoneLists lists,
      Recovery recovery,
      Map<String, Origin> origins) {
    this.replica = replica;
    this.transport = transport;
    this.lists = lists;
    this.recovery = recovery;
    this.origins = origins;
    steps = new ClockSteps(replica.loop(), replica.clock());
    watchingSince = replica.clock().now();
    Stream.of(SwitchCause.values()).forEach(cause -> changes.put(cause, new LongAdder()));
  }

  /** Names the hubs that may be asked while this gateway leads. Any thread may call. */
  public void trust(Set<String> hubs) {
    trusted = Set.copyOf(hubs);
  }

  /** How many changes of this cause this node has applied. Any thread may call. */
  public long changes(SwitchCause cause) {
    return requireNonNull(changes.get(cause)).sum();
  }

  /**
   * Which island is asked for an origin's names.
   *
   * @param whyNoHub null unless the way to the origin has a hub, and that is not asked
   */
  public record Report(String origin, String source, @Nullable String whyNoHub) {}

  /** For each origin that has been asked, as {@link #review} last found it. Any thread may call. */
  public List<Report> report() {
    return report;
  }

  /** Every node calls it now and then. It changes no replicated state. */
  void review() {
    report = origins.keySet().stream().map(this::report).toList();
  }

  /** It changes nothing. */
  public Report report(String island) {
    Origin origin = origins.get(island);
    String source = origin == null ? island : origin.source.peer();
    String hub = lists.ways().upstream(island);
    return new Report(
        island, source, source.equals(island) && !hub.equals(island) ? whyNot(origin, hub) : null);
  }

  private @Nullable String whyNot(@Nullable Origin origin, String hub) {
    if (!isTrusted(hub)) {
      return hub + " is not in ask_hubs";
    }
    if (origin == null) {
      return null;
    }
    Source.State state = origin.source.state;
    if (!lists.ways().isSettled(origin.island) || recovery.suspects(origin)) {
      return "only " + origin.island + " can settle a restore or a fork";
    }
    long waitMs = state.directUntil - replica.clock().elapsed();
    if (waitMs > 0) {
      return "%s was left, and is tried again in %d min"
          .formatted(hub, Math.ceilDiv(waitMs, 60_000));
    }
    if (!state.unused && mustSpareCap(origin)) {
      return "a change to " + hub + " waits, as asking for every name again would use a daily cap";
    }
    if (Boolean.FALSE.equals(state.willing)) {
      return hub + " has declined, as after a restore or under a local zone";
    }
    return (state.willing == null ? hub : origin.island) + " has yet to answer, and may run 0.6";
  }

  /** A hub can forge the names that it answers. An authority could take them over anyway. */
  private boolean isTrusted(String hub) {
    return trusted.contains(hub) || lists.ways().isAuthority(hub);
  }

  /** For the leader: the command that is due before any request leaves. It changes nothing. */
  @Nullable PartialCommand next(Origin origin) {
    Source.State state = origin.source.state;
    String island = origin.island;
    String hub = lists.ways().upstream(island);
    boolean usable = !hub.equals(island) && isTrusted(hub);
    if (state.hub != null) {
      SwitchCause cause =
          usable && hub.equals(state.hub) ? whyLeave(origin, hub) : SwitchCause.PLAN;
      return cause != null
          ? new PartialCommand.Switch(island, island, cause)
          : inquiryOfOrigin(origin);
    }
    if (!usable
        || replica.clock().elapsed() < state.directUntil
        || !lists.ways().isSettled(island)) {
      return null;
    }
    boolean inquired = hub.equals(state.candidate);
    boolean willing = inquired && Boolean.TRUE.equals(state.willing);
    // A first miss does not wait for the answer, unless this hub has left another one unanswered.
    boolean join =
        state.unused
            ? origins.values().stream().noneMatch(other -> isUnanswered(other.source.state, hub))
            : willing && state.originKnowsTerms && !recovery.suspects(origin);
    if (join && (state.unused || !mustSpareCap(origin))) {
      return new PartialCommand.Switch(island, hub, SwitchCause.JOINED);
    }
    long pauseMs = state.willing == null ? Holdings.DAY_MS : HOUR_MS;
    return !inquired || (!willing && since(state.inquiredAt) >= pauseMs)
        ? new PartialCommand.Inquire(island, hub)
        : inquiryOfOrigin(origin);
  }

  /**
   * Whether joining a hub must wait, as it has every name asked for again under a daily cap. That
   * can take days, so a hub that then declines does not even seem to have failed soon.
   */
  private boolean mustSpareCap(Origin origin) {
    Source.State state = origin.source.state;
    boolean fetching = origin.backlog.open() > 0 || !origin.reviews.isEmpty();
    boolean lately =
        state.lastTerm > 0 && replica.clock().elapsed() - state.since < HOUR_MS << MOST_DOUBLINGS;
    return (fetching || lately)
        && windows(replica.island(), origin.island).anyMatch(Window::isCapped);
  }

  /** The contacts that a message would take now. */
  private Stream<Window> windows(String from, String to) {
    Routes routes = transport.routes();
    return routes.route(from, to, replica.clock().now()).stream()
        .flatMap(route -> route.hops().stream())
        .flatMap(
            hop -> routes.plan().currentOrNext(hop.from(), hop.to(), hop.departureMs()).stream());
  }

  /** An island of 0.6 never answers, so it is asked each day whether it has been upgraded. */
  private @Nullable PartialCommand inquiryOfOrigin(Origin origin) {
    Source.State state = origin.source.state;
    return !state.originKnowsTerms && since(state.originInquiredAt) >= Holdings.DAY_MS
        ? new PartialCommand.Inquire(origin.island, origin.island)
        : null;
  }

  private @Nullable SwitchCause whyLeave(Origin origin, String hub) {
    if (!lists.ways().isSettled(origin.island) || isOfEarlierEpoch(origin)) {
      return SwitchCause.DOUBT;
    }
    if (isUnanswered(origin.source.state, hub)) {
      return SwitchCause.DECLINED;
    }
    return isDeaf(hub) && lists.ways().hasWayRound(origin.island, hub) ? SwitchCause.SILENT : null;
  }

  /** Whether the next reply is of an epoch that has ended here, so that it would wait for ever. */
  private boolean isOfEarlierEpoch(Origin origin) {
    return !origin.parked.isEmpty()
        && Reply.epochOf(origin.parked.first()) < lists.ways().epoch(origin.island);
  }

  /** Whether the hub has taken an inquiry in and ignored it, as one of 0.6 does. */
  private boolean isUnanswered(Source.State state, String hub) {
    return hub.equals(state.candidate)
        && state.willing == null
        && isOverdue(hub, state.inquiredAt, queueMs(hub))
        && transport.unacknowledgedSince(hub, Transport.Channel.REQUEST).stream()
            .allMatch(since -> since > state.inquiredAt)
        && origins.values().stream().noneMatch(other -> hasAnswered(other, hub));
  }

  private static boolean hasAnswered(Origin origin, String hub) {
    Source.State state = origin.source.state;
    return hub.equals(origin.island)
        ? state.originKnowsTerms
        : hub.equals(state.candidate) && state.willing != null;
  }

  /** How long the hub's answer may wait behind its other messages on a thin link. */
  private long queueMs(String hub) {
    return windows(hub, replica.island())
        .mapToLong(window -> window.sendingMs(BYTES_AHEAD))
        .max()
        .orElse(0);
  }

  private boolean isDeaf(String hub) {
    return transport.silent().contains(hub)
        || Stream.of(Transport.Channel.CONTROL, Transport.Channel.REQUEST)
            .flatMapToLong(channel -> transport.unacknowledgedSince(hub, channel).stream())
            .anyMatch(since -> isOverdue(hub, since, DEAF_MS));
  }

  private boolean isOverdue(String hub, long sentAt, long leastMs) {
    long marginMs = Math.max(leastMs, replica.clock().during(PATIENCE_REAL_MS));
    long now = replica.clock().now();
    watchingSince = steps.forward(now) > 0 ? now : Math.min(watchingSince, now);
    long from = Math.max(sentAt, watchingSince);
    return now - from > marginMs
        && transport.roundTrip(hub, from).stream()
            .flatMap(back -> transport.roundTrip(hub, back).stream())
            .anyMatch(back -> now - back > marginMs);
  }

  /** A clock that was set back counts as time gone by. */
  private long since(long time) {
    return time == 0 ? Long.MAX_VALUE : Math.abs(replica.clock().now() - time);
  }

  void inquire(Origin origin, String island) {
    Source.State state = origin.source.state;
    if (island.equals(origin.island)) {
      state.originInquiredAt = replica.time();
    } else {
      state.candidate = island;
      state.inquiredAt = replica.time();
      state.willing = null;
    }
    origin.source.save();
    tell(island, new Envelope(Envelope.Kind.INQUIRY, origin.island, 0));
  }

  /** Takes the answer to an inquiry. */
  void answered(Origin origin, String from, boolean willing) {
    Source.State state = origin.source.state;
    if (from.equals(origin.island)) {
      state.originKnowsTerms = true;
    } else if (from.equals(state.candidate)) {
      state.willing = willing;
    }
    origin.source.save();
  }

  /** Carries out a leader's choice, unless that has been overtaken. */
  void change(Origin origin, String source, SwitchCause cause) {
    Source.State state = origin.source.state;
    if (source.equals(origin.island)) {
      goRound(origin, cause);
    } else if (state.hub == null && (state.unused || state.originKnowsTerms)) {
      join(origin, source);
    }
  }

  private void join(Origin origin, String hub) {
    Source.State state = origin.source.state;
    boolean first = state.unused;
    if (!first) {
      leave(origin);
    }
    state.unused = false;
    begin(origin, hub, SwitchCause.JOINED);
    lists.follow(origin.island);
    if (first) {
      inquire(origin, hub);
      recovery.overtakeAll(origin);
    } else {
      recovery.switched(origin);
    }
  }

  /** Asks the origin itself from now on, if a hub was asked. */
  void goRound(Origin origin, SwitchCause cause) {
    if (origin.source.isHub()) {
      leave(origin);
      turnToOrigin(origin, cause);
      recovery.switched(origin);
    }
  }

  /** The origin has forgotten all terms. The caller has everything asked for again. */
  void originRestarted(Origin origin) {
    Source.State state = origin.source.state;
    state.originKnowsTerms = false;
    state.originInquiredAt = 0;
    state.unused = false;
    if (origin.source.isHub()) {
      leave(origin);
      turnToOrigin(origin, SwitchCause.DOUBT);
    }
    state.term = 0;
    state.wanted = List.of();
    origin.source.save();
  }

  /** This island was restored, and every other will forget its terms. */
  void restored(Origin origin) {
    origin.source.state.hub = null;
    origin.source.state.candidate = null;
    origin.dropConfirmations();
    originRestarted(origin);
  }

  /** What was under way with a hub is lost. */
  void lost(String hub) {
    for (Origin origin : origins.values()) {
      Source.State state = origin.source.state;
      if (hub.equals(state.hub)) {
        goRound(origin, SwitchCause.DOUBT);
      }
      if (hub.equals(state.candidate)) {
        state.candidate = null;
        origin.source.save();
      }
    }
  }

  private void turnToOrigin(Origin origin, SwitchCause cause) {
    Source.State state = origin.source.state;
    long now = replica.elapsed();
    if (cause != SwitchCause.PLAN && state.willing != null) {
      state.failures = now - state.since > Holdings.DAY_MS ? 0 : state.failures;
      // The agreed time moves in steps, and the clock that ends the wait does not.
      long leftAt = Math.max(now, replica.preciseElapsed());
      state.directUntil = leftAt + (HOUR_MS << Math.min(state.failures++, MOST_DOUBLINGS));
    }
    // An answer may still come to an inquiry that has had none.
    state.candidate = state.willing == null ? state.candidate : null;
    begin(origin, null, cause);
  }

  /** An origin that is not known to know terms has never been asked, so term 0 is still unused. */
  private void begin(Origin origin, @Nullable String hub, SwitchCause cause) {
    Source.State state = origin.source.state;
    state.hub = hub;
    state.term = hub != null || state.originKnowsTerms ? ++state.lastTerm : 0;
    state.since = replica.elapsed();
    state.wanted = List.of();
    origin.source.save();
    origin.dropConfirmations();
    requireNonNull(changes.get(cause)).increment();
  }

  private void leave(Origin origin) {
    tell(
        origin.source.peer(),
        new Envelope(Envelope.Kind.LEAVE, origin.island, origin.source.state.term));
  }

  private void tell(String island, Envelope word) {
    if (lists.isIsland(island)) {
      transport.send(island, Transport.Channel.REQUEST, word.toBytes());
    }
  }
}
