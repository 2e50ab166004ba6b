package interisland.dtn.link;

import static interisland.dtn.link.Transmitter.BUSY_POLL_MS;
import static interisland.dtn.link.Transmitter.POLL_MS;

import interisland.base.codec.MalformedException;
import interisland.base.health.AlarmKind;
import interisland.base.health.Alarms;
import interisland.base.heap.HeapBudget;
import interisland.base.store.DiskRoom;
import interisland.base.time.Loop;
import interisland.base.time.MissionClock;
import interisland.dtn.link.coding.CodingMemory;
import interisland.dtn.link.coding.Encoder;
import interisland.dtn.link.custody.Custody;
import interisland.dtn.link.custody.CustodyQueue;
import interisland.dtn.link.custody.Flight;
import interisland.dtn.link.custody.Notices;
import interisland.dtn.link.custody.Progress;
import interisland.dtn.link.custody.ProgressDraft;
import interisland.dtn.link.custody.Transit;
import interisland.dtn.link.frame.Arrival;
import interisland.dtn.link.frame.Flow;
import interisland.dtn.link.frame.Frame;
import interisland.dtn.link.frame.MulticastPacket;
import interisland.dtn.link.frame.Packet;
import interisland.dtn.link.hop.Backlog;
import interisland.dtn.link.hop.HopReceiver;
import interisland.dtn.link.hop.HopSender;
import interisland.dtn.link.pacing.Rations;
import interisland.dtn.link.routing.LinkChoice;
import interisland.dtn.link.routing.Outages;
import interisland.dtn.link.routing.Timing;
import interisland.dtn.link.routing.Topology;
import interisland.dtn.link.wire.ConvergenceLayer;
import interisland.federation.plan.Leg;
import interisland.federation.plan.Window;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * Moves packets between one party's custody and its neighbours'. Every node of the party receives;
 * the one that leads also sends. Its loop owns it, except where a method says otherwise.
 */
public final class Link {
  /** What a link borrows from its node. */
  public record Surroundings(
      Loop loop,
      MissionClock clock,
      RandomGenerator random,
      Alarms alarms,
      ConvergenceLayer wire) {}

  /** Whoever keeps the party's custody. It is called on the link's loop. */
  public interface Keeper {
    /** Returns false to turn the packet away; otherwise calls {@link #settled} later. */
    boolean arrived(Arrival arrival);

    /** It decides which packets are offered: see {@link Admission}. */
    DiskRoom room();

    /** Whether it has no use for any packet. Neighbours are then given no sign of life. */
    default boolean isFull() {
      return false;
    }

    /** To be {@link Transit#record recorded}. Losing it only makes packets go twice. */
    void progressed(Progress progress);

    /** Ends once the link has been given the topology as the party now knows it. It may fail. */
    CompletableFuture<?> caughtUp();

    /** Brings a note to {@link #overheard} at the node that leads, if there is another. */
    default void tellLeader(byte[] note) {}
  }

  /** Bounds what a new leader sends again. */
  private static final long PROGRESS_MS = 500;

  private static final AlarmKind LOSSY = AlarmKind.LINK_LOSSY;

  private static final long REST_MS = 3 * Encoder.MAX_AGE_MS;

  /** A silent neighbour with nothing due rests this long for each one that is silent. */
  private static final long REST_A_SILENT_MS = 5;

  private static final long MAX_SILENT_REST_MS = 15_000;

  /** Datagrams in one millisecond: about 700 Mbit/s. */
  private static final int MAX_BURST = 64;

  /**
   * Multicast packets sorted again in one step: about 700 kB, which may become 64 times as much.
   */
  private static final int MAX_ASTRAY = 512;

  /** Idle neighbours that are tidied in turn, each time. */
  private static final int TIDIED_IN_TURN = 64;

  private final Surroundings node;
  private final Custody custody;
  private final Keeper keeper;
  private final ClockSteps steps;
  private final Outages outages;
  private final Backlog backlog;
  private final BundleFraming envelopes;
  private final NavigableMap<String, Neighbour> neighbours = new TreeMap<>();

  /** The neighbours that were visited or heard since the last {@link #tidy}. */
  private final Set<Neighbour> untidy = new LinkedHashSet<>();

