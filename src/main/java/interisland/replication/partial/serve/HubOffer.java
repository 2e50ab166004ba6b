package interisland.replication.partial.serve;

import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.replication.feed.model.Ways;
import interisland.replication.feed.wire.Lineage;
import interisland.replication.partial.wire.Comparison;
import interisland.replication.partial.wire.NameRequest;
import interisland.replication.partial.wire.Reply;
import interisland.replication.partial.wire.ReplySection;
import interisland.replication.partial.wire.Turn;
import interisland.zone.Claim;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;
import interisland.zone.Zones;
import interisland.zone.journal.Ledger;
import interisland.zone.lookup.Delegations;
import interisland.zone.lookup.UnknownCuts;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A hub's replicas of one origin, as one subscriber is answered from them in one command. The hub
 * tells only what its own hosts would get, and passes on the requests for the rest. Whatever it
 * cannot be sure of, it leaves to the origin: the subscriber must then go round it.
 */
final class HubOffer implements Offer, NameResolver {
  /**
   * Up to this bound, a zone's seals state its own age. The replies state that of the oldest zone,
   * which the hub may hear of only once a minute.
   */
  private static final long SHORT_BOUND_MS = 600_000;

  private final StateContext replica;
  private final Subscriptions subscriptions;
  private final NameSubscriber subscriber;
  private final OwnRequests upstream;
  private final Ways ways;
  private final String origin;
  private boolean givenUp;

  HubOffer(StateContext replica, Subscriptions subscriptions, NameSubscriber subscriber) {
    this.replica = replica;
    this.subscriptions = subscriptions;
    this.subscriber = subscriber;
    upstream = subscriptions.upstream;
    ways = subscriptions.lists.ways();
    origin = subscriber.origin;
  }

  /** Whether this island can be another's source for an origin. It changes nothing. */
  static boolean canServe(Subscriptions subscriptions, String peer, String origin) {
    Ways ways = subscriptions.lists.ways();
    return !peer.equals(origin)
        && ways.isSettled(origin)
        && !ways.isCovered(origin)
        && !subscriptions.upstream.sourceOf(origin).equals(peer);
  }

  private Zones zones() {
    return replica.zones().snapshot();
  }

  @Override
  public String origin() {
    return origin;
  }

  @Override
  public long epoch() {
    return ways.epoch(origin);
  }

  @Override
  public long lastList() {
    return subscriptions.lists.lastList(origin);
  }

  @Override
  public boolean has(Zone zone) {
    return zone.info().origin().equals(origin);
  }

  @Override
  public boolean isHeldBack(Zone zone) {
    return zone.info().withheld() || zone.soa() == null;
  }

  /** A denial that the hub's own hosts would not get waits alone, however it came to be asked. */
  @Override
  public boolean isClosed(Name name) {
    return awaitsList(name) || (awaitsCaveat(name) && mayWait(name)) || awaitsCuts(name);
  }

  private boolean awaitsCuts(Name name) {
    Zone zone = UnknownCuts.doubtedZone(zones(), name);
    return zone != null && zone.whole() && has(zone);
  }

  private boolean awaitsCaveat(Name name) {
    return !isElsewhere(name) && UnknownCuts.awaitsCaveat(zones(), name);
  }

  /** A hub at 0.7 would stop a whole zone for a wildcard's name that waits. */
  private boolean mayWait(Name name) {
    return subscriber.written.doubtsWildcards
        || !UnknownCuts.isFromWildcard(zones(), name, _ -> false);
  }

  /** Only the origin's list shows which zone a name is in. */
  private boolean awaitsList(Name name) {
    Claim claim = zones().claim(name);
    return epoch() < 0 || (claim != null && claim.awaited() && claim.island().equals(origin));
  }

  /** A comparison that {@link #delaysResend} may go on with each heartbeat. */
  @Override
  public long closedVersion() {
    long heartbeat = ways.heartbeatUnderCaveats(origin);
    boolean counts = heartbeat != 0 && subscriptions.passedOn.isAnyAskedAgain(subscriber);
    long version = subscriptions.hubVersion() << 1 | (subscriber.written.doubtsWildcards ? 1 : 0);
    return version + (counts ? heartbeat << Integer.SIZE : 0);
  }

  @Override
  public boolean isElsewhere(Name name) {
    Claim claim = zones().claim(name);
    return claim == null || !claim.island().equals(origin);
  }

  @Override
  public @Nullable Verdict verdictToTell(Zone zone, Name name) {
    if (isHeldBack(zone)) {
      return null;
    }
    return zone.whole() ? OwnOffer.verdictOfWhole(zones(), zone, name) : zone.verdict(name);
  }

  @Override
  public Lineage lineage(Zone zone) {
    return ways.lineage(zone);
  }

  /** A zone that is held back gets no seal, so its last may still leave its age to the replies. */
  @Override
  public long confirmedAt(Zone zone, boolean last) {
    boolean follows = zone.info().confirmedAt() < 0 && zone.info().staleAfterMs() > SHORT_BOUND_MS;
    return isHeldBack(zone) || (!last && follows)
        ? ZoneInfo.WITH_ORIGIN
        : Math.max(0, replica.time() - ageMs(zone));
  }

  @Override
  public boolean canVouch() {
    return following().noneMatch(this::isHeldBack);
  }

