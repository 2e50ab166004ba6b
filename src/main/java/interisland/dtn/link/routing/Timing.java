package interisland.dtn.link.routing;

import interisland.base.time.MissionClock;
import interisland.dtn.link.frame.Frame;
import interisland.dtn.link.frame.Packet;
import interisland.dtn.link.frame.Sizes;
import interisland.dtn.link.wire.ConvergenceLayer.Carrier;
import interisland.federation.plan.Plan;
import interisland.federation.plan.Route;
import interisland.federation.plan.Window;
import java.util.List;
import java.util.Optional;

/** What the plan says about the hop to one neighbour. Times are mission milliseconds. */
public final class Timing {
  /**
   * When a report on what left at some time can be back.
   *
   * @param margin for repair, a durable write, lost reports and a change of leader
   * @param overdue when one that took all the margin would be back
   */
  public record Answer(long earliest, long margin, long overdue) {}

  /** Below this round trip, waiting for an answer costs less than sending blind. */
  public static final long SHORT_HOP_MS = 2000;

  /** How long a node with many neighbours may gather what no host waits for, before it logs it. */
  public static final long MAX_CROWD_GATHER_MS = 500;

  /** A party with more neighbours takes care that each costs its log little. */
  public static final int FEW_NEIGHBOURS = 16;

  private static final int FEW_PACKETS = 2;
  private static final long MARGIN_MS = 3000;
  private static final long MARGIN_REAL_MS = 1500;
  private static final int PACKETS_THERE = 12;

  /** Time for more than a hundred reports on a thin return link. */
  private static final int PACKETS_BACK = 48;

  /** A backlog is deep if it lasts for so many waits for a report. */
  private static final int WAITS_IN_DEEP = 2;

  /** A shorter backlog is not worth a look at the plan. */
  private static final int FEWEST_IN_DEEP = 64;

  /** Reports keep up with the packets on a way back that is at most this many times thinner. */
  private static final int THINNEST_WAY_BACK = 16;

  private static final long RECHECK_MS = 60_000;

  /** A better link's contact may open in the middle of this one's. */
  private static final long RECHECK_LINKS_MS = 5000;

  private final Topology topology;
  private final String neighbour;
  private final MissionClock clock;
  private final Ways ways;
  private final AgentQueue agents;
  private Optional<Window> window = Optional.empty();
  private long checkedAt = Long.MAX_VALUE;
  private long searchTimed;
  private long searchDue;
  private long roundTrip;
  private boolean oneWay;
  private Carrier carrier = Carrier.DATAGRAMS;

  /** The rate that the link was found to carry, if that is below the plan's. */
  private long realBitsPerSecond = Long.MAX_VALUE;

  /** The least that a deep backlog has, or -1 if that is not worked out for this window. */
  private long deepBytes = -1;

  public Timing(Topology topology, String neighbour, MissionClock clock, Ways ways) {
    this.ways = ways;
    this.topology = topology;
    this.neighbour = neighbour;
    this.clock = clock;
    this.agents = new AgentQueue(topology.routes().plan());
  }

  /** The open or next contact towards the neighbour, which may end at an agent. */
  public Optional<Window> window(long now) {
    if (now < checkedAt
        || now - checkedAt > (isOnNamedLink() ? RECHECK_LINKS_MS : RECHECK_MS)
        || window.filter(last -> now >= last.endMs()).isPresent()) {
      checkedAt = now;
      deepBytes = -1;
      Optional<Route> there = ways.there(topology, neighbour, now);
      window = there.flatMap(topology::firstWindow);
      oneWay = there.filter(route -> back(route.arrivalMs()).isEmpty()).isPresent();
      agents.follow(there.map(Route::legs).orElse(List.of()));
      roundTrip = there.map(route -> 2 * (route.arrivalMs() - route.departureMs())).orElse(0L);
    }
    return window;
  }

  private boolean isOnNamedLink() {
    return window.isPresent() && !window.get().channel().via().isEmpty();
  }

  /** See {@link Ways#moveOn}. */
  public boolean takeNextWay(long silentSince, long now) {
    boolean moved = hasSeveralWays(now) && ways.moveOn(topology, neighbour, silentSince, now);
    checkedAt = moved ? Long.MAX_VALUE : checkedAt;
    return moved;
  }

  /** Whether a probe that left at that time should have been answered. */
  public boolean isSearchDue(long probedAt, long now) {
    if (probedAt != searchTimed) {
      searchTimed = probedAt;
      searchDue = answer(probedAt).map(Answer::overdue).orElse(probedAt + RECHECK_MS);
    }
    return now > searchDue || now < probedAt;
  }

  public void answered(long now) {
    ways.answered(topology, neighbour, now);
  }

  public void takePlannedWay() {
    ways.trialAnswered();
    checkedAt = Long.MAX_VALUE;
  }

  public boolean hasSeveralWays(long now) {
    return Ways.all(topology, neighbour, now).size() > 1;
  }

  /** What waits at the agents, if any, through which the {@link #window} at this time leads. */
  public AgentQueue agents(long now) {
    var _ = window(now);
    return agents;
  }

  /** Whether the last {@link #window}'s bundles are queued on their way, and so get no repair. */
  public boolean isQueued() {
    return agents.hasAgents() || carrier != Carrier.DATAGRAMS;
  }