  private final CodingMemory memory =
      new CodingMemory(
          HeapBudget.PROCESS, () -> neighbours.values().stream().flatMap(Neighbour::sessions));
  private final LinkChoice choice;
  private final Agenda agenda = new Agenda();
  private final Hearsay hearsay = new Hearsay();
  private final Caps caps;
  private final Transmitter transmitter;
  private final Probes probes;
  private final Rations rations = new Rations();
  private final Set<String> doubted = new HashSet<>();
  private final AtomicBoolean woken = new AtomicBoolean();
  private final AtomicInteger leadsQueued = new AtomicInteger();
  private Topology topology;
  private ProgressDraft progress = new ProgressDraft();
  private List<String> reportedSilent = List.of();
  private String lastTidied = "";
  private boolean leading;

  /** Whether a link that has failed is left out of the topology's plan. */
  private boolean avoiding;

  private long tickAt = Long.MAX_VALUE;
  private long tickedAt;

  public Link(Topology topology, Custody custody, Keeper keeper, Surroundings node) {
    this.topology = topology;
    this.custody = custody;
    this.keeper = keeper;
    this.node = node;
    this.steps = new ClockSteps(node.loop(), node.clock());
    this.outages = new Outages(topology.self(), node.clock(), this::isOneWay);
    this.backlog = new Backlog(topology, node.clock(), outages, rations);
    this.envelopes = new BundleFraming(node.alarms(), node.random(), this::examine);
    LinkContext context = new Context();
    this.caps = new Caps(context, node, custody, backlog, rations);
    this.transmitter = new Transmitter(context, node, envelopes, caps, this::reportProgress);
    this.probes = new Probes(context, node, custody, keeper, caps, transmitter);
    this.choice = new LinkChoice(topology, node.clock(), node.alarms(), probes);
    node.wire()
        .numberWith(
            party -> Optional.of(party).filter(this.topology::has).map(this.topology::number));
    node.wire().greetWith(party -> transmitter.forConnection(party, new Frame.Probe(false)));
    node.wire()
        .challengeWith(
            (party, challenge) -> transmitter.forConnection(party, new Frame.Check(challenge)));
    custody.onReplaced(backlog::withdraw);
    node.loop().repeat(PROGRESS_MS, this::tidy);
  }

  /** Any thread may call. */
  public void use(Topology next) {
    backlog.use(next);
    node.loop()
        .execute(
            () -> {
              rations.forgetHeard(); // the new plan may have lifted them
              choice.use(next);
              replan();
            });
  }

  private void replan() {
    topology = choice.usable();
    if (avoiding || choice.avoidsAny()) {
      backlog.use(topology);
    }
    avoiding = choice.avoidsAny();
    for (Neighbour neighbour : neighbours.values()) {
      neighbour.timing = new Timing(topology, neighbour.name, node.clock(), neighbour.ways);
      neighbour.sender.planChanged();
    }
    activateAll();
  }

  /** Starts sending, from where the custody says that the last sender was. Any thread may call. */
  public void lead(Custody.Snapshot snapshot) {
    leadsQueued.incrementAndGet();
    node.loop()
        .execute(
            () -> {
              leading = true;
              caps.forgetSpending();
              progress = new ProgressDraft();
              reportedSilent = snapshot.silent();
              Map<String, List<Flight>> flights =
                  snapshot.flights().stream()
                      .collect(
                          Collectors.groupingBy(
                              Flight::neighbour, TreeMap::new, Collectors.toList()));
              flights.forEach((name, its) -> neighbour(name).sender.inherit(its, snapshot.held()));
              snapshot
                  .held()
                  .forEach(
                      (lane, held) ->
                          held.runs().forEach(run -> backlog.offer(lane, run.from(), run.to())));
              leadsQueued.decrementAndGet();
              activateAll();
            });
  }

  /** Stops sending. Any thread may call. */
  public void follow() {
    backlog.clear();
    node.loop()
        .execute(
            () -> {
              leading = false;
              choice.forget();
              if (avoiding) {
                replan();
              }
              transmitter.dropHeld();
              probes.stopLeading();
              neighbours
                  .values()
                  .forEach(neighbour -> neighbour.sender = newSender(neighbour.name));
            });
  }

  /**
   * Queues a packet that was added to the custody since {@link #lead}. Any thread may call.
   *
   * @param ageMs the least time that its contents have been on their way, or 0 if not known
   */
  public void offer(CustodyQueue lane, long index, long ageMs) {
    if (leadsQueued.get() == 0) {
      backlog.offer(lane, index, index + 1, ageMs);
    } else {
      // The loop may still be sending for an earlier lead, and would forget the packet with it.
      node.loop().execute(() -> backlog.offer(lane, index, index + 1));
    }
    if (!woken.getAndSet(true)) {
      node.loop()
          .execute(
              () -> {
                woken.set(false);
                tickIn(0);
              });
    }
  }

