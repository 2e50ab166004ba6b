package interisland.serve.http;

import interisland.base.health.Alarms;
import interisland.base.health.Health;
import interisland.base.health.Refusal;
import interisland.base.heap.HeapBudget;
import interisland.base.store.RocksDisk;
import interisland.base.store.Store;
import interisland.base.time.Pauses;
import interisland.base.time.Scheduler;
import interisland.base.time.SystemClock;
import interisland.base.time.ThreadLoop;
import interisland.cluster.log.ReplicatedLog;
import interisland.cluster.state.IslandState;
import interisland.cluster.state.View;
import interisland.cluster.state.Views;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.dns.access.Access;
import interisland.dns.access.Grant;
import interisland.dns.access.Network;
import interisland.dns.access.Right;
import interisland.dns.access.Token;
import interisland.dtn.stream.Echo;
import interisland.dtn.stream.Transport;
import interisland.origin.update.UpdateSubject;
import interisland.origin.update.Updater;
import interisland.replication.partial.Partials;
import interisland.replication.partial.wire.Reply;
import interisland.replication.partial.wire.ZoneLists;
import interisland.ticket.Island;
import interisland.ticket.TicketIssuer;
import interisland.ticket.TicketReader;
import interisland.ticket.Tickets;
import interisland.zone.Claim;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;
import interisland.zone.ZoneTables;
import interisland.zone.Zones;
import interisland.zone.journal.StoredLedger;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;

/** A one-node island on real threads, with its HTTP port and no link. Its log is not durable. */
final class LiveIsland implements ReplicatedLog, Views, Transport, ZoneLists, AutoCloseable {
  static final String TOKEN = "a-token-for-every-zone";
  static final String NARROW_TOKEN = "a-token-for-one-zone";

  final Access access;
  final ApiServer server;
  final UpdateRoutes updateRoutes;
  final TicketIssuer desk;
  final Tickets tickets;
  volatile boolean current = true;
  volatile Instant repliesAt = Instant.parse("2040-01-02T03:04:05Z");

  /** The next reads get these, as if they had been made before the latest entries. */
  final Queue<View> earlier = new ConcurrentLinkedQueue<>();

  /** The next commands each wait for one of these before they enter the log. */
  final Queue<CompletableFuture<?>> delays = new ConcurrentLinkedQueue<>();

  private final ThreadLoop loop = new ThreadLoop("state");
  private final Map<Channel, Reader> readers = new EnumMap<>(Channel.class);
  private final Scheduler time = new Scheduler();
  private final Scheduler.Host ticks = time.newHost();
  private final IslandState state;
  private final StoredLedger ledger;
  private final RocksDisk disk;
  private final Store store;
  private volatile View view;
  private long position;

  LiveIsland(Path folder, Optional<SSLContext> tls, List<Network> networks) throws IOException {
    this(folder, tls, networks, HeapBudget.PROCESS);
  }