  /** What takes bundles over the first link, as the link last found it. */
  public Carrier carrier() {
    return carrier;
  }

  public void setCarrier(Carrier found) {
    carrier = found;
  }

  /** Twice the time that the last {@link #window}'s datagrams travel. */
  public long roundTrip() {
    return roundTrip;
  }

  /** Whether nothing that leaves in the last {@link #window} can be answered on this hop. */
  public boolean isOneWay() {
    return oneWay;
  }

  public void setRealRate(long bitsPerSecond) {
    realBitsPerSecond = bitsPerSecond;
  }

  public boolean isShort() {
    return roundTrip < Math.max(SHORT_HOP_MS, fewPacketsMs());
  }

  /**
   * The time of a few full datagrams. On a thin link, sending them blind takes longer than asking.
   */
  public long fewPacketsMs() {
    return window.isEmpty() ? 0 : window.get().sendingMs(FEW_PACKETS * Sizes.MAX_PACKET_BYTES);
  }

  /**
   * Whether the hop will still be sending these packets well after a loss now has been found.
   * Sending that packet again then delays the end by one packet, and coding would by several.
   */
  public boolean isDeep(long packets, int bytesEach, long now) {
    if (packets < FEWEST_IN_DEEP || window.isEmpty()) {
      return false;
    }
    if (deepBytes < 0) {
      String to = window.get().to();
      deepBytes =
          answer(now)
              .map(due -> capacity(to, now, now + WAITS_IN_DEEP * (due.overdue() - now)))
              .orElse(Long.MAX_VALUE);
    }
    return packets * bytesEach > deepBytes;
  }

  /** The bytes that the plan lets us send to a party in a period. */
  private long capacity(String to, long from, long until) {
    long bytes = 0;
    for (long at = from; ; ) {
      Window next = topology.routes().plan().currentOrNext(topology.self(), to, at).orElse(null);
      if (next == null || next.startMs() >= until) {
        return bytes;
      }
      bytes += next.bytesBetween(at, until);
      if (next.endMs() >= until) {
        return bytes;
      }
      at = next.endMs();
    }
  }

  /** Whether the contact back will be open for a while when what leaves now arrives. */
  public boolean isAnsweredAtOnce(long now) {
    return wayBack(now).isPresent();
  }

  /** Whether the neighbour can tell us within moments what became of a packet that leaves now. */
  public boolean isReportedPromptly(Window out, long now) {
    return isShort()
        && !isQueued()
        && out.to().equals(neighbour)
        && out.endMs() - now > MARGIN_MS
        && wayBack(now)
            .filter(back -> back.bitsPerSecond() * THINNEST_WAY_BACK >= out.bitsPerSecond())
            .isPresent();
  }

  private Optional<Window> wayBack(long now) {
    long arrival = now + roundTrip / 2;
    return topology
        .routes()
        .plan()
        .current(neighbour, topology.self(), arrival)
        .filter(back -> back.endMs() - arrival > MARGIN_MS);
  }

  /** Empty unless the neighbour's first contact back will be open when what leaves now arrives. */
  public Optional<Frame.Summons> summons(int unlessRun, long now) {
    long arrival = now + roundTrip / 2;
    return back(arrival)
        .flatMap(route -> topology.routes().plan().current(neighbour, route.next(), arrival))
        .filter(first -> topology.has(first.to()))
        .map(
            first ->
                new Frame.Summons(
                    topology.number(first.to()), first.endMs() - MARGIN_MS, unlessRun));
  }

  /** Empty if the plan has no way there and back. */
  public Optional<Answer> answer(long sentAt) {
    Route there = ways.there(topology, neighbour, sentAt).orElse(null);
    Route back = there == null ? null : back(there.arrivalMs()).orElse(null);
    if (there == null || back == null) {
      return Optional.empty();
    }
    long margin =
        MARGIN_MS
            + clock.during(MARGIN_REAL_MS)
            + (there.arrivalMs() - there.departureMs()) / 25
            + PACKETS_THERE
                * Math.max(slowestPacket(there), Sizes.MAX_PACKET_BYTES * 8000L / realBitsPerSecond)
            + PACKETS_BACK * slowestPacket(back);
    long arrival = Math.max(there.arrivalMs(), agents.arrivalMs(sentAt));
    Route prompt = arrival == there.arrivalMs() ? back : back(arrival).orElse(back);
    long late = back(arrival + margin / 2).orElse(prompt).arrivalMs();
    return Optional.of(new Answer(prompt.arrivalMs(), margin, late + margin / 2));
  }

  public MissionClock clock() {
    return clock;
  }

  private Optional<Route> back(long time) {
    return ways.back(topology, neighbour, time);
  }

  private long slowestPacket(Route route) {
    Plan plan = topology.routes().plan();
    return route.hops().stream()
        .flatMap(hop -> plan.currentOrNext(hop.from(), hop.to(), hop.departureMs()).stream())
        .mapToLong(contact -> contact.sendingMs(Sizes.MAX_PACKET_BYTES))
        .max()
        .orElse(0);
  }

  /** How long headquarters may hold this packet before it reports it, if we are a fleet's site. */
  public long gatheringMs(Packet packet) {
    return packet.priority() == Packet.ACK_PRIORITY && topology.federation().excerpt() != null
        ? Timing.MAX_CROWD_GATHER_MS
        : 0;
  }
}