  /** Has a cap count a lane's packets below this index as urgent. Any thread may call. */
  public void hurry(CustodyQueue lane, long below) {
    backlog.hurry(lane, below);
  }

  /** How many more bytes of ours could leave for there within seconds. Any thread may call. */
  public long room(String destination, int priority) {
    // Changes that are written later share one message.
    return priority >= Packet.BULK_PRIORITY && caps.holds(destination, priority)
        ? 0
        : backlog.room(destination, priority);
  }

  /**
   * The neighbour through which they would leave, were it not for multicast packets. Any thread may
   * call.
   */
  public Optional<String> openWay(String destination, int priority) {
    return priority >= Packet.BULK_PRIORITY && caps.holds(destination, Packet.REPLY_PRIORITY)
        ? Optional.empty()
        : backlog.openWay(destination, priority);
  }

  /** How many of a lane's packets wait to leave. Any thread may call. */
  public long queued(CustodyQueue lane) {
    return backlog.count(lane);
  }

  /** See {@link Caps#isRationed}. Any thread may call. */
  public boolean isRationed(String destination) {
    return caps.isRationed(destination);
  }

  /** See {@link Caps#isHeldFurtherOn}. Any thread may call. */
  public boolean isHeldFurtherOn(String destination) {
    return caps.isHeldFurtherOn(destination);
  }

  /** See {@link Notices#isOutOfReach}. Any thread may call. */
  public boolean isOutOfReach(String neighbour) {
    return backlog.hold(neighbour) == Backlog.Hold.INVITED;
  }

  /** The links, ours or further on, that are known to have failed. Any thread may call. */
  public Set<Leg> failedLinks() {
    return outages.failed();
  }

  /**
   * Our messages to that island are lost, and none has arrived for so long. Any thread may call.
   */
  public void unanswered(String destination, long forMs) {
    backlog
        .custodian(destination)
        .ifPresent(
            next ->
                node.loop()
                    .execute(
                        () -> {
                          long now = node.clock().now();
                          long back =
                              topology
                                  .routes()
                                  .roundTrip(topology.self(), destination, now)
                                  .orElse(now);
                          aimElsewhere(neighbour(next), back - now, now);
                        }));
    backlog.unanswered(destination, forMs);
  }

  /**
   * On a link with no way back, takes the next address unless the present one is still on trial.
   */
  private void aimElsewhere(Neighbour neighbour, long roundTripMs, long now) {
    Window window = neighbour.timing.window(now).orElse(null);
    if (window != null && neighbour.isAimedBlind() && neighbour.aim.moveOn(roundTripMs, now)) {
      node.wire().silent(transmitter.wireName(window));
    }
  }

  /**
   * How much later than by the quickest way the bulk that has just left for there may arrive. Any
   * thread may call.
   */
  public long lateMs(String destination) {
    return backlog.lateMs(destination);
  }

  /** Takes a datagram from a wire that has no addresses. */
  public Optional<String> receive(byte[] datagram) {
    return receive(datagram, "");
  }

  /** Takes any datagram. Returns the neighbour that is proven to have sent it, if any. */
  public Optional<String> receive(byte[] datagram, String address) {
    long now = node.clock().now();
    BundleFraming.Opened opened = envelopes.open(topology, datagram, address, now).orElse(null);
    if (opened == null) {
      return Optional.empty();
    }
    Neighbour neighbour = neighbour(opened.neighbour());
    probes.heardHere(neighbour, now);
    if (leading) {
      hearsay.had(opened);
      caps.countAcknowledgement(neighbour, now);
    } else {
      hearsay.noteOn(opened).ifPresent(keeper::tellLeader);
      probes.tryForLeader(neighbour, now);
    }
    if (opened.frame() instanceof Frame.Echo echo && choice.knows(neighbour.name, echo.via())) {
      node.wire().cameBy(echo.via(), true);
    } else if (!neighbour.via.isEmpty()
        && neighbour.timing.window(now).filter(used -> used.channel().backup()).isPresent()) {
      node.wire().cameBy(neighbour.via, false); // a NAT may have moved it
    }
    long confirmed = neighbour.sender.confirmed();
    take(neighbour, opened.frame(), opened.tag(), datagram.length, now);
    if (neighbour.sender.confirmed() > confirmed) {
      node.wire().proven(neighbour.name);
    }
    return Optional.of(neighbour.name);
  }

