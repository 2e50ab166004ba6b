package interisland.dtn.link.hop;

import static java.util.Objects.requireNonNull;

import interisland.base.time.MissionClock;
import interisland.dtn.link.custody.CustodyQueue;
import interisland.dtn.link.custody.Flight;
import interisland.dtn.link.custody.Progress;
import interisland.dtn.link.frame.Flow;
import interisland.dtn.link.frame.MulticastPacket;
import interisland.dtn.link.frame.Packet;
import interisland.dtn.link.frame.Ranges;
import interisland.dtn.link.frame.Sizes;
import interisland.dtn.link.pacing.Rations;
import interisland.dtn.link.routing.Detour;
import interisland.dtn.link.routing.Outages;
import interisland.dtn.link.routing.Overflow;
import interisland.dtn.link.routing.Timing;
import interisland.dtn.link.routing.Topology;
import interisland.federation.plan.Hop;
import interisland.federation.plan.Leg;
import interisland.federation.plan.Route;
import interisland.federation.plan.Routes;
import interisland.federation.plan.Window;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The packets that wait to leave, and the custodian that each lane goes to. A lane is routed while
 * it waits, so a new plan or a silent neighbour moves it at once. A shared lane has a fixed
 * custodian, so its multicast packets are handed back to be sorted again instead. Any thread may
 * use it.
 */
public final class Backlog {
  /**
   * Messages are written this far ahead of the link: in mission time, and at least in real time.
   */
  private static final long AHEAD_MS = 4000;

  private static final long AHEAD_REAL_MS = 1000;
  private static final long MAX_ROOM_BYTES = 8 << 20;
  private static final long ROUTE_MS = 10_000;
  private static final long ROUTE_REAL_MS = 100;

  /** Packets that come so soon after a contact has ended were still meant for it. */
  private static final long STRANDED_MS = 2000;

  private static final long STRANDED_REAL_MS = 500;

  /** A source looks at its timers at least this often. */
  private static final long LATELY_REAL_MS = 2000;

  /**
   * An acknowledgement is given this much more than its round trip, and on a long way up to thrice
   * as much.
   */
  static final long ACK_MS = 25_000;

  /** Stands for the custodian of the lanes that have no way. */
  private static final String NOWHERE = "";

  /** Whether a hop keeps its packets back, as a short one does while its neighbour is silent. */
  public enum Hold {
    NONE,
    /** A report is late. Packets still leave, but no change is written that might go in vain. */
    LATE,
    PROBED,
    /** The neighbour is invited to answer even outside its plan. */
    INVITED
  }

  private record Way(String custodian, Window window) {}

  private record Choice(Optional<Route> route, Optional<Way> way, long madeAt, long until) {}

  private final MissionClock clock;
  private final Map<CustodyQueue, Waiting> waiting = new HashMap<>();
  private final NavigableMap<CustodyQueue, Ranges> astray = new TreeMap<>();

  /** The contact that each shared lane was last sorted for. */
  private final Map<CustodyQueue, Window> booked = new HashMap<>();

  private final Map<List<String>, Choice> choices = new HashMap<>();

  /** By {@link #flowOf flow}, once something has waited in it. */
  private final Map<CustodyQueue, Overflow> overflows = new HashMap<>();

  /** Keyed as the choices are: the quickest way with no cap, while a cap holds something back. */
  private final Map<List<String>, Optional<Route>> uncapped = new HashMap<>();

  private final Set<String> silent = new HashSet<>();

  /** The silent neighbours that are not leaves. Only they can be in the way to another party. */
  private final Set<String> obstructing = new TreeSet<>();

  private final Map<String, Hold> holds = new HashMap<>();

  /** The lanes whose custodian is to be found afresh. */
  private final Set<CustodyQueue> unassigned = new TreeSet<>();

  private final Map<CustodyQueue, String> custodians = new HashMap<>();
  private final Map<String, SortedSet<CustodyQueue>> assigned = new HashMap<>();

  /** It outlasts a change of role, since every node is told. */
  private final Map<CustodyQueue, Long> hurriedBelow = new HashMap<>();

  private final FullNeighbours full = new FullNeighbours();
  private final Outages outages;
  private final Rations rations;
  private Set<Leg> failed = Set.of();
  private @Nullable List<String> silentInOrder;
  private Topology topology;

