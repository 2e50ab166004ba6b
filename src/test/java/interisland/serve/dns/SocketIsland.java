package interisland.serve.dns;

import static java.util.Objects.requireNonNull;

import interisland.base.store.MemoryStore;
import interisland.base.time.ThreadLoop;
import interisland.cluster.fence.Fence;
import interisland.cluster.fence.FencePort;
import interisland.cluster.log.Member;
import interisland.cluster.state.View;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.ZonePattern;
import interisland.dns.access.Access;
import interisland.dns.access.Network;
import interisland.dns.access.Notifications;
import interisland.dns.access.Right;
import interisland.dns.access.SignedRequests;
import interisland.dns.access.TsigKey;
import interisland.origin.transfer.KeyedExchange;
import interisland.origin.transfer.Transfers;
import interisland.ticket.Island;
import interisland.ticket.Requester;
import interisland.ticket.TicketIssuer;
import interisland.tools.lab.Ports;
import interisland.zone.Claim;
import interisland.zone.Zone;
import interisland.zone.ZoneBuilder;
import interisland.zone.ZoneInfo;
import interisland.zone.ZoneTables;
import interisland.zone.journal.Draft;
import interisland.zone.journal.StoredLedger;
import interisland.zone.lookup.Expectation;
import interisland.zone.lookup.ProvedVerdicts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Clock;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/**
 * Nodes on real loopback sockets, with a real fence and no log: the test publishes each view. They
 * hold {@code earth.} whole, and every name in {@code luna.} is a miss.
 */
final class SocketIsland implements AutoCloseable {
  static final Name EARTH = Name.of("earth.");
  static final String KEY = "hmac-sha256:ops.:" + "A".repeat(40);

  final List<Node> nodes = new ArrayList<>();
  volatile KeyedExchange.Updates updates =
      (_, _, _, _) -> CompletableFuture.completedFuture(Rcode.NOERROR);
  final List<Requester> requesters = new CopyOnWriteArrayList<>();
  volatile CompletableFuture<TicketIssuer.Pending> ticket =
      CompletableFuture.completedFuture(new TicketIssuer.Pending("t1", Expectation.NO_ROUTE));

  private final Ports ports = new Ports();
  private final ThreadLoop stateLoop = new ThreadLoop("state");
  private final ZoneTables zones = new ZoneTables();
  private final StoredLedger ledger = new StoredLedger(new MemoryStore(), zones);
  private final List<Member> voters = new ArrayList<>();
  private int serial = 1;

  final class Node implements AutoCloseable {
    final ThreadLoop loop = new ThreadLoop("fence");
    final FencePort port =
        new FencePort(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    final Fence fence;
    final RequestDispatcher answerer;
    final HeldMisses held;
    final DnsServer server;

    Node(String name, String listen, Access access, TcpListener.Limits limits) throws IOException {
      voters.add(new Member(name, "127.0.0.1:" + port.address().getPort()));
      fence = new Fence(voters.getLast(), Member::address, loop, port, new SecureRandom());
      port.start(fence);
      Transfers transfers = new Transfers(fence, ledger, (_, _) -> false, stateLoop, stateLoop);
      SignedRequests exchange =
          new KeyedExchange(
              access,
              (_, _) -> false,
              (message, arrival, inTime, permit) ->
                  updates.update(message, arrival, inTime, permit),
              transfers,
              Notifications.NONE,
              loop,
              Clock.systemUTC(),
              () -> false,
              new Random(1));
      TicketIssuer desk =
          (requester, _, _, _) -> {
            requesters.add(requester);
            return ticket;
          };
      held = new HeldMisses(desk, fence, () -> 0, stateLoop);
      answerer = new RequestDispatcher(fence, loop, access, held, exchange, () -> 0, _ -> {});
      server =
          DnsServer.start(
              new InetSocketAddress(listen, ports.next().getPort()),
              2,
              Optional.empty(),
              answerer,
              port,
              limits);
    }

    InetSocketAddress address() {
      return new InetSocketAddress(InetAddress.getLoopbackAddress(), server.address().getPort());
    }

    @Override
    public void close() throws IOException {
      server.close();
      port.close();
      loop.close();
    }
  }

