package interisland.dtn.stream;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.Cbor;
import interisland.base.health.AlarmKind;
import interisland.base.store.Keyspace;
import interisland.base.time.Loop;
import interisland.base.time.SetBack;
import interisland.cluster.log.Member;
import interisland.cluster.log.ReplicatedLog;
import interisland.cluster.state.StateContext;
import interisland.cluster.state.StateModule;
import interisland.dtn.link.Link;
import interisland.dtn.link.custody.Custody;
import interisland.dtn.link.custody.CustodyQueue;
import interisland.dtn.link.custody.MulticastSplitter;
import interisland.dtn.link.custody.Notices;
import interisland.dtn.link.custody.Progress;
import interisland.dtn.link.custody.Transit;
import interisland.dtn.link.frame.Arrival;
import interisland.dtn.link.frame.MulticastPacket;
import interisland.dtn.link.frame.Packet;
import interisland.dtn.link.hop.PulseTurns;
import interisland.dtn.link.routing.Topology;
import interisland.dtn.link.wire.ConvergenceLayer;
import interisland.federation.Federation;
import interisland.federation.plan.Routes;
import interisland.federation.trust.Keyring;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The transport of one island: its messages and its custody of packets as replicated state, and on
 * each node a link, which sends while that node leads. The state loop owns it.
 */
public final class StreamTransport implements Transport, StateModule<TransportCommand> {
  /** About 1.3 GB on one channel: twice what 2 Mbit/s holds in the longest round trip to Mars. */
  private static final long MAX_UNACKNOWLEDGED = StreamState.MAX_AHEAD / 2;

  private static final long ROLE_POLL_MS = 100;
  private static final long ALARM_POLL_MS = 10_000;
  private static final byte[] SENDER = Keyspace.POST.key(6).toBytes();

  private record Running(Link link, PacketBuffer intake, Loop loop) {
    void settled(Arrival arrival, long proposer, boolean durable) {
      intake.settled(arrival, proposer);
      link.settled(arrival, durable);
    }
  }

  private final StateContext replica;
  private final Supplier<Federation> federation;
  private final Supplier<Routes> routes;
  private final Supplier<Keyring> keyring;
  private final Custody custody;
  private final Transit transit;
  private final StreamTable correspondents;
  private final StreamState mail;
  private final Multicast circulars;
  private final LinkMeter meter;
  private final FullLinks fullLinks;
  private final Courier courier;
  private volatile @Nullable Topology topology;
  private Link.@Nullable Surroundings surroundings;
  private volatile @Nullable Running running;
  private Consumer<Packet> noticeReader = _ -> {};
  private BiConsumer<String, String> transitWatcher = (_, _) -> {};
  private boolean loaded;
  private @Nullable StreamLeader dispatcher;
  private boolean takingOver;

  /** Names this node's latest turn as the sender. It starts at a random number. */
  private long term;

  private BooleanSupplier logIsNeeded = () -> false;

  /** The suppliers read replicated state, and give the same objects until it changes. */
  public StreamTransport(
      StateContext replica,
      Supplier<Federation> federation,
      Supplier<Routes> routes,
      Supplier<Keyring> keyring) {
    this.replica = replica;
    this.federation = federation;
    this.routes = routes;
    this.keyring = keyring;
    this.custody =
        new Custody(
            replica.store(),
            Custody.MAX_PACKETS,
            (reference, offset, asSent) ->
                Outgoing.make(reference, offset, asSent, replica.store(), lastTopology()));
    this.transit = new Transit(custody, this::offer, replica.alarms(), replica.clock());
    this.correspondents = new StreamTable(replica);
    this.mail = new StreamState(replica, correspondents, this::topology, custody, this::offer);
    this.fullLinks = new FullLinks(replica.loop());
    this.courier = new Courier(replica, this::topology, custody);
    this.meter = new LinkMeter(replica);
    this.circulars = new Multicast(mail, correspondents);
  }

  /** The listener hears, while a command is applied, that this island has gone back in time. */
  public void onRollback(Runnable listener) {
    mail.onRollback(listener);
  }