  public Backlog(Topology topology, MissionClock clock, Outages outages, Rations rations) {
    this.rations = rations;
    this.outages = outages;
    this.topology = topology;
    this.clock = clock;
  }

  public synchronized void use(Topology next) {
    topology = next;
    findObstructing();
  }

  private void findObstructing() {
    obstructing.clear();
    silent.stream().filter(each -> !isOwnLeaf(each)).forEach(obstructing::add);
    outages.setSilent(Detour.blamed(topology, obstructing, clock.now()));
    forgetRoutes();
  }

  private boolean isOwnLeaf(String neighbour) {
    return topology.routes().plan().isLeafOf(neighbour, topology.self());
  }

  private void forgetRoutes() {
    choices.clear();
    unassigned.addAll(waiting.keySet());
  }

  public synchronized void clear() {
    waiting.clear();
    astray.clear();
    booked.clear();
    overflows.clear();
    silent.clear();
    silentInOrder = null;
    holds.clear();
    full.clear();
    unassigned.clear();
    custodians.clear();
    assigned.clear();
    findObstructing();
  }

  public synchronized void offer(CustodyQueue lane, long from, long to) {
    offer(lane, from, to, 0);
  }

  public synchronized void offer(CustodyQueue lane, long from, long to, long ageMs) {
    if (from < to) {
      Waiting packets = waiting.computeIfAbsent(lane, _ -> new Waiting());
      packets.indexes.add(from, to);
      packets.ageMs = Math.min(packets.ageMs, ageMs);
      unassigned.add(lane);
    }
  }

  public synchronized void hurry(CustodyQueue lane, long below) {
    hurriedBelow.put(lane, below);
  }

  synchronized boolean isHurried(CustodyQueue lane) {
    return peek(lane, 0).orElse(Long.MAX_VALUE) < hurriedBelow.getOrDefault(lane, 0L);
  }

  /** The packet need not leave after all. */
  public synchronized void withdraw(CustodyQueue lane, long index) {
    Waiting packets = waiting.get(lane);
    if (packets != null && packets.indexes.contains(index)) {
      var _ = take(lane, index);
    }
  }

  /** The least time that what waits in a lane is known to have been on its way. */
  synchronized long ageMs(CustodyQueue lane) {
    Waiting packets = waiting.get(lane);
    return packets == null ? 0 : packets.ageMs;
  }

  /** Takes the lane's oldest packet from that index on, if it has any. */
  public synchronized OptionalLong take(CustodyQueue lane, long from) {
    Waiting packets = waiting.get(lane);
    if (packets == null) {
      return OptionalLong.empty();
    }
    Ranges indexes = packets.indexes;
    OptionalLong first = from == 0 ? OptionalLong.of(indexes.first()) : peek(lane, from);
    first.ifPresent(index -> indexes.remove(index, index + 1));
    if (indexes.isEmpty()) {
      waiting.remove(lane);
      unassign(lane);
    }
    return first;
  }

  /** The lane's oldest packet from that index on, which stays there. */
  synchronized OptionalLong peek(CustodyQueue lane, long from) {
    Waiting packets = waiting.get(lane);
    if (packets != null) {
      for (Ranges.Run run : packets.indexes.runs()) {
        if (run.to() > from) {
          return OptionalLong.of(Math.max(from, run.from()));
        }
      }
    }
    return OptionalLong.empty();
  }

  /** A packet that was taken has left. */
  public synchronized void sent(CustodyQueue lane, int bytes, long now) {
    if (lane.priority() == Packet.REPLY_PRIORITY && lane.previous().equals(topology.self())) {
      countAgainstCapBeyond(lane.destination(), bytes + Sizes.OVERHEAD_BYTES, now);
    }
    if (lane.priority() >= Packet.REPLY_PRIORITY && !lane.shared()) {
      Overflow overflow = overflows.get(flowOf(lane));
      if (overflow != null) {
        overflow.sent(bytes, flowBytes(lane) > 0, now);
      }
    }
  }

