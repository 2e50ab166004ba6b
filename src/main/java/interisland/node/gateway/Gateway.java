package interisland.node.gateway;

import interisland.base.health.Refusal;
import interisland.base.store.Keyspace;
import interisland.base.time.IslandClock;
import interisland.base.time.Loop;
import interisland.base.time.Pauses;
import interisland.cluster.fence.Fence;
import interisland.cluster.fence.FenceNetwork;
import interisland.cluster.folder.CheckpointPolicy;
import interisland.cluster.folder.Enrolment;
import interisland.cluster.log.Environment;
import interisland.cluster.log.Member;
import interisland.cluster.log.SideJournal;
import interisland.cluster.member.ClusterNode;
import interisland.cluster.peer.PeerNetwork;
import interisland.cluster.state.IslandState;
import interisland.dns.Name;
import interisland.dns.access.Access;
import interisland.dns.access.SignedRequests;
import interisland.dtn.link.wire.ConvergenceLayer;
import interisland.external.resolver.Fetchers;
import interisland.external.xfr.Dialer;
import interisland.external.xfr.DnsClient;
import interisland.external.xfr.Notifier;
import interisland.external.xfr.Refresher;
import interisland.federation.trust.Curves;
import interisland.origin.serial.CeilingWatch;
import interisland.origin.serial.OwnSerials;
import interisland.origin.transfer.KeyedExchange;
import interisland.origin.transfer.Transfers;
import interisland.origin.update.Updater;
import interisland.serve.dns.HeldMisses;
import interisland.serve.dns.RequestDispatcher;
import interisland.ticket.BatchingIssuer;
import interisland.ticket.Journal;
import interisland.ticket.TicketIssuer;
import interisland.ticket.TicketReader;
import interisland.zone.ZoneTables;
import java.security.SecureRandom;
import java.time.Clock;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * One gateway with no socket, thread or clock of its own, so that a process and a simulation run
 * the same one. The owner delivers what arrives to the peer network, the fence and the transport.
 */
public final class Gateway {
  /**
   * Who this node is.
   *
   * @param self its name, and its address in the config
   * @param seeds the members in the config
   * @param secret shared by the island's nodes; it keys the read fence and the IDs of tickets
   */
  public record Identity(
      String island, Member self, List<Member> seeds, byte[] secret, Access access) {}

  /** What the gateway borrows, beyond what its log does. */
  public record Ports(
      Loop fenceLoop,
      FenceNetwork fenceNetwork,
      Loop linkLoop,
      ConvergenceLayer wire,
      Loop exchangeLoop,
      Loop ticketLoop,
      PeerNetwork journalNetwork,
      Executor background,
      Executor loaders,
      Clock wallClock,
      Curves curves) {}

  private final Identity identity;
  private final Environment environment;
  private final Ports ports;
  private final ClusterNode cluster;
  private final Transfers transfers;
  private final Fence fence;
  private final FencedReaders readers;
  private final Island island;
  private final Updater updater;
  private final Journal journal;
  private final TicketIssuer desk;
  private final TicketReader counter;
  private final HeldMisses heldMisses;
  private final RequestDispatcher answerer;
  private final Refresher refresher;
  private final Pauses pauses;

  public Gateway(
      Identity identity, Environment machine, Ports ports, CheckpointPolicy checkpoints) {
    this.identity = identity;
    IslandClock clock = new IslandClock(machine.clock(), machine.state());
    environment = machine.withClock(clock);
    this.ports = ports;
    Member self = Enrolment.of(environment.disk(), identity.self());
    cluster = new ClusterNode(self, identity.seeds(), environment, checkpoints);
    fence =
        new Fence(self, cluster.addresses()::of, ports.fenceLoop(), ports.fenceNetwork(), fork());
    var borrowed =
        new IslandState.Surroundings(
            environment.state(), ports.background(), environment.clock(), environment.alarms());
    IslandState state =
        new IslandState(
            identity.island(),
            cluster.store(),
            new ZoneTables(checkpoints.largeZoneNames(), ports.loaders()),
            cluster,
            borrowed,
            fence::publish);
    state.timekeeper().drive(identity.self().name(), clock);
    island = Island.assemble(state, ports.curves());
    updater = new Updater(island.updates(), fence);
    var journalPorts =
        new Journal.Ports(
            self,
            ports.ticketLoop(),
            environment.disk(),
            ports.journalNetwork(),
            cluster.addresses()::of,
            environment.random().nextLong());
    journal = new Journal(island.tickets(), state::view, journalPorts);
    desk = unlessStuck(new BatchingIssuer(island.tickets(), journal, fence));
    cluster.countOn(new SideJournal(island.tickets()::drainJournals, journal::damage));
    readers = new FencedReaders(fence, state);
    cluster.serve(readers);
    fence.useSecret(identity.secret());
    island.tickets().useSecret(identity.secret());
    counter = new TicketReader(island.tickets(), fence);
    transfers =
        new Transfers(
            fence, island.ledger(), this::isReused, environment.state(), ports.background());
    refresher = new Refresher(state, island.upstream());
    pauses = new Pauses(environment.raft());
    SignedRequests exchange =
        new KeyedExchange(
            identity.access(),
            island.upstream()::admitsWithoutKey,
            updater::update,
            transfers,
            refresher.notifications(),
            ports.exchangeLoop(),
            ports.wallClock(),
            () -> pauses.anySince(pauses.beforeArrival()),
            environment.random());
    heldMisses = new HeldMisses(desk, fence, environment.clock(), ports.exchangeLoop());
    answerer =
        new RequestDispatcher(
            fence,
            ports.fenceLoop(),
            identity.access(),
            heldMisses,
            exchange,
            environment.clock(),
            island.partials().usage());
  }