  /** Slows the intake of bulk packets while the log has other work that cannot wait. */
  public void yieldWhile(BooleanSupplier urgentWork) {
    logIsNeeded = urgentWork;
  }

  /** Gives this node a link, on a loop of its own. Call it before the log starts. */
  public void start(ConvergenceLayer wire, Loop linkLoop, RandomGenerator random) {
    surroundings = new Link.Surroundings(linkLoop, replica.clock(), random, replica.alarms(), wire);
    replica.loop().repeat(ROLE_POLL_MS, this::poll);
    replica.log().readNotesWith(this::overheard);
    StreamAlarms alarms = new StreamAlarms(replica, this::outlook);
    replica
        .loop()
        .repeat(
            ALARM_POLL_MS,
            () ->
                correspondents
                    .all()
                    .forEach(them -> alarms.check(them, topology().knows(them.island))));
  }

  /** See {@link Link#receive}. Call it on the link's loop. */
  public Optional<String> receive(byte[] datagram, String address) {
    Running now = running;
    return now == null ? Optional.empty() : now.link.receive(datagram, address);
  }

  private void overheard(Member follower, byte[] note) {
    Running now = running;
    if (now != null) {
      now.loop.execute(() -> now.link.overheard(note, () -> replica.log().passLeadTo(follower)));
    }
  }

  @Override
  public void spend(long work) {
    mail.spend(work);
  }

  @Override
  public void listen(Channel channel, Reader reader) {
    mail.listen(channel, reader);
  }

  @Override
  public void send(String to, Channel channel, byte[] message) {
    send(to, channel, message, false);
  }

  @Override
  public void send(String to, Channel channel, byte[] message, boolean upkeep) {
    if (message.length > MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException("a message of " + message.length + " bytes is too long");
    }
    mail.send(to, channel, message, upkeep);
  }

  @Override
  public void send(SortedMap<String, byte[]> heads, Channel channel, byte[] body, long ageMs) {
    for (byte[] head : heads.values()) {
      if (head.length > MAX_HEAD_BYTES || head.length + body.length > MAX_MESSAGE_BYTES) {
        throw new IllegalArgumentException("a message or its head is too long");
      }
    }
    for (MulticastSplitter.Sorted each : circulars.send(heads, channel, body, sorter())) {
      offer(each.lane(), custody.add(each.lane(), each.packet()), ageMs);
    }
  }

  @Override
  public void pulse(String to, Channel channel, String about, long staleAfterMs, byte[] message) {
    if (message.length > MAX_PULSE_BYTES) {
      throw new IllegalArgumentException("a pulse of " + message.length + " bytes is too long");
    }
    if (topology().knows(about)) {
      mail.pulse(to, channel, PulseTurns.topic(topology().number(about), staleAfterMs), message);
    }
  }

  @Override
  public boolean keepsBody(byte[] digest) {
    return correspondents.bodies.has(digest);
  }

  @Override
  public byte @Nullable [] keptBody(byte[] digest) {
    return correspondents.bodies.get(digest);
  }

  @Override
  public void renewEcho(String island) {
    correspondents.change(island).owesAck = true;
  }

  @Override
  public long room(String to, Channel channel) {
    if (isCarried(to, channel)) {
      return Courier.ROOM_BYTES;
    } else if (fullLinks.has(to, channel) || isOutdated(to)) {
      return 0;
    }
    Link link = linkTo(to, channel);
    long room = link == null ? 0 : link.room(to, StreamState.priority(channel));
    if (room <= 0 && link != null) {
      fullLinks.add(to, channel, correspondents.all().size());
    }
    return room;
  }

  @Override
  public boolean isBackedUp(String to, Channel channel) {
    PeerStreams them = correspondents.find(to);
    return them != null
        && !isCarried(to, channel)
        && Bottleneck.isFull(
            routes.get(), replica.island(), them, correspondents.all(), channel, replica.clock());
  }

  @Override
  public boolean isRationed(String to) {
    Link link = linkTo(to, Channel.REPLY);
    return link != null && !isCarried(to, Channel.REPLY) && link.isRationed(to);
  }