  private void countAgainstCapBeyond(String destination, int bytes, long now) {
    List<Hop> hops =
        choice(destination, topology.self(), now).route.map(Route::hops).orElse(List.of());
    for (int i = 1; i < hops.size(); i++) {
      if (cap(hops.get(i)) > 0) {
        long wordMs = 2 * (hops.get(i - 1).arrivalMs() - hops.getFirst().departureMs());
        rations.replied(destination, bytes, cap(hops.get(i)), wordMs, now);
        return;
      }
    }
  }

  /** A neighbour may tell of a cap that our newer plan has lifted. */
  public synchronized boolean plansCap(String from, String destination, long now) {
    return topology.routes().route(from, destination, now).stream()
        .flatMap(route -> route.hops().stream())
        .anyMatch(hop -> cap(hop) > 0);
  }

  /** 0 if it has none. */
  private long cap(Hop hop) {
    return topology
        .routes()
        .plan()
        .currentOrNext(hop.from(), hop.to(), hop.departureMs())
        .map(Window::maxBytesPerDay)
        .orElse(0L);
  }

  /** How much later than by the quickest way the bulk that we have just sent there may arrive. */
  public synchronized long lateMs(String destination) {
    List<String> key = List.of(destination, topology.self());
    Route round = uncapped.getOrDefault(key, Optional.empty()).orElse(null);
    if (round != null) {
      return round.arrivalMs() - round.departureMs();
    }
    Overflow overflow =
        overflows.get(new CustodyQueue(Packet.BULK_PRIORITY, destination, topology.self()));
    long lately = clock.now() - clock.during(LATELY_REAL_MS);
    return overflow == null || overflow.usedSince(lately).isEmpty() ? 0 : overflow.lateMs();
  }

  /**
   * Our packets for that island have gone unanswered for so long. Nobody can find a one-way link
   * silent, so those on their way are doubted, if there is another.
   */
  public synchronized void unanswered(String destination, long forMs) {
    long now = clock.now();
    String self = topology.self();
    Routes routes = topology.routes();
    List<Route> wider =
        overflowsOf(destination, self)
            .flatMap(overflow -> overflow.usedSince(now - 2 * forMs).stream())
            .toList();
    List<Leg> oneWay =
        Stream.concat(choice(destination, self, now).route.stream(), wider.stream())
            .flatMap(route -> route.legs().stream())
            .filter(leg -> routes.plan().isOneWay(leg, now))
            .distinct()
            .toList();
    if (!oneWay.isEmpty()) {
      Set<Leg> barred = new HashSet<>(outages.failed());
      barred.addAll(oneWay);
      routes
          .routeWithout(self, destination, now, barred)
          .ifPresent(other -> outages.doubt(oneWay, forMs, other.arrivalMs() - now));
    }
  }

  /**
   * Whether a flight's packets would now arrive by another custodian before its report is overdue.
   * Their acknowledgement is awaited first, since their source sends none again that has one.
   */
  synchronized boolean hasBetterWay(Flight flight, Timing.Answer report, long now) {
    CustodyQueue lane = flight.lane();
    Choice choice =
        choice(lane.destination(), lane.shared() ? topology.self() : lane.previous(), now);
    return choice
            .way
            .filter(
                way ->
                    !way.custodian.equals(flight.neighbour())
                        && !silent.contains(way.custodian)
                        && way.window.isOpen(now))
            .isPresent()
        && choice
            .route
            .filter(route -> route.arrivalMs() < report.overdue() - report.margin())
            .isPresent()
        && topology
            .routes()
            .roundTrip(topology.self(), lane.destination(), flight.sentAt())
            .stream()
            .anyMatch(
                back ->
                    now
                        > back
                            + report.margin()
                            + Math.clamp((back - flight.sentAt()) / 8, ACK_MS, 3 * ACK_MS));
  }

  synchronized void setSilent(String neighbour, boolean isSilent) {
    if (!(isSilent ? silent.add(neighbour) : silent.remove(neighbour))) {
      return;
    }
    silentInOrder = null;
    if (!isOwnLeaf(neighbour)) {
      findObstructing();
    }
  }

  synchronized void setRefused(String neighbour, Set<Flow> flows) {
    if (full.set(neighbour, flows)) {
      unassigned.addAll(waiting.keySet());
    }
  }