  /**
   * While the disk hangs, a miss that needs it would get no reply, and its host try no other node.
   */
  private TicketIssuer unlessStuck(TicketIssuer issuer) {
    return (requester, name, type, confirm) -> {
      CompletableFuture<TicketIssuer.Pending> ticket = issuer.issue(requester, name, type, confirm);
      return ticket.isDone() || !cluster.isStuck()
          ? ticket
          : CompletableFuture.failedFuture(
              new Refusal(Refusal.Reason.UNAVAILABLE, "this node's disk hangs; try another"));
    };
  }

  /** A history that the members dispute counts as reused, so that the zone is sent whole. */
  private boolean isReused(Name apex, int serial) {
    return cluster.isInDoubt(Keyspace.LEDGER)
        || cluster.isInDoubt(Keyspace.SERIALS)
        || new OwnSerials(island.state(), island.ledger()).isReused(apex, serial);
  }

  /** Returns at once. The gateway refuses lookups until it has joined its island. */
  @SuppressWarnings("FutureReturnValueIgnored") // joining never fails; it only takes longer
  public void start() {
    IslandState state = island.state();
    state.confine();
    island.transport().start(ports.wire(), ports.linkLoop(), fork());
    journal.start();
    cluster.start(state, this::settledVoters);
    fence.followLog(cluster::applied);
    cluster
        .joined()
        .thenRun(
            () ->
                environment
                    .state()
                    .execute(
                        () -> {
                          state.start();
                          state.timekeeper().whenSure(readers::join);
                          island.partials().start();
                          new CeilingWatch(island.ceilings(), identity.self().name()).start();
                        }));
  }

  /**
   * From now on, only gateways with this secret count in its read fence, or can work out the IDs of
   * its new tickets. Any thread may call.
   */
  public void useSecret(byte[] next) {
    fence.useSecret(next);
    environment.state().execute(() -> island.tickets().useSecret(next));
  }

  /** The voters that both the fence and the tickets' journals count; none while they differ. */
  private CompletableFuture<List<Member>> settledVoters() {
    return fence
        .readVoters()
        .thenApply(voters -> island.tickets().journalsFollow(voters) ? voters : List.of());
  }

  /** Lets the gateway reach the primaries, secondaries and resolvers that its operator names. */
  @SuppressWarnings("FutureReturnValueIgnored") // joining never fails; it only takes longer
  public void callOut(Dialer dialer) {
    DnsClient client = new DnsClient(dialer, ports.wallClock());
    cluster
        .joined()
        .thenRunAsync(
            () -> {
              island.state().timekeeper().whenSure(() -> refresher.start(client));
              Notifier notifier =
                  new Notifier(island.state(), island.upstream(), fence, client, identity.access());
              notifier.start(island.ledger(), island.feeds());
              transfers.onRoom(notifier::changed);
              new Fetchers(island.state(), island.outside(), client).start();
            },
            environment.state());
  }

  /** A generator for one loop's use alone. */
  private RandomGenerator fork() {
    return environment.random() instanceof SecureRandom shared
        ? shared
        : new SplittableRandom(environment.random().nextLong());
  }

  public Identity identity() {
    return identity;
  }

  public ClusterNode cluster() {
    return cluster;
  }

  public Fence fence() {
    return fence;
  }

  /**
   * Tells the island, once this gateway has joined it, what the folders of its last life knew, and
   * then that this was all.
   */
  public CompletableFuture<?> recall(List<Recollection> folders) {
    CompletableFuture<?> told = cluster().joined();
    for (Recollection folder : folders) {
      told = told.thenCompose(_ -> folder.tell(island));
    }
    return told.thenCompose(_ -> Recollection.finish(island, identity.self().name()));
  }

  public Island island() {
    return island;
  }

  public Pauses pauses() {
    return pauses;
  }

  public Refresher refresher() {
    return refresher;
  }

  public Updater updater() {
    return updater;
  }

  public TicketIssuer desk() {
    return desk;
  }

  public TicketReader counter() {
    return counter;
  }

  public HeldMisses heldMisses() {
    return heldMisses;
  }

  public RequestDispatcher answerer() {
    return answerer;
  }
}