  @Override
  public Optional<String> way(String to, Channel channel) {
    if (isCarried(to, channel)) {
      return Optional.ofNullable(courier.readerFor(to));
    }
    Link link = linkTo(to, channel);
    return link == null || isOutdated(to)
        ? Optional.empty()
        : link.openWay(to, StreamState.priority(channel));
  }

  public Courier courier() {
    return courier;
  }

  /** Whether a file is being filled that would take more on that channel. */
  private boolean isCarried(String to, Channel channel) {
    return courier.readerFor(to) != null && linkTo(to, channel) != null && !isOutdated(to);
  }

  /** Null unless this node sends, and more may be written on that channel. */
  private @Nullable Link linkTo(String to, Channel channel) {
    return running == null
            || dispatcher == null
            || !topology().knows(to)
            || correspondents.unacknowledged(to, channel) >= MAX_UNACKNOWLEDGED
        ? null
        : running.link;
  }

  @Override
  public OptionalLong roundTrip(String to, long time) {
    return routes.get().roundTrip(replica.island(), to, time);
  }

  @Override
  public Routes routes() {
    return routes.get();
  }

  @Override
  public boolean isOutdated(String island) {
    return correspondents.isOutdated(island);
  }

  @Override
  public boolean isCutOff(String island) {
    if (isOutdated(island)) {
      return true;
    }
    Set<String> silent = custody.silent();
    long now = replica.clock().now();
    return !silent.isEmpty()
        && routes().route(replica.island(), island, now).isPresent()
        && routes().route(replica.island(), island, now, 0, silent).isEmpty();
  }

  @Override
  public OptionalLong unansweredSince(String island) {
    return correspondents.unansweredSince(island);
  }

  @Override
  public OptionalLong unacknowledgedSince(String island, Channel channel) {
    PeerStreams them = correspondents.find(island);
    long since = them == null ? 0 : them.on(channel).unacknowledgedSince;
    return since == 0 ? OptionalLong.empty() : OptionalLong.of(since);
  }

  @Override
  public Echo echo(String to) {
    return correspondents.change(to).timeliness.echo(replica);
  }

  @Override
  public long writtenAfter(String from, Echo echo) {
    return correspondents.change(from).timeliness.writtenAfter(echo, from, topology(), replica);
  }

  @Override
  public void foundedWith(String island) {
    correspondents.change(island).timeliness.foundedTogether(replica.time());
  }

  @Override
  public Set<String> silent() {
    return custody.silent();
  }

  /** See {@link LinkMeter}. */
  public Map<String, Long> bytesThisMonth() {
    return meter.bytesInMonthOf(replica.clock().now());
  }

  /** The mission time of an island's last packet, or 0. */
  public long heardAt(String island) {
    PeerStreams them = correspondents.find(island);
    return them == null ? 0 : them.heardAt;
  }

  /** The directory's way to other parties. */
  public Notices notices() {
    return new Notices() {
      @Override
      public void listen(Consumer<Packet> reader) {
        noticeReader = reader;
      }

      @Override
      public void watchTransit(BiConsumer<String, String> watcher) {
        transitWatcher = watcher;
      }

      @Override
      public void watchUnknownKeys(Consumer<String> watcher) {
        mail.onUnknownKey(watcher);
      }

      @Override
      public void send(CustodyQueue lane, Packet packet) {
        dispatch(lane, packet);
      }

      @Override
      public void hurry(String party) {
        var lane = new CustodyQueue(Packet.NOTICE_PRIORITY, party, replica.island());
        if (running != null) {
          running.link.hurry(lane, custody.next(lane));
        }
      }

      @Override
      public boolean canReach(String party) {
        Link link = linkTo(party, Channel.CONTROL);
        return isCarried(party, Channel.CONTROL)
            || (link != null && link.room(party, Packet.NOTICE_PRIORITY) > 0);
      }

      @Override
      public boolean isOutOfReach(String neighbour) {
        return running != null && running.link.isOutOfReach(neighbour);
      }

      @Override
      public Set<String> silent() {
        return custody.silent();
      }
    };
  }