  /** Those of the lanes for which the neighbour has room. */
  synchronized List<CustodyQueue> takenBy(String neighbour, List<CustodyQueue> lanes) {
    List<CustodyQueue> taken = new ArrayList<>(lanes);
    taken.removeIf(lane -> full.refuses(neighbour, lane, topology));
    return taken;
  }

  synchronized void setHold(String neighbour, Hold hold) {
    holds.put(neighbour, hold);
  }

  public synchronized Hold hold(String neighbour) {
    return holds.getOrDefault(neighbour, Hold.NONE);
  }

  public synchronized List<String> silent() {
    if (silentInOrder == null) {
      silentInOrder = silent.stream().sorted().toList();
    }
    return silentInOrder;
  }

  public synchronized int silentCount() {
    return silent.size();
  }

  /** Routes the lanes that have new packets or may have a new way, and gives their custodians. */
  public synchronized Set<String> assign(long now) {
    if (!failed.equals(outages.failed())) {
      forgetRoutes();
    }
    failed = outages.failed();
    Set<String> concerned = new TreeSet<>();
    for (CustodyQueue lane : unassigned) {
      if (waiting.containsKey(lane)) {
        concerned.add(assign(lane, now));
      }
    }
    unassigned.clear();
    concerned.remove(NOWHERE);
    return concerned;
  }

  private String assign(CustodyQueue lane, long now) {
    String custodian =
        (lane.shared() ? sharedWay(lane, now) : wayBack(lane, now).or(() -> way(lane, now)))
            .map(Way::custodian)
            .orElse(NOWHERE);
    if (!custodian.equals(custodians.get(lane)) && waiting.containsKey(lane)) {
      unassign(lane);
      custodians.put(lane, custodian);
      assigned.computeIfAbsent(custodian, _ -> new TreeSet<>()).add(lane);
    }
    return custodian;
  }

  private void unassign(CustodyQueue lane) {
    String custodian = custodians.remove(lane);
    if (custodian != null) {
      requireNonNull(assigned.get(custodian)).remove(lane);
    }
  }

  /**
   * The lanes that wait for a custodian, by priority. Those with another way now are left to {@link
   * #assign}.
   */
  public synchronized List<CustodyQueue> lanesOf(String custodian, long now) {
    List<CustodyQueue> lanes = new ArrayList<>();
    for (CustodyQueue lane :
        List.copyOf(assigned.getOrDefault(custodian, Collections.emptySortedSet()))) {
      (assign(lane, now).equals(custodian) ? lanes : unassigned).add(lane);
    }
    return lanes;
  }

  /** Has the next {@link #assign} try the lanes again that have no way. */
  public synchronized void retryUnrouted() {
    unassigned.addAll(assigned.getOrDefault(NOWHERE, Collections.emptySortedSet()));
  }

  public synchronized boolean hasUnassigned() {
    return !unassigned.isEmpty();
  }

  /**
   * Has a multicast packet that was taken sorted again, if its custodian has no room for one of its
   * addressees. Returns whether that is so.
   */
  synchronized boolean splitIfRefused(CustodyQueue lane, long index, Packet packet) {
    Set<Flow> refused = full.refusedBy(lane.destination());
    boolean splits =
        MulticastPacket.of(packet).addressees().stream()
            .anyMatch(each -> refused.contains(new Flow(each.number(), lane.priority())));
    if (splits) {
      astray.computeIfAbsent(lane, _ -> new Ranges()).add(index, index + 1);
    }
    return splits;
  }

  /** The node numbers for which the custodians of these multicast packets have no room. */
  public synchronized List<Long> refusedOf(List<Progress.Release> runs) {
    return runs.stream()
        .map(Progress.Release::lane)
        .distinct()
        .flatMap(
            lane ->
                full.refusedBy(lane.destination()).stream()
                    .filter(flow -> flow.priority() == lane.priority()))
        .map(Flow::destination)
        .distinct()
        .sorted()
        .toList();
  }

  /** Takes up to so many of the multicast packets that are to be sorted again. */
  public synchronized List<Progress.Release> takeAstray(int most) {
    List<Progress.Release> taken = new ArrayList<>();
    for (long left = most; left > 0 && !astray.isEmpty(); ) {
      var first = requireNonNull(astray.firstEntry());
      long from = first.getValue().first();
      for (Ranges.Run run : first.getValue().remove(from, from + left)) {
        taken.add(new Progress.Release(first.getKey(), run.from(), run.to()));
        left -= run.to() - run.from();
      }
      astray.values().removeIf(Ranges::isEmpty);
    }
    return taken;
  }