  SocketIsland(int size) throws Exception {
    this(size, "127.0.0.1", Access.PRIVATE_NETWORKS, TcpListener.Limits.DEFAULT);
  }

  SocketIsland(int size, String listen, List<Network> networks, TcpListener.Limits limits)
      throws Exception {
    TsigKey key = TsigKey.parse(KEY, EnumSet.allOf(Right.class), List.of(ZonePattern.ALL));
    for (int i = 0; i < size; i++) {
      nodes.add(
          new Node("node-" + i, listen, new Access(List.of(), List.of(key), networks), limits));
    }
    ZoneBuilder earth = new ZoneBuilder(EARTH);
    earth.add(soa(serial));
    earth.add(record("earth.", Type.NS, "ns.earth."));
    earth.add(record("a.earth.", Type.A, "10.0.0.1"));
    for (int i = 0; i < 200; i++) {
      earth.add(record("big.earth.", Type.TXT, i + "x".repeat(240)));
    }
    ledger.create(earth.finish(), new ZoneInfo("earth", 1000, 0), 1);
    zones.setClaims(
        List.of(
            new Claim(EARTH, "earth", true),
            new Claim(Name.of("luna."), "luna", false),
            new Claim(Name.of("far."), "far", false)));
    for (Node node : nodes) {
      node.fence.publish(new View(serial, voters, zones.snapshot()));
      node.fence.useSecret(new byte[32]);
      node.fence.join("earth 1");
    }
    while (!nodes.stream().allMatch(node -> node.fence.mayAnswer())) {
      Thread.sleep(1);
    }
  }

  /** Makes the next serial, whose view the caller publishes. Its position is that serial. */
  View next() {
    return next(List.of());
  }

  /** The same with more records. */
  View next(List<Rr> more) {
    return CompletableFuture.supplyAsync(
            () -> {
              Draft draft = ledger.draft(EARTH);
              serial++;
              draft.apply(
                  new Delta(
                      soa(serial),
                      List.of(),
                      Stream.concat(
                              Stream.of(record("h" + serial + ".earth.", Type.A, "10.0.0.2")),
                              more.stream())
                          .toList()));
              ledger.commit(draft);
              return new View(serial, voters, zones.snapshot());
            },
            stateLoop)
        .join();
  }

  /** Makes a view in which {@code luna.} is whole, which the caller publishes. */
  View withLuna(String... records) {
    ZoneInfo info = new ZoneInfo("luna", 1000, 0);
    CompletableFuture.runAsync(
            () -> ledger.create(Island.build("luna.", 1, records), info, 1), stateLoop)
        .join();
    return next();
  }

  /**
   * Makes a view with these names fetched from such a {@code luna.}, which the caller publishes.
   */
  View withFetched(List<String> names, String... records) {
    Name apex = Name.of("luna.");
    CompletableFuture.runAsync(
            () -> {
              ZoneTables origin = new ZoneTables();
              ZoneInfo info = new ZoneInfo("luna", 1000, 0);
              new StoredLedger(new MemoryStore(), origin)
                  .create(Island.build("luna.", 1, records), info, 1);
              Zone whole = requireNonNull(origin.snapshot().get(apex));
              zones.installPartial(apex, info, whole.head());
              names.stream()
                  .map(Name::of)
                  .forEach(name -> zones.hold(apex, name, ProvedVerdicts.of(whole, name)));
              zones.advance(apex, requireNonNull(whole.soa()), whole.head());
            },
            stateLoop)
        .join();
    return next();
  }

  private static Rr soa(int serial) {
    return record("earth.", Type.SOA, "ns.earth. ops.earth. " + serial + " 1 1 1 1");
  }

  private static Rr record(String owner, int type, String data) {
    try {
      return Rr.of(
          org.xbill.DNS.Record.fromString(
              Name.of(owner).toDnsjava(), type, DClass.IN, 60, data, org.xbill.DNS.Name.root));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    for (Node node : nodes) {
      node.close();
    }
    stateLoop.close();
    ports.close();
  }
}