  /**
   * At a restore or a rebuilding, once the new epoch has begun: restarts all streams and tells
   * their readers. Told later, they would repeat whatever they had written in the meantime.
   */
  public void restored() {
    correspondents.noteEarlierLife();
    List.copyOf(correspondents.all()).forEach(them -> mail.acknowledge(them.island));
  }

  /** Call on the state loop; it ends on the link's. */
  public CompletableFuture<TransportStatus> status() {
    List<TransportStatus.Destination> destinations =
        correspondents.all().stream().map(this::status).toList();
    long held = custody.packets();
    Running now = running;
    return now == null
        ? CompletableFuture.completedFuture(new TransportStatus(destinations, List.of(), held))
        : CompletableFuture.supplyAsync(
            () -> new TransportStatus(destinations, now.link.status(), held), now.loop);
  }

  @Override
  public Keyspace keyspace() {
    return Keyspace.POST;
  }

  @Override
  public Class<TransportCommand> commands() {
    return TransportCommand.class;
  }

  @Override
  public Object apply(TransportCommand command) {
    switch (command) {
      case TransportCommand.Admit admit -> admit(admit);
      case TransportCommand.Gather(String island) -> courier.gather(island);
      case TransportCommand.Carried(List<Run> runs, List<Arrival> sealed) -> {
        return !take(runs, sealed).contains(false);
      }
      case TransportCommand.Receipted end -> courier.apply(end);
      case TransportCommand.Deliver _ -> mail.deliver(List.of());
      case TransportCommand.Acknowledge(List<String> islands) -> islands.forEach(mail::acknowledge);
      case TransportCommand.Resend resend ->
          mail.resend(resend.island(), resend.channel(), resend.from(), resend.to());
      case TransportCommand.TakeOver(long next) -> takeOver(next);
      case TransportCommand.Count count -> meter.apply(count);
      case TransportCommand.Sent sent -> record(sent);
    }
    return true;
  }

  @Override
  public void reload() {
    stopLeading();
    custody.reload();
    correspondents.reload();
    loaded = true;
  }

  @Override
  public void setBack(SetBack step) {
    for (PeerStreams them : List.copyOf(correspondents.all())) {
      correspondents.change(them.island).timeliness.setBack(step.byMs());
    }
  }

  @Override
  public void flush() {
    custody.flush();
    correspondents.flush();
  }

  @Override
  public void lead() {
    loaded = true;
    Running now = running;
    if (dispatcher != null && now != null) {
      dispatcher.lead();
      meter.lead(now.link, now.loop);
    } else if (now != null && !takingOver) {
      takingOver = true;
      var _ =
          replica
              .propose(new TransportCommand.TakeOver(++term))
              .whenComplete((_, _) -> takingOver = false);
    }
  }

  /** The log orders senders, so the new one starts from all that the last is known to have sent. */
  private void takeOver(long next) {
    replica.store().put(SENDER, Cbor.encode(next));
    stopLeading();
    Running now = running;
    if (now != null && next == term) {
      dispatcher =
          new StreamLeader(replica, this::topology, correspondents, custody, now.link, courier);
      now.loop.execute(() -> now.intake.leadAs(next));
      meter.beginLead();
      meter.lead(now.link, now.loop);
      now.link.lead(custody.snapshot());
    }
  }

  /** Nobody would ever end a flight that a deposed sender logs late. */
  private void record(TransportCommand.Sent sent) {
    boolean current = Arrays.equals(replica.store().get(SENDER), Cbor.encode(sent.term()));
    Progress progress = current ? sent.progress() : sent.progress().ofDeposed();
    transit.record(progress, topology(), replica.time(), true);
  }

  /**
   * The link begins once there is a federation to read, and then follows it and the node's role.
   */
  private void poll() {
    transit.clearOldAlarms();
    mail.clearOldAlarms();
    if (loaded && surroundings != null) {
      Topology known = topology();
      if (running == null) {
        replica.background().execute(() -> WarmUp.run(known));
        term = surroundings.random().nextLong();
        PacketBuffer intake =
            new PacketBuffer(
                replica,
                surroundings.loop(),
                term,
                this::lastTopology,
                this::topology,
                logIsNeeded);
        running =
            new Running(
                new Link(known, custody, intake, surroundings), intake, surroundings.loop());
      }
      if (replica.log().role() != ReplicatedLog.Role.LEADER) {
        stopLeading();
      }
    }
  }