  /**
   * The neighbour that sent packets for a contact that they have missed may have a sooner way than
   * any onward. They go back to it if that is a short hop.
   */
  private Optional<Way> wayBack(CustodyQueue lane, long now) {
    Waiting packets = requireNonNull(waiting.get(lane));
    long lately = now - Math.max(STRANDED_MS, clock.during(STRANDED_REAL_MS));
    Routes routes = topology.routes();
    if (routes
        .plan()
        .current(topology.self(), lane.destination(), lately)
        .filter(window -> window.endMs() <= now)
        .isPresent()) {
      packets.strandedBelow = packets.indexes.end();
    }
    if (packets.indexes.first() >= packets.strandedBelow) {
      return Optional.empty();
    }
    Optional<Way> back =
        routes
            .route(topology.self(), lane.destination(), now, 0, silent)
            .filter(route -> route.next().equals(lane.previous()))
            .filter(route -> 2 * (route.hops().getFirst().arrivalMs() - now) < Timing.SHORT_HOP_MS)
            .filter(route -> Collections.disjoint(route.legs(), failed))
            .flatMap(this::start);
    if (back.isEmpty()) {
      packets.strandedBelow = 0;
    }
    return back;
  }

  /**
   * Multicast packets wait for a contact only if they were sorted for that one, and never for the
   * silent.
   */
  private Optional<Way> sharedWay(CustodyQueue lane, long now) {
    String custodian = lane.destination();
    Way way =
        choice(custodian, custodian, now)
            .way
            .filter(each -> each.custodian.equals(custodian) && !silent.contains(custodian))
            .orElse(null);
    if (way != null
        && (way.window.equals(booked.put(lane, way.window)) || way.window.isOpen(now))) {
      return Optional.of(way);
    }
    unassign(lane);
    Ranges lost = astray.computeIfAbsent(lane, _ -> new Ranges());
    requireNonNull(waiting.remove(lane))
        .indexes
        .runs()
        .forEach(run -> lost.add(run.from(), run.to()));
    return Optional.empty();
  }

  public synchronized long count(CustodyQueue lane) {
    Waiting packets = waiting.get(lane);
    return packets == null ? 0 : packets.indexes.size();
  }

  /**
   * Only our own packets for that destination, and our multicast packets on its way, count against
   * it.
   */
  public synchronized long room(String destination, int priority) {
    long now = clock.now();
    Way way = way(new CustodyQueue(priority, destination, topology.self()), now).orElse(null);
    if (way == null) {
      return 0;
    }
    // Multicast packets do not go round a cap.
    String usual =
        rations.isEmpty()
            ? way.custodian
            : custodian(destination)
                .filter(each -> isCapped(each, destination))
                .orElse(way.custodian);
    long multicastPackets = 0;
    for (int before = 0; before <= priority; before++) {
      CustodyQueue lane = CustodyQueue.shared(before, usual, topology.self());
      multicastPackets += count(lane) + astray.getOrDefault(lane, new Ranges()).size();
    }
    return Math.max(
        0, ownRoom(destination, priority, way, now) - multicastPackets * Packet.MAX_BYTES);
  }

  /**
   * The next custodian towards a destination that would have room but for our multicast packets.
   */
  public synchronized Optional<String> openWay(String destination, int priority) {
    long now = clock.now();
    return way(new CustodyQueue(priority, destination, topology.self()), now)
        .filter(way -> ownRoom(destination, priority, way, now) > 0)
        .map(Way::custodian);
  }

  /** The next custodian of our replies for a destination. */
  public synchronized Optional<String> custodian(String destination) {
    return custodian(destination, Packet.REPLY_PRIORITY);
  }

  public synchronized Optional<String> custodian(String destination, int priority) {
    return way(new CustodyQueue(priority, destination, topology.self()), clock.now())
        .map(Way::custodian);
  }

  /** Whether a cap binds on the way by this custodian, here or further on. */
  public boolean isCapped(String custodian, String destination) {
    return rations.binds(custodian) || rations.beyondUntil(custodian, destination) > clock.now();
  }

