package interisland.dtn.link;

import interisland.base.time.MissionClock;
import interisland.federation.plan.Plan;
import interisland.federation.plan.Route;
import interisland.federation.plan.Window;
import java.util.Optional;

/** What the plan says about the hop to one neighbour. Times are mission milliseconds. */
final class Timing {
  /**
   * When a report on what left at some time can be back.
   *
   * @param margin for repair, a durable write, lost reports and a change of leader
   * @param overdue when one that took all the margin would be back
   */
  record Answer(long earliest, long margin, long overdue) {}

  /** Below this round trip, waiting for an answer costs less than sending blind. */
  static final long SHORT_HOP_MS = 2000;

  private static final long MARGIN_MS = 3000;
  private static final long MARGIN_REAL_MS = 1500;
  private static final int PACKETS_THERE = 12;

  /** Time for more than a hundred reports on a thin return link. */
  private static final int PACKETS_BACK = 48;

  private static final long RECHECK_MS = 60_000;

  private final Topology topology;
  private final String neighbour;
  private final MissionClock clock;
  private Optional<Window> window = Optional.empty();
  private long checkedAt = Long.MAX_VALUE;
  private long roundTrip;

  Timing(Topology topology, String neighbour, MissionClock clock) {
    this.topology = topology;
    this.neighbour = neighbour;
    this.clock = clock;
  }

  /** The open or next contact towards the neighbour, which may end at an agent. */
  Optional<Window> window(long now) {
    if (now < checkedAt
        || now - checkedAt > RECHECK_MS
        || window.filter(last -> now >= last.endMs()).isPresent()) {
      checkedAt = now;
      Optional<Route> there = topology.between(topology.self(), neighbour, now);
      window = there.flatMap(topology::firstWindow);
      roundTrip = there.map(route -> 2 * (route.arrivalMs() - route.departureMs())).orElse(0L);
    }
    return window;
  }

  /** Twice the time that the last {@link #window}'s datagrams travel. */
  long roundTrip() {
    return roundTrip;
  }

  boolean isShort() {
    return roundTrip < SHORT_HOP_MS;
  }

  /** Empty if the plan has no way there and back. */
  Optional<Answer> answer(long sentAt) {
    Route there = topology.between(topology.self(), neighbour, sentAt).orElse(null);
    Route back = there == null ? null : back(there.arrivalMs()).orElse(null);
    if (there == null || back == null) {
      return Optional.empty();
    }
    long margin =
        MARGIN_MS
            + clock.during(MARGIN_REAL_MS)
            + (there.arrivalMs() - there.departureMs()) / 25
            + PACKETS_THERE * slowestPacket(there)
            + PACKETS_BACK * slowestPacket(back);
    long late = back(there.arrivalMs() + margin / 2).orElse(back).arrivalMs();
    return Optional.of(new Answer(back.arrivalMs(), margin, late + margin / 2));
  }

  MissionClock clock() {
    return clock;
  }

  private Optional<Route> back(long time) {
    return topology.between(neighbour, topology.self(), time);
  }

  private long slowestPacket(Route route) {
    Plan plan = topology.routes().plan();
    return route.hops().stream()
        .flatMap(hop -> plan.currentOrNext(hop.from(), hop.to(), hop.departureMs()).stream())
        .mapToLong(contact -> contact.sendingMs(BundleFraming.MAX_PACKET_BYTES))
        .max()
        .orElse(0);
  }
}