  /** One age stands for all zones, so that a heartbeat costs an idle one nothing. */
  @Override
  public Reply.Relay relay() {
    long ageMs =
        following()
            .filter(zone -> !isHeldBack(zone))
            .mapToLong(this::ageMs)
            .reduce(silenceMs(), Math::max);
    return new Reply.Relay(ageMs, zones().confirmedAt(ZoneInfo.aheadSource(origin)));
  }

  /** Setting this island's clocks back must not make a zone younger at its subscribers. */
  private long ageMs(Zone zone) {
    long time = zone.info().confirmedAt();
    long leastMs =
        time == ZoneInfo.WITH_REPLIES
            ? upstream.replyAgeMs(origin)
            : time == ZoneInfo.WITH_ORIGIN ? ways.heartbeatAgeMs(origin) : silenceMs();
    return Math.max(zones().ageMs(zone, replica.time()), Math.min(leastMs, replica.time()));
  }

  private long silenceMs() {
    return Math.min(ways.heartbeatAgeMs(origin), upstream.replyAgeMs(origin));
  }

  /** The zones whose age the subscriber takes from the replies. */
  private Stream<Zone> following() {
    Zones zones = zones();
    return subscriber.zones().entrySet().stream()
        .filter(each -> each.getValue().confirmedAt == ZoneInfo.WITH_ORIGIN)
        .flatMap(each -> Stream.ofNullable(zones.get(each.getKey())));
  }

  /** The subscriber takes no seal that is behind, so only a known fork matters here. */
  @Override
  public Comparison.Result compare(Name apex, @Nullable Zone zone, Comparison held) {
    Ledger ledger = subscriptions.ledger;
    givenUp |=
        zone != null
            && zone.whole()
            && held.check() != 0
            && held.epoch() == zone.head().epoch()
            && held.sequence() <= zone.head().sequence()
            && held.sequence() >= ledger.oldestSequence(apex)
            && held.check() != ReplySection.check(ledger.headAt(apex, held.sequence()));
    return Comparison.Result.SAME;
  }

  /**
   * The answer to a comparison lets the subscriber take the zone's next seal, which drops every
   * name that has not been sent. So it waits for the held names that were asked for again, but not
   * for those that the origin may have parked.
   */
  @Override
  public boolean delaysResend(Name apex) {
    Zone zone = zones().get(apex);
    return isClosed(apex)
        || (zone != null && has(zone) && zone.info().withheld())
        || subscriptions.passedOn.isAskedAgain(subscriber, apex, replica.time() - silenceMs());
  }

  @Override
  public Step screen(NameRequest request, List<Zone> homes) {
    Name name = request.name();
    boolean asked = request.kind() == NameRequest.Kind.ASK;
    NameRequest.Stage stage = request.stage();
    if (awaitsCaveat(name)) {
      return Step.SERVE;
    }
    if (asked && !canPlace(name)) {
      givenUp = true;
      return Step.SKIP;
    }
    if (awaitsList(name)) {
      if (asked && upstream.isMissed(name)) {
        givenUp |= !upstream.ask(origin, name, request.turn(), false); // beside the list
      }
      return Step.SERVE;
    }
    if (stage == NameRequest.Stage.REFUSED) {
      return asked ? Step.REFUSE : Step.SKIP;
    }
    if (homes.stream().anyMatch(zone -> zone.info().withheld())) {
      subscriber.parked.add(request, closedVersion());
      return Step.WAIT;
    }
    List<Zone> lacking = homes.stream().filter(zone -> verdictToTell(zone, name) == null).toList();
    if (lacking.isEmpty() && (!asked || isAnswerable(request, homes))) {
      subscriptions.passedOn.countHeld(request);
      return Step.SERVE;
    }
    if (asked || stage != NameRequest.Stage.FETCHED) {
      boolean passed = subscriptions.passedOn.add(subscriber, request, lacking);
      givenUp |= asked && !passed;
    }
    return Step.WAIT;
  }

  /** Whether a request may be answered by the verdicts of these zones, which all have one. */
  private boolean isAnswerable(NameRequest request, List<Zone> homes) {
    return !homes.isEmpty()
        && switch (request.stage()) {
          case TO_CONFIRM -> false;
          case FETCHED, REFUSED, RELATED, PUSHED -> true;
          case NEW ->
              homes.stream().anyMatch(Delegations::isResolvers)
                  || !upstream.isMissed(request.name());
        };
  }

  /** Whether the name is the origin's here too, or is a suffix whose DS set that origin has. */
  private boolean canPlace(Name name) {
    Name own = isElsewhere(name) && !name.isRoot() ? name.parent() : name;
    Zone zone = zones().enclosing(own);
    return !isElsewhere(own) && (zone == null || has(zone)) && !upstream.isAwaited(own);
  }

  @Override
  public void watched(Zone zone, Name name) {
    upstream.keep(zone, name);
  }

  @Override
  public boolean hasGivenUp() {
    return givenUp;
  }

  @Override
  public NameResolver resolver() {
    return this;
  }

  /** A watched name that the origin has dropped is dropped in turn, and not asked for again. */
  @Override
  public boolean wanted(Name apex, Name name, @Nullable Turn turn) {
    if (Turn.ORDERED.equals(turn)) {
      upstream.ordered(origin, name);
    }
    return false;
  }

  @Override
  public void used(Name name) {
    upstream.used(name);
  }
}