  /** A change that could only wait is better written later, from what is current then. */
  private long ownRoom(String destination, int priority, Way way, long now) {
    Window window = way.window;
    long ahead = Math.max(AHEAD_MS, clock.during(AHEAD_REAL_MS));
    if (window.startMs() > now + ahead
        || full.refuses(
            way.custodian, new CustodyQueue(priority, destination, topology.self()), topology)
        || (priority >= Packet.REPLY_PRIORITY && hold(way.custodian) != Hold.NONE)) {
      return 0;
    }
    long soon = window.bytesBetween(now, Math.max(now, window.startMs()) + ahead);
    long room = Math.min(MAX_ROOM_BYTES, soon);
    for (int before = 0; before <= priority; before++) {
      room -= count(new CustodyQueue(before, destination, topology.self())) * Packet.MAX_BYTES;
    }
    return room;
  }

  /** What a custodian has no room for goes round it, or waits for it if there is no other way. */
  private Optional<Way> way(CustodyQueue lane, long now) {
    Optional<Way> usual = wayIgnoringRoom(lane, now);
    if (usual.isEmpty()
        || !full.refuses(usual.get().custodian, lane, topology)
        || usual.get().custodian.equals(lane.destination())
        || !mayDetour(lane.destination(), lane.previous())) {
      return usual;
    }
    return choice(lane.destination(), lane.previous(), now)
        .route
        .flatMap(quickest -> full.round(lane, quickest, obstructing, topology, now))
        .flatMap(this::start)
        .or(() -> usual);
  }

  /** What a cap holds back takes an open way with none, if that delivers before the cap eases. */
  private Optional<Way> wayIgnoringRoom(CustodyQueue lane, long now) {
    Optional<Way> usual = wayIgnoringCaps(lane, now);
    if (rations.isEmpty()
        || usual.isEmpty()
        || isOwnLeaf(lane.destination())
        || !mayDetour(lane.destination(), lane.previous())) {
      return usual;
    }
    long heldUntil = rations.holdsUntil(usual.get().custodian, lane, isHurried(lane));
    return heldUntil <= now
        ? usual
        : uncapped
            .computeIfAbsent(
                List.of(lane.destination(), lane.previous()), _ -> routeWithNoCap(lane, now))
            .filter(route -> route.arrivalMs() < heldUntil)
            .flatMap(this::start)
            .filter(round -> round.window.isOpen(now))
            .or(() -> usual);
  }

  private Optional<Route> routeWithNoCap(CustodyQueue lane, long now) {
    Routes routes = topology.routes();
    Predicate<Hop> unfit = hop -> closedTo(lane.previous()).test(hop.leg()) || cap(hop) > 0;
    Set<Leg> barred = new HashSet<>();
    Optional<Route> route = routes.route(topology.self(), lane.destination(), now);
    while (route.isPresent()
        && barred.addAll(route.get().hops().stream().filter(unfit).map(Hop::leg).toList())) {
      route = routes.routeWithout(topology.self(), lane.destination(), now, barred);
    }
    return route;
  }

  private Optional<Way> wayIgnoringCaps(CustodyQueue lane, long now) {
    Choice choice = choice(lane.destination(), lane.previous(), now);
    if (lane.priority() < Packet.REPLY_PRIORITY
        || choice.route.isEmpty()
        || !mayDetour(lane.destination(), lane.previous())) {
      return choice.way;
    }
    long bytes = flowBytes(lane);
    CustodyQueue key = flowOf(lane);
    if (bytes > 0 && !overflows.containsKey(key)) {
      // A host may wait for the next reply, which would be queued about this long anyway.
      long mostLateMs = key.priority() == Packet.REPLY_PRIORITY ? AHEAD_MS : Long.MAX_VALUE;
      overflows.put(
          key,
          new Overflow(
              topology.routes(),
              choice.route.get(),
              closedTo(lane.previous()),
              mostLateMs,
              choice.madeAt));
    }
    return Optional.ofNullable(overflows.get(key))
        .flatMap(overflow -> overflow.route(bytes, now))
        .flatMap(this::start)
        .filter(wider -> wider.window.isOpen(now))
        .or(() -> choice.way);
  }