  private void admit(TransportCommand.Admit command) {
    List<Boolean> kept = take(command.runs(), command.sealed());
    Running now = running;
    if (now != null) {
      now.loop.execute(
          () -> {
            for (TransportCommand.Heard heard : command.heard()) {
              heard.forEach(arrival -> now.settled(arrival, command.proposer(), true));
            }
            for (int i = 0; i < kept.size(); i++) {
              now.settled(command.sealed().get(i), command.proposer(), kept.get(i));
            }
          });
    }
  }

  /** Says of each sealed packet whether it was kept. */
  private List<Boolean> take(List<Run> runs, List<Arrival> sealed) {
    List<Boolean> kept = sealed.stream().map(this::keep).toList();
    mail.deliver(runs);
    if (dispatcher != null) {
      replica.loop().execute(dispatcher::deliver);
    }
    return kept;
  }

  private boolean keep(Arrival arrival) {
    MulticastPacket multicastPacket = MulticastPacket.of(Packet.read(arrival.packet()));
    List<MulticastPacket.Addressee> others = new ArrayList<>();
    for (MulticastPacket.Addressee addressee : multicastPacket.addressees()) {
      if (topology().name(addressee.number()).filter(replica.island()::equals).isEmpty()) {
        others.add(addressee);
        transitWatcher.accept(
            topology().name(multicastPacket.label().source()).orElse(""),
            topology().name(addressee.number()).orElse(""));
      } else if (multicastPacket.sharedPayload().length > 0) {
        mail.receive(multicastPacket.label().source(), multicastPacket.sharedPayload());
      } else if (multicastPacket.label().isNotice()) {
        noticeReader.accept(multicastPacket.streamFrame(addressee));
      } else {
        mail.receive(multicastPacket.streamFrame(addressee));
      }
    }
    return others.isEmpty()
        || transit.take(multicastPacket.only(others), arrival.neighbour(), sorter());
  }

  private AckForecast outlook() {
    Running now = running;
    return new AckForecast(
        routes.get(), custody.silent(), now == null ? Set.of() : now.link.failedLinks());
  }

  private MulticastSplitter sorter() {
    return custody.sorter(topology(), replica.time());
  }

  private void dispatch(CustodyQueue lane, Packet packet) {
    offer(lane, custody.add(lane, packet));
  }

  private void offer(CustodyQueue lane, long index) {
    offer(lane, index, 0);
  }

  private void offer(CustodyQueue lane, long index, long ageMs) {
    if (running != null && dispatcher != null) {
      running.link.offer(lane, index, ageMs);
    }
  }

  private void stopLeading() {
    if (running != null && dispatcher != null) {
      dispatcher = null;
      running.link.follow();
    }
  }

  /** For other threads, once the link runs. */
  private Topology lastTopology() {
    return requireNonNull(topology);
  }

  private Topology topology() {
    Topology known = topology;
    if (known == null || !known.isOf(federation.get(), routes.get(), keyring.get())) {
      known = new Topology(federation.get(), routes.get(), keyring.get());
      topology = known;
      transit.clearAlarms();
      replica.alarms().clear(AlarmKind.UNKNOWN_PARTY, "post");
      if (running != null) {
        running.link.use(known);
      }
    }
    return known;
  }

  private TransportStatus.Destination status(PeerStreams them) {
    long queued = 0;
    long sent = 0;
    long received = 0;
    long delivered = 0;
    for (Channel channel : StreamState.CHANNELS) {
      CustodyQueue lane =
          new CustodyQueue(StreamState.priority(channel), them.island, replica.island());
      queued += running == null || channel == Channel.BULK ? 0 : running.link.queued(lane);
      sent += them.on(channel).next;
      received += them.on(channel).received.size();
      delivered += them.on(channel).delivered;
    }
    return new TransportStatus.Destination(
        them.island,
        queued,
        them.unacknowledged(),
        sent,
        received,
        received - delivered,
        them.heardAt);
  }
}