  /**
   * Takes what a follower {@link Keeper#tellLeader has told}.
   *
   * @param passLead has that follower lead in this node's place
   */
  public void overheard(byte[] note, Runnable passLead) {
    node.loop().schedule(Hearsay.WAIT_MS, () -> take(Hearsay.Note.read(note), passLead));
  }

  private void take(Hearsay.Note note, Runnable passLead) {
    if (!leading || !topology.knows(note.neighbour())) {
      return;
    }
    long now = node.clock().now();
    Neighbour neighbour = neighbour(note.neighbour());
    if (hearsay.take(note)) {
      neighbour.heard(note.tag(), now);
      note.frames().forEach(frame -> take(neighbour, frame, note.tag(), 0, now));
    }
    if (neighbour.sender.isSilent()) {
      probes.heardByFollower(neighbour, passLead, now);
    }
  }

  private void take(Neighbour neighbour, Frame frame, byte[] tag, int bytes, long now) {
    untidy.add(neighbour);
    try {
      neighbour.receive(frame, tag, bytes, now);
    } catch (MalformedException e) {
      envelopes.complain(neighbour.name, String.valueOf(e.getMessage()), now);
    }
    probes.take(neighbour, frame, now);
    if (frame instanceof Frame.Mark mark) {
      neighbour.owe(new Frame.Count(mark, envelopes.wireBytesFrom(neighbour.name), now));
    } else if (frame instanceof Frame.Echo echo && leading) {
      choice.heard(neighbour.name, echo);
    } else if (frame instanceof Frame.Ration ration) {
      caps.heard(neighbour, ration, now);
    }
    if (!frame.isData()) {
      activate(neighbour, BUSY_POLL_MS);
    } else if (neighbour.receiver.hasWork()) {
      activate(neighbour, transmitter.pollMs(neighbour.receiver.waitMs(now)));
    }
  }

  /** Says whether a packet that arrived, at any of the party's nodes, is now durable or refused. */
  public void settled(Arrival arrival, boolean durable) {
    Neighbour neighbour = neighbour(arrival.neighbour());
    neighbour
        .receiver
        .session(arrival.session())
        .settled(arrival.sequence(), durable, node.clock().now());
    activate(neighbour, BUSY_POLL_MS);
  }

  public List<NeighbourStatus> status() {
    return neighbours.values().stream().map(Neighbour::status).toList();
  }

  /** A gateway that replays its log has old keys, so it complains only of what fails afterwards. */
  private void examine(BundleFraming.Doubt doubt) {
    if (doubted.add(doubt.subject())) {
      var _ =
          keeper
              .caughtUp()
              .whenCompleteAsync(
                  (_, failure) -> {
                    if (failure == null && doubt.holds().test(topology)) {
                      envelopes.complain(doubt.subject(), doubt.cause(), node.clock().now());
                    }
                    node.loop().schedule(PROGRESS_MS, () -> doubted.remove(doubt.subject()));
                  },
                  node.loop());
    }
  }

  private boolean isOneWay(Leg leg) {
    return topology.routes().plan().isOneWay(leg, node.clock().now());
  }

  private void activate(Neighbour neighbour, long withinMs) {
    agenda.visitBy(neighbour.name, realMs() + withinMs);
    tickIn(withinMs);
  }

  private void activateAll() {
    topology.routes().plan().neighbours(topology.self()).stream()
        .filter(name -> needsKeepalives(name) && topology.knows(name))
        .forEach(name -> untidy.add(neighbour(name)));
    neighbours.values().stream().filter(Neighbour::hasWork).forEach(each -> activate(each, 0));
    tickIn(0);
  }

  private long realMs() {
    return realMs(node.loop());
  }

  static long realMs(Loop loop) {
    return loop.nanos() / 1_000_000;
  }

  private Neighbour neighbour(String name) {
    return neighbours.computeIfAbsent(
        name,
        _ ->
            new Neighbour(
                name,
                new HopReceiver(
                    name,
                    this::arrived,
                    () -> isFullFor(name),
                    flow -> admission().takesShared(flow, name, node.clock().now()),
                    memory),
                newSender(name),
                topology,
                node.clock(),
                outages));
  }

  private HopSender newSender(String name) {
    return new HopSender(name, node.random().nextInt(), custody, backlog, memory, () -> progress);
  }