  LiveIsland(Path folder, Optional<SSLContext> tls, List<Network> networks, HeapBudget heap)
      throws IOException {
    disk = new RocksDisk(folder);
    store = disk.openCopy(null, folder.resolve("store"));
    ZoneTables zones = new ZoneTables();
    var node = new IslandState.Surroundings(loop, loop, new SystemClock(), new Alarms());
    state = new IslandState("mars", store, zones, this, node, next -> view = next);
    ledger = new StoredLedger(store, zones);
    var updates = state.add(new UpdateSubject(state, ledger, apex -> false));
    Partials partials = state.add(new Partials(state, ledger, this, this));
    tickets = state.add(new Tickets(state, ledger, partials));
    state.found(1, new SystemClock().now());
    tickets.found(new byte[32], Tickets.DEFAULT_LIMIT_PER_ADDRESS);
    zones.setConfirmedAt("mars", Zones.ALWAYS);
    zones.setClaims(List.of(new Claim(Name.of("earth"), "earth", false)));
    install("mars", Island.build("mars.", -2, "www.mars. 60 IN A 192.0.2.1"));
    state.start();
    desk = Island.desk(tickets, this, loop);
    Grant narrow = new Grant("narrow", Set.of(Right.UPDATE), List.of(ZonePattern.of("other.")));
    List<Token> tokens =
        List.of(new Token(TOKEN, Grant.everything("all")), new Token(NARROW_TOKEN, narrow));
    access = new Access(tokens, List.of(), networks);
    Stamps stamps = new Stamps(state, updates.lastChanges());
    updateRoutes = new UpdateRoutes(new Updater(updates, this), new Pauses(ticks), stamps, folder);
    server =
        new ApiServer(
            ApiServer.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)),
            tls,
            access,
            List.of(
                new LookupRoutes(
                    state, this, desk, new TicketReader(tickets, this), partials.usage()),
                updateRoutes,
                stamps,
                new StatusRoutes(
                    "mars-1",
                    state,
                    this,
                    tickets,
                    partials,
                    () -> Health.of("mars", "mars-1", current, Map.of()))),
            heap);
  }

  void install(String origin, Zone zone) {
    ZoneInfo info = new ZoneInfo(origin, 1000, ZoneInfo.WITH_ORIGIN);
    entry(
            () -> {
              ledger.create(zone, info, 1);
              return true;
            })
        .join();
  }

  /** Takes a reply from Earth that has no sections and refuses this name. */
  void refuse(String name) {
    byte[] message =
        new Reply(1, new SystemClock().now(), false, List.of(), List.of(Name.of(name))).toBytes();
    entry(
            () -> {
              Objects.requireNonNull(readers.get(Channel.REPLY)).read("earth", message);
              return true;
            })
        .join();
  }

  void remove(String apex) {
    entry(
            () -> {
              ledger.remove(Name.of(apex));
              return true;
            })
        .join();
  }

  private CompletableFuture<Object> entry(Supplier<Object> change) {
    return CompletableFuture.supplyAsync(
        () -> {
          position++;
          try {
            return change.get();
          } finally {
            state.applied(position, List.of());
          }
        },
        loop);
  }

  /** Makes it seem that the process has just stood still. */
  void wakeFromPause() {
    ticks.pause();
    time.runFor(3000);
  }

  @Override
  public CompletableFuture<Object> propose(byte[] command) {
    return Objects.requireNonNullElse(delays.poll(), CompletableFuture.completedFuture(true))
        .thenCompose(_ -> entry(() -> state.apply(position, new SystemClock().now(), command)));
  }

  @Override
  public CompletableFuture<Long> barrier() {
    return CompletableFuture.supplyAsync(() -> position, loop);
  }

  @Override
  public Role role() {
    return current ? Role.LEADER : Role.CATCHING_UP;
  }

  @Override
  public boolean diskNearlyFull() {
    return false;
  }

  @Override
  public CompletableFuture<View> readAtLeast(long wanted) {
    return current
        ? CompletableFuture.completedFuture(Objects.requireNonNullElse(earlier.poll(), view))
        : CompletableFuture.failedFuture(new Refusal(Refusal.Reason.UNAVAILABLE, "no majority"));
  }

  @Override
  public View latest() {
    return view;
  }

  @Override
  public boolean mayAnswer() {
    return current;
  }

  @Override
  public void listen(Channel channel, Reader reader) {
    readers.put(channel, reader);
  }

  @Override
  public void send(String to, Channel channel, byte[] message) {
    throw new IllegalStateException("there is never room");
  }

  @Override
  public long room(String to, Channel channel) {
    return 0;
  }

  @Override
  public Echo echo(String to) {
    return Echo.NONE;
  }

  /** Messages are taken to come at once, so only the plan limits what is believed. */
  @Override
  public long writtenAfter(String from, Echo echo) {
    return state.time();
  }

  @Override
  public OptionalLong unansweredSince(String island) {
    return OptionalLong.empty();
  }

  @Override
  public OptionalLong roundTrip(String to, long time) {
    return OptionalLong.of(repliesAt.toEpochMilli());
  }

  @Override
  public void follow(String origin) {}

  @Override
  public boolean accepts(String origin, long epoch) {
    return true;
  }

  @Override
  public void forked(Name apex) {
    throw new AssertionError(apex + " has forked");
  }

  @Override
  public boolean isForked(Name apex) {
    return false;
  }

  @Override
  public boolean isListed(Name apex) {
    return false;
  }

  @Override
  public void close() {
    server.close();
    CompletableFuture.runAsync(loop::close, loop).join();
    store.close();
    disk.close();
  }
}
