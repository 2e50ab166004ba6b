package interisland.dtn.stream;

import interisland.base.health.AlarmKind;
import interisland.base.health.Stalls;
import interisland.cluster.state.StateContext;
import interisland.federation.plan.Routes;
import interisland.federation.plan.Window;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Raises an alarm for each stream that does not get on, at either end. The state loop owns it. */
final class StreamAlarms {
  /** Longer than the pauses between heartbeats on a link that works. */
  private static final long OUTAGE_MS = Duration.ofMinutes(15).toMillis();

  private final Map<String, Long> heardAt = new HashMap<>();
  private final Set<String> outdated = new HashSet<>();
  private final StateContext replica;
  private final Supplier<AckForecast> outlook;
  private final Stalls outgoing;
  private final Stalls incoming;

  StreamAlarms(StateContext replica, Supplier<AckForecast> outlook) {
    this.replica = replica;
    this.outlook = outlook;
    outgoing = new Stalls(replica.alarms(), AlarmKind.UNACKNOWLEDGED);
    incoming = new Stalls(replica.alarms(), AlarmKind.STREAM_GAP);
  }

  static void raiseRolledBack(StateContext replica, String island) {
    replica
        .alarms()
        .raise(
            AlarmKind.ROLLED_BACK,
            island,
            "it remembers messages that this island has forgotten, so all our disks went back in"
                + " time. Serials and tickets may repeat: back up and restore, for a new epoch");
  }

  /** Nothing is awaited of a party that is no longer in the federation. */
  void check(PeerStreams them, boolean isParty) {
    if (them.ourEpoch == replica.epoch() && them.needsRestore()) {
      raiseRolledBack(replica, them.island);
    }
    checkVersion(them.island, isParty && them.outdated);
    boolean talks = isParty && !them.outdated;
    if (hasReturned(them)) {
      outgoing.excuse(them.island, replica.clock().now());
      incoming.excuse(them.island, replica.clock().now());
    }
    long settled = 0;
    long delivered = 0;
    boolean gap = false;
    for (PeerStreams.Streams streams : them.channels) {
      // Only streams that wait count, so that a lively one does not hide one that is stuck.
      settled += streams.unacknowledged.isEmpty() ? 0 : streams.settled() + 1;
      if (streams.received.size() > streams.delivered) {
        gap = true;
        delivered += streams.received.firstAbsent(0) + 1;
      }
    }
    check(
        outgoing,
        them.island,
        talks && settled > 0,
        settled,
        "our messages to it go unacknowledged, though the plan has had time for three round trips."
            + " They are sent again. Check that island, the relays between, and their addresses");
    check(
        incoming,
        them.island,
        talks && gap,
        delivered,
        "its messages wait behind a fragment that has not come in three round trips. Check that"
            + " island's alarms, and the relays between");
  }

  private void checkVersion(String island, boolean isOutdated) {
    if (isOutdated) {
      outdated.add(island);
      replica
          .alarms()
          .raise(
              AlarmKind.LINK_VERSION,
              island,
              "it runs version 0.5, so no messages pass between it and this island. They wait."
                  + " Install 0.6 or later on each of its gateways");
    } else if (outdated.remove(island)) {
      replica.alarms().clear(AlarmKind.LINK_VERSION, island);
    }
  }

  /** Whether the island is heard again after a silence that the plan does not explain. */
  private boolean hasReturned(PeerStreams them) {
    Long before = heardAt.put(them.island, them.heardAt);
    return before != null
        && them.heardAt - before > OUTAGE_MS
        && outlook.get().roundTrip(replica.island(), them.island, before).orElse(Long.MAX_VALUE)
            < them.heardAt - OUTAGE_MS;
  }

  private void check(Stalls stalls, String island, boolean waits, long progress, String cause) {
    if (waits) {
      long now = replica.clock().now();
      stalls.waiting(
          island,
          progress,
          now,
          replica.loop().nanos(),
          at -> outlook.get().roundTrip(replica.island(), island, at),
          cause + capOnTheWay(stalls.equals(outgoing), island, now));
    } else {
      stalls.done(island);
    }
  }

  /** What to add to an alarm if a daily cap may be its cause. */
  private String capOnTheWay(boolean outward, String island, long now) {
    Routes routes = outlook.get().routes();
    return routes
        .route(outward ? replica.island() : island, outward ? island : replica.island(), now)
        .stream()
        .flatMap(route -> route.hops().stream())
        .flatMap(
            hop -> routes.plan().currentOrNext(hop.from(), hop.to(), hop.departureMs()).stream())
        .filter(Window::isCapped)
        .findFirst()
        .map(
            capped ->
                ". But first look for link-capped at %s: max_bytes_per_day may be holding them back"
                    .formatted(capped.from()))
        .orElse("");
  }
}