  private boolean arrived(Arrival arrival) {
    MulticastPacket packet;
    try {
      packet = MulticastPacket.of(Packet.read(arrival.packet()));
      if (packet.label().source() == 0) {
        throw new MalformedException("a packet has no source");
      }
    } catch (MalformedException _) {
      envelopes.complain(arrival.neighbour(), "it sends malformed packets", node.clock().now());
      return false;
    }
    // A packet is kept for all of its addressees or for none, since its sender then lets it go.
    long now = node.clock().now();
    List<Flow> refused = admission().refused(packet, arrival.neighbour(), now);
    refused.forEach(flow -> neighbour(arrival.neighbour()).receiver.refused(flow, now));
    if (!refused.isEmpty() && !topology.federation().isIsland(topology.self())) {
      neighbour(arrival.neighbour()).refusedAsRelay(topology, now);
    }
    return refused.isEmpty() && !shuns(arrival.neighbour()) && keeper.arrived(arrival);
  }

  private boolean isFullFor(String name) {
    return keeper.isFull() || shuns(name);
  }

  private boolean shuns(String name) {
    return keeper.room() != DiskRoom.AMPLE && neighbour(name).isShunned(node.clock().now());
  }

  private Admission admission() {
    return new Admission(keeper.room(), topology, custody);
  }

  /** Ticks are at least a millisecond apart, and only the earliest one asked for takes place. */
  private void tickIn(long delayMs) {
    long now = realMs();
    long at = Math.max(now + delayMs, Math.min(now, tickedAt) + 1);
    if (leading && at < tickAt) {
      tickAt = at;
      node.loop()
          .schedule(
              at - now,
              () -> {
                if (tickAt == at) {
                  tickAt = Long.MAX_VALUE;
                  tickedAt = at;
                  tick();
                }
              });
    }
  }

  private void tick() {
    if (!leading) {
      return;
    }
    long now = node.clock().now();
    long step = steps.forward(now);
    if (step > 0) {
      neighbours.values().forEach(neighbour -> neighbour.sender.clockStepped(step));
      activateAll();
    }
    long real = realMs();
    backlog.assign(now).forEach(name -> agenda.visitBy(name, real));
    outages.due().forEach(name -> agenda.visitBy(name, real));
    transmitter.shareAmong(agenda.size() - backlog.silentCount());
    Deque<Neighbour> turns = new ArrayDeque<>();
    for (String name : agenda.takeDue(real, MAX_BURST)) {
      Neighbour neighbour = neighbour(name);
      if (prepare(neighbour, now)) {
        turns.add(neighbour);
      } else {
        planVisit(neighbour, real, POLL_MS);
      }
    }
    for (int sent = 0; !turns.isEmpty() && sent < MAX_BURST; ) {
      Neighbour neighbour = turns.remove();
      long wait = transmitter.sendOne(neighbour, now);
      if (wait == 0) {
        sent++;
        turns.add(neighbour);
      } else {
        planVisit(neighbour, real, wait);
      }
    }
    turns.forEach(neighbour -> planVisit(neighbour, real, 1));
    // A packet or a datagram wakes an idle link at once, and tidy() looks for anything else.
    if (backlog.hasUnassigned()) {
      tickIn(0);
    } else if (agenda.nextAt() != Long.MAX_VALUE) {
      tickIn(Math.max(0, agenda.nextAt() - realMs()));
    }
  }

  /** Returns whether anything can be sent to the neighbour. */
  private boolean prepare(Neighbour neighbour, long now) {
    untidy.add(neighbour);
    neighbour.sender.leaveFailedWay(neighbour.timing, now);
    neighbour.timing.window(now).ifPresent(window -> noteLink(neighbour, window));
    neighbour
        .timing
        .window(now)
        .map(Window::to)
        .map(node.wire()::carrier)
        .ifPresent(neighbour.timing::setCarrier);
    List<CustodyQueue> waiting = backlog.lanesOf(neighbour.name, now);
    if (neighbour.sender.prepare(waiting, neighbour.timing, now)) {
      neighbour
          .timing
          .window(now)
          .filter(used -> used.to().equals(neighbour.name) || !carriesForOthers(used.to(), now))
          .map(transmitter::wireName)
          .ifPresent(node.wire()::silent);
    }
    waiting.forEach(lane -> caps.tellPrevious(neighbour, lane, now));
    boolean known = topology.knows(neighbour.name);
    if (!known && !waiting.isEmpty()) {
      envelopes.complain(neighbour.name, "packets wait for it, but it has no key", now);
    }
    return known;
  }

  private void noteLink(Neighbour neighbour, Window window) {
    if (!window.channel().via().equals(neighbour.via)) {
      if (choice.avoids(neighbour.name, neighbour.via)) {
        neighbour.sender.startAfresh();
      }
      neighbour.sender.rate.forget();
      neighbour.via = window.channel().via();
    }
  }