  /** The first of the lanes that overflow together with this one: all bulk, or the replies. */
  private static CustodyQueue flowOf(CustodyQueue lane) {
    return new CustodyQueue(
        Math.min(lane.priority(), Packet.BULK_PRIORITY), lane.destination(), lane.previous());
  }

  private Stream<Overflow> overflowsOf(String destination, String previous) {
    return Stream.of(Packet.REPLY_PRIORITY, Packet.BULK_PRIORITY)
        .flatMap(
            priority ->
                Stream.ofNullable(
                    overflows.get(new CustodyQueue(priority, destination, previous))));
  }

  private long flowBytes(CustodyQueue lane) {
    int last = lane.priority() < Packet.BULK_PRIORITY ? lane.priority() : Packet.LOWEST_PRIORITY;
    long packets = 0;
    for (int priority = flowOf(lane).priority(); priority <= last; priority++) {
      packets += count(new CustodyQueue(priority, lane.destination(), lane.previous()));
    }
    return packets * Packet.MAX_BYTES;
  }

  private Predicate<Leg> closedTo(String previous) {
    return leg -> leg.to().equals(previous) || silent.contains(leg.to()) || failed.contains(leg);
  }

  private static boolean mayDetour(String destination, String previous) {
    return !previous.isEmpty() && !previous.equals(destination);
  }

  private Choice choice(String destination, String previous, long now) {
    List<String> key = List.of(destination, previous);
    Choice choice = choices.get(key);
    if (choice == null || now >= choice.until || now < choice.madeAt) {
      choice = choose(destination, previous, now);
      choices.put(key, choice);
      uncapped.remove(key);
      choice.route.ifPresent(
          quickest ->
              overflowsOf(destination, previous)
                  .forEach(
                      overflow ->
                          overflow.renew(topology.routes(), quickest, closedTo(previous), now)));
    }
    return choice;
  }

  private Choice choose(String destination, String previous, long now) {
    Optional<Route> usual = route(destination, previous, now);
    Optional<Detour> detour =
        usual
            .filter(_ -> mayDetour(destination, previous))
            .map(found -> Detour.find(topology, outages, silent, found, now))
            .filter(found -> !found.obstacles().isEmpty());
    detour.ifPresent(found -> spread(found, previous));
    Optional<Route> route = detour.flatMap(Detour::route).or(() -> usual);
    Optional<Way> way = route.flatMap(this::start);
    long soon = now + Math.max(ROUTE_MS, clock.during(ROUTE_REAL_MS));
    // A detour becomes worth taking as an outage goes on, also between contacts.
    long until =
        way.map(Way::window)
            .map(
                window ->
                    Math.min(
                        window.endMs(),
                        detour.isPresent() ? soon : Math.max(window.startMs(), soon)))
            .orElse(soon);
    return new Choice(route, way, now, until);
  }

  /** Otherwise the custodians before and after us would send the packets into the same outage. */
  private void spread(Detour detour, String previous) {
    if (!previous.equals(topology.self())) {
      outages.concern(previous, detour.obstacles());
    }
    detour
        .route()
        .flatMap(topology::nextCustodian)
        .ifPresent(next -> outages.concern(next, detour.obstacles()));
  }

  /**
   * Packets go back where they came from only when every way onward is silent. That custodian then
   * avoids us in turn, and so takes the other route.
   */
  private Optional<Route> route(String destination, String previous, long now) {
    if (previous.isEmpty()) {
      return topology.routes().route(topology.self(), destination, now);
    }
    if (previous.equals(destination)) {
      return topology
          .between(topology.self(), destination, now)
          .filter(_ -> !silent.contains(destination))
          .or(() -> route(destination, topology.self(), now));
    }
    Set<String> back = previous.equals(topology.self()) ? Set.of() : Set.of(previous);
    Set<String> both = new HashSet<>(obstructing);
    both.addAll(back);
    return Stream.of(both, obstructing, back, Set.<String>of())
        .distinct()
        .flatMap(
            avoid -> topology.routes().route(topology.self(), destination, now, 0, avoid).stream())
        .findFirst();
  }

  private Optional<Way> start(Route route) {
    return topology
        .nextCustodian(route)
        .flatMap(custodian -> topology.firstWindow(route).map(first -> new Way(custodian, first)));
  }
}