  private boolean needsKeepalives(String party) {
    Neighbour known = neighbours.get(party);
    return probes.needsKeepalives(party, known == null ? "" : known.via);
  }

  private boolean carriesForOthers(String agent, long now) {
    return neighbours.values().stream()
        .filter(other -> other.sender.isReached(now))
        .flatMap(other -> other.timing.window(now).stream())
        .anyMatch(window -> window.to().equals(agent));
  }

  /** However many neighbours are silent, together they get about 200 visits a second. */
  private void planVisit(Neighbour neighbour, long real, long waitMs) {
    if (neighbour.hasWork() || transmitter.isHolding(neighbour)) {
      boolean rests =
          waitMs >= POLL_MS
              && neighbour.sender.isSilent()
              && !neighbour.wasHeardSince(node.clock().now() - MAX_SILENT_REST_MS);
      long restMs =
          rests ? Math.min(MAX_SILENT_REST_MS, REST_A_SILENT_MS * backlog.silentCount()) : 0;
      agenda.visitBy(neighbour.name, real + Math.max(waitMs, restMs));
    }
  }

  private void tidy() {
    long now = node.clock().now();
    envelopes.clearOldAlarms(topology, now);
    outages.pass(PROGRESS_MS);
    hearsay.mentionAgain();
    rations.passTime(now);
    for (int i = Math.min(TIDIED_IN_TURN, neighbours.size()); i > 0; i--) {
      lastTidied =
          Objects.requireNonNullElse(neighbours.higherKey(lastTidied), neighbours.firstKey());
      untidy.add(neighbour(lastTidied));
    }
    for (Neighbour neighbour : untidy) {
      neighbour.receiver.restBefore(now - REST_MS - node.clock().during(PROGRESS_MS));
      neighbour.sender.closeFlight();
      neighbour.sender.divertUnreported(neighbour.timing, now);
      watchLoss(neighbour);
      caps.watch(neighbour, now);
      probes.keepAlive(neighbour, now);
      probes.tryPlannedWay(neighbour, now);
      if (neighbour.receiver.giveUpRide(now)) {
        activate(neighbour, 0);
      }
    }
    untidy.clear();
    if (leading) {
      if (choice.passTime(now)) {
        replan();
      }
      progress.passTurn();
      reportProgress();
      backlog.retryUnrouted();
      tickIn(0);
    }
  }

  private void watchLoss(Neighbour neighbour) {
    if (neighbour.sender.isSlowerThanPlanned() && topology.knows(neighbour.name)) {
      node.alarms()
          .raise(
              LOSSY,
              neighbour.name,
              "the link to it carries under half of the plan's rate, so messages are late. Check"
                  + " the link, or lower that rate");
    } else if (neighbour.sender.losesMost(node.clock().now()) && topology.knows(neighbour.name)) {
      node.alarms()
          .raise(
              LOSSY,
              neighbour.name,
              "over half of the packets sent to it are lost, so messages are late. Check the link,"
                  + " and that the plan's rate is no higher than what it really carries");
    } else {
      node.alarms().clear(LOSSY, neighbour.name);
    }
  }

  private void reportProgress() {
    List<String> silent = backlog.silent();
    List<Progress.Release> astray = backlog.takeAstray(MAX_ASTRAY);
    boolean crowded =
        topology.routes().plan().neighbourCount(topology.self()) > Timing.FEW_NEIGHBOURS;
    Progress taken = crowded ? progress.takeOverdue() : progress.takeAll();
    Progress all =
        new Progress(
            taken.begun(),
            taken.ended(),
            taken.released(),
            astray,
            backlog.refusedOf(astray),
            astray.isEmpty() && silent.equals(reportedSilent) ? null : silent,
            caps.takeNews());
    if (!all.isEmpty()) {
      reportedSilent = silent;
      keeper.progressed(all);
    }
  }

  private final class Context implements LinkContext {
    @Override
    public Topology topology() {
      return topology;
    }

    @Override
    public boolean isLeading() {
      return leading;
    }

    @Override
    public Neighbour neighbour(String name) {
      return Link.this.neighbour(name);
    }

    @Override
    public List<String> linksTo(String party) {
      return choice.linksTo(party);
    }

    @Override
    public void activate(Neighbour neighbour, long withinMs) {
      Link.this.activate(neighbour, withinMs);
    }
  }
}
