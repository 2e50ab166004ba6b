package interisland.serve.dns;

import static interisland.serve.dns.DnsClient.overTcp;
import static interisland.serve.dns.DnsClient.overUdp;
import static interisland.serve.dns.DnsClient.query;
import static interisland.serve.dns.DnsClient.receive;
import static interisland.serve.dns.DnsClient.send;
import static interisland.serve.dns.DnsClient.serial;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import interisland.base.codec.ByteWriter;
import interisland.base.health.Refusal;
import interisland.cluster.fence.FencePort;
import interisland.cluster.fence.PassedQuery;
import interisland.cluster.state.View;
import interisland.dns.access.Access;
import interisland.dns.access.Network;
import interisland.ticket.TicketIssuer;
import interisland.zone.lookup.Expectation;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.xbill.DNS.EDNSOption;
import org.xbill.DNS.GenericEDNSOption;
import org.xbill.DNS.Message;
import org.xbill.DNS.OPTRecord;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.TSIG;
import org.xbill.DNS.Type;
import org.xbill.DNS.Update;

@Timeout(60)
class DnsServerTest {
  private static final byte[] SOA = query("earth.", Type.SOA);
  private static final byte[] MISS = query("far.luna.", Type.A);

  @Test
  void serialsNeverGoBackAcrossNodesAndTransports() throws Exception {
    try (SocketIsland island = new SocketIsland(3)) {
      Random random = new Random(1);
      List<View> log = new ArrayList<>();
      int[] applied = new int[3];
      long newest = 0;
      for (int i = 0; i < 600; i++) {
        log.add(island.next());
        int node = random.nextInt(3);
        while (applied[node] < log.size()) {
          island.nodes.get(node).fence.publish(log.get(applied[node]++));
        }
        InetSocketAddress asked = island.nodes.get(random.nextInt(3)).address();
        long serial = serial(random.nextBoolean() ? overUdp(asked, SOA) : overTcp(asked, SOA));
        assertThat(serial).isGreaterThanOrEqualTo(newest);
        newest = serial;
      }
      assertThat(newest).isGreaterThan(500);
    }
  }

  @Test
  void aNodeLeftBehindHasAPeerAnswerForItsClient() throws Exception {
    try (SocketIsland island = new SocketIsland(3)) {
      View view = island.next();
      island.nodes.subList(1, 3).forEach(node -> node.fence.publish(view));
      for (SocketIsland.Node node : island.nodes.subList(1, 3)) {
        node.fence.readAtLeast(view.position()).join();
      }
      SocketIsland.Node behind = island.nodes.getFirst();
      assertThat(serial(overTcp(behind.address(), SOA))).isEqualTo(2);
      assertThat(serial(overUdp(behind.address(), SOA))).isEqualTo(2);
      assertThat(overUdp(behind.address(), MISS).toString()).contains("pending ticket=t1");
      assertThat(behind.answerer.counters().get(Counters.Event.PASSED)).isEqualTo(3);
    }
  }

  @Test
  void aLookupThatNoPeerAnswersWaitsAMomentForTheNodesOwnView() throws Exception {
    try (SocketIsland island = new SocketIsland(3)) {
      View view = island.next();
      SocketIsland.Node behind = island.nodes.getFirst();
      for (SocketIsland.Node peer : island.nodes.subList(1, 3)) {
        peer.fence.publish(view);
        peer.fence.answerPassed(queries -> queries.forEach(PassedQuery::fail));
      }
      island.nodes.subList(1, 3).forEach(peer -> peer.fence.readAtLeast(view.position()).join());
      assertThat(overUdp(behind.address(), SOA).getRcode()).isEqualTo(Rcode.REFUSED);

      for (SocketIsland.Node peer : island.nodes.subList(1, 3)) {
        peer.fence.answerPassed(
            queries -> {
              behind.fence.publish(view);
              queries.forEach(PassedQuery::fail);
            });
      }
      assertThat(serial(overUdp(behind.address(), SOA))).isEqualTo(2);
    }
  }

  @Test
  void aNodeTooBusyToPassQueriesOnRefusesThemRatherThanQueueThemAll() throws Exception {
    CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    try (SocketIsland island = new SocketIsland(3)) {
      View view = island.next();
      island.nodes.subList(1, 3).forEach(node -> node.fence.publish(view));
      for (SocketIsland.Node node : island.nodes.subList(1, 3)) {
        node.fence.readAtLeast(view.position()).join();
      }
      SocketIsland.Node behind = island.nodes.getFirst();
      behind.loop.execute(resumed::join);
      try (DatagramSocket client = DnsClient.udp(behind.address())) {
        // A stall brings in the second worker. Both rooms and the waiters then hold four of these.
        for (int i = 0; i < 5 * PassingRoom.MOST; i++) {
          DnsClient.send(client, SOA);
          // Even a sleep of 0 yields, and the node earns room for waiters as time passes.
          if (i % 32 == 0) {
            Thread.sleep(1);
          }
        }
        assertThat(DnsClient.receive(client).getRcode()).isEqualTo(Rcode.REFUSED);
      } finally {
        resumed.complete(true);
      }
    }
  }

  @Test
  void missesOverTcpLeaveRoomForLookupsAtANodeThatIsBehind() throws Exception {
    CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    try (SocketIsland island = new SocketIsland(3)) {
      View view = island.next();
      island.nodes.subList(1, 3).forEach(node -> node.fence.publish(view));
      island.nodes.subList(1, 3).forEach(node -> node.fence.readAtLeast(view.position()).join());
      SocketIsland.Node behind = island.nodes.getFirst();
      assertThat(serial(overTcp(behind.address(), SOA))).isEqualTo(2);
      behind.loop.execute(resumed::join);
      List<Socket> flood = new ArrayList<>();
      try (Socket other = DnsClient.tcp(behind.address())) {
        while (flood.size() < 4) {
          flood.add(DnsClient.tcp(behind.address()));
          for (int i = 0; i < 200; i++) {
            send(flood.getLast(), MISS);
          }
        }
        // At most two workers each keep half a room of them. The rest are refused at once.
        while (behind.answerer.counters().get(Counters.Event.NOT_CURRENT)
            < 800 - PassingRoom.MOST) {
          Thread.sleep(1);
        }
        send(other, SOA);
        resumed.complete(true);
        assertThat(serial(receive(other))).isEqualTo(2);
      } finally {
        resumed.complete(true);
        for (Socket socket : flood) {
          socket.close();
        }
      }
    }
  }

  @Test
  void twoOfThreeAnswerAndOneAloneRefuses() throws Exception {
    try (SocketIsland island = new SocketIsland(3)) {
      InetSocketAddress first = island.nodes.getFirst().address();
      island.nodes.get(1).close();
      assertThat(serial(overUdp(first, SOA))).isEqualTo(1);
      island.nodes.get(2).close();
      assertThat(overUdp(first, SOA).getRcode()).isEqualTo(Rcode.REFUSED);
      assertThat(overTcp(first, SOA).getRcode()).isEqualTo(Rcode.REFUSED);
    }
  }

  @Test
  void aReplyLeavesFromTheAddressThatWasAsked() throws Exception {
    boolean ipv6 = NetworkInterface.getByInetAddress(InetAddress.ofLiteral("::1")) != null;
    for (String wildcard : List.of("0.0.0.0", "::")) {
      assumeTrue(ipv6 || !wildcard.equals("::"), "this machine has no IPv6");
      List<Network> loopback = List.of(Network.of("127.0.0.0/8"), Network.of("::1"));
      try (SocketIsland island =
          new SocketIsland(1, wildcard, loopback, TcpListener.Limits.DEFAULT)) {
        for (String host :
            List.of("127.0.0.1", "127.0.0.7", wildcard.equals("::") ? "::1" : "127.1.2.3")) {
          var address = new InetSocketAddress(host, island.nodes.getFirst().address().getPort());
          assertThat(serial(overUdp(address, SOA))).isEqualTo(1);
          assertThat(serial(overTcp(address, SOA))).isEqualTo(1);
          assertThat(overUdp(address, MISS).getRcode()).isEqualTo(Rcode.SERVFAIL);
        }
      }
    }
  }

  @Test
  void anOutsiderGetsNoAnswerAndNoTicket() throws Exception {
    try (SocketIsland island =
        new SocketIsland(
            1, "127.0.0.1", List.of(Network.of("10.0.0.0/8")), TcpListener.Limits.DEFAULT)) {
      InetSocketAddress address = island.nodes.getFirst().address();
      for (Message reply :
          List.of(overUdp(address, SOA), overTcp(address, SOA), overUdp(address, MISS))) {
        assertThat(reply.getRcode()).isEqualTo(Rcode.REFUSED);
        assertThat(reply.getSection(Section.ANSWER)).isEmpty();
      }
      assertThat(island.requesters).isEmpty();
    }
  }

  @Test
  void aFloodOfMissesIsBoundedAndHoldsUpNothing() throws Exception {
    try (SocketIsland island = new SocketIsland(1);
        DatagramSocket socket = DnsClient.udp(island.nodes.getFirst().address())) {
      island.ticket = new CompletableFuture<>();
      for (int i = 0; i < WaitingMisses.BURST; i++) {
        send(socket, MISS);
        send(socket, SOA);
        assertThat(serial(receive(socket))).isEqualTo(1);
      }
      send(socket, MISS);
      assertThat(receive(socket).toString()).contains("SERVFAIL", "too many misses");
      CompletableFuture<byte[]> other =
          island.nodes.getFirst().answerer.answer(MISS, InetAddress.ofLiteral("10.0.0.9"), false);
      island.ticket.complete(new TicketIssuer.Pending("late", Expectation.NO_ROUTE));
      assertThat(new Message(other.join()).toString()).contains("pending ticket=late");
      assertThat(receive(socket).toString()).contains("pending ticket=late");
    }
  }

  @Test
  void aMissWhoseTicketIsSpentIsLookedUpAgain() throws Exception {
    try (SocketIsland island = new SocketIsland(1)) {
      SocketIsland.Node node = island.nodes.getFirst();
      var spent = new TicketIssuer.Pending("old", Expectation.NO_ROUTE, true);
      island.ticket = CompletableFuture.completedFuture(spent);
      assertThat(overUdp(node.address(), MISS).getRcode()).isEqualTo(Rcode.REFUSED);

      island.ticket = new CompletableFuture<>();
      CompletableFuture<byte[]> reply =
          node.answerer.answer(MISS, InetAddress.getLoopbackAddress(), false);
      while (island.requesters.size() < 2) {
        Thread.sleep(1);
      }
      View view = island.withLuna();
      node.fence.publish(view);
      node.fence.readAtLeast(view.position()).join();
      island.ticket.complete(spent);
      assertThat(new Message(reply.join()).getRcode()).isEqualTo(Rcode.NXDOMAIN);
    }
  }

  @Test
  void aRefusedTicketGivesItsReason() throws Exception {
    try (SocketIsland island = new SocketIsland(1)) {
      InetSocketAddress address = island.nodes.getFirst().address();
      island.ticket =
          CompletableFuture.failedFuture(new Refusal(Refusal.Reason.DISK_FULL, "the disk is full"));
      assertThat(overUdp(address, MISS).toString()).contains("SERVFAIL", "the disk is full");
      island.ticket =
          CompletableFuture.failedFuture(new Refusal(Refusal.Reason.UNAVAILABLE, "no leader"));
      assertThat(overUdp(address, MISS).getRcode()).isEqualTo(Rcode.REFUSED);
    }
  }

  @Test
  void junkStopsNoWorkerAndARequestOfAnySizeIsAnswered() throws Exception {
    try (SocketIsland island = new SocketIsland(1);
        DatagramSocket junk = DnsClient.udp(island.nodes.getFirst().address())) {
      InetSocketAddress address = island.nodes.getFirst().address();
      Random random = new Random(1);
      for (int i = 0; i < 3000; i++) {
        byte[] damaged = Arrays.copyOf(SOA, random.nextInt(1, 80));
        damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
        send(junk, i % 100 == 0 ? new byte[0] : damaged);
        if (i % 20 == 0) {
          assertThat(serial(overUdp(address, SOA))).isEqualTo(1);
        }
      }
      for (int size : List.of(2047, 2048, 2049, 5000, 65_507)) {
        Message padded = new Message(SOA);
        padded.removeAllRecords(Section.ADDITIONAL);
        // An OPT record takes 11 bytes, and an option 4 more.
        byte[] padding = new byte[size - padded.toWire().length - 15];
        padded.addRecord(
            new OPTRecord(1232, 0, 0, 0, new GenericEDNSOption(EDNSOption.Code.PADDING, padding)),
            Section.ADDITIONAL);
        assertThat(serial(overUdp(address, padded.toWire()))).isEqualTo(1);
      }
    }
  }

  @Test
  void pipelinedRepliesOvertakeAMissAndOutliveAHalfClose() throws Exception {
    try (SocketIsland island = new SocketIsland(3);
        Socket socket = DnsClient.tcp(island.nodes.getFirst().address())) {
      island.ticket = new CompletableFuture<>();
      send(socket, MISS);
      for (int i = 0; i < 500; i++) {
        send(socket, SOA);
      }
      socket.shutdownOutput();
      for (int i = 0; i < 500; i++) {
        assertThat(serial(receive(socket))).isEqualTo(1);
      }
      island.ticket.complete(new TicketIssuer.Pending("late", Expectation.NO_ROUTE));
      assertThat(receive(socket).toString()).contains("pending ticket=late");
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void aLookupOverTcpNeedsNoOtherThreadOfItsNode() throws Exception {
    CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    try (SocketIsland island = new SocketIsland(3)) {
      SocketIsland.Node node = island.nodes.getFirst();
      node.loop.execute(resumed::join);
      try {
        assertThat(serial(overTcp(node.address(), SOA))).isEqualTo(1);
      } finally {
        resumed.complete(true);
      }
    }
  }

  @Test
  void repliesThatOverflowTheSocketArriveWhole() throws Exception {
    try (SocketIsland island = new SocketIsland(1);
        Socket socket = DnsClient.tcp(island.nodes.getFirst().address())) {
      for (int i = 0; i < 400; i++) {
        send(socket, query("big.earth.", Type.TXT));
      }
      for (int i = 0; i < 400; i++) {
        assertThat(receive(socket).getSection(Section.ANSWER)).hasSize(200);
      }
    }
  }

  @Test
  void aReplyToAClientThatResetInTheMiddleOfAnotherHurtsNobody() throws Exception {
    try (SocketIsland island = new SocketIsland(1)) {
      SocketIsland.Node node = island.nodes.getFirst();
      island.ticket = new CompletableFuture<>();
      try (Socket socket = DnsClient.tcp(node.address())) {
        socket.setSoLinger(true, 0);
        send(socket, MISS);
        for (int i = 0; i < 1000; i++) {
          send(socket, query("big.earth.", Type.TXT));
        }
        askUntilNobodyElseIsAnswered(node);
      }
      askUntilNobodyElseIsAnswered(node);

      island.ticket.complete(new TicketIssuer.Pending("late", Expectation.NO_ROUTE));

      askUntilNobodyElseIsAnswered(node);
    }
  }

  /** Connections are dealt in turn, so each worker has to answer. */
  private static void askUntilNobodyElseIsAnswered(SocketIsland.Node node) throws IOException {
    int questions = 10;
    long before;
    do {
      before = node.answerer.counters().get(Counters.Event.ANSWERED);
      for (int i = 0; i < questions; i++) {
        assertThat(serial(overTcp(node.address(), SOA))).isEqualTo(1);
      }
    } while (node.answerer.counters().get(Counters.Event.ANSWERED) > before + questions);
  }

  @Test
  void clientsThatStallAreClosedAndHurtNobody() throws Exception {
    var limits = new TcpListener.Limits(100, 100, Duration.ofSeconds(1));
    try (SocketIsland island = new SocketIsland(1, "127.0.0.1", Access.PRIVATE_NETWORKS, limits);
        Socket neverReads = DnsClient.tcp(island.nodes.getFirst().address());
        Socket halfAMessage = DnsClient.tcp(island.nodes.getFirst().address())) {
      for (int i = 0; i < 1000; i++) {
        send(neverReads, query("big.earth.", Type.TXT));
      }
      halfAMessage.getOutputStream().write(new byte[] {0, 40, 1});
      SocketIsland.Node node = island.nodes.getFirst();
      while (node.answerer.counters().get(Counters.Event.TCP_DROPPED) < 2) {
        assertThat(serial(overTcp(node.address(), SOA))).isEqualTo(1);
        Thread.sleep(20);
      }
      assertThat(halfAMessage.getInputStream().read()).isEqualTo(-1);
    }
  }

  /** Without a bound on the socket, a megabyte would have to leave before anything counted. */
  @Test
  void aClientThatTakesAFewRepliesIsNotIdle() throws Exception {
    var limits = new TcpListener.Limits(100, 100, Duration.ofSeconds(20));
    try (SocketIsland island = new SocketIsland(1, "127.0.0.1", Access.PRIVATE_NETWORKS, limits);
        Socket slow = new Socket()) {
      SocketIsland.Node node = island.nodes.getFirst();
      Counters counters = node.answerer.counters();
      slow.setReceiveBufferSize(4096);
      slow.connect(node.address());
      for (int i = 0; i < 200; i++) {
        send(slow, query("big.earth.", Type.TXT));
      }
      receive(slow);
      long answered;
      do {
        answered = counters.get(Counters.Event.ANSWERED);
        Thread.sleep(200);
      } while (counters.get(Counters.Event.ANSWERED) > answered);
      assertThat(answered).as("replies of 50 kB that are made ahead of the client").isLessThan(20);

      for (int i = 0; i < 4; i++) {
        receive(slow);
      }
      while (counters.get(Counters.Event.ANSWERED) == answered
          && counters.get(Counters.Event.TCP_DROPPED) == 0) {
        Thread.sleep(20);
      }
      assertThat(counters.get(Counters.Event.TCP_DROPPED)).isZero();
    }
  }

  @Test
  void atTheLimitTheIdlestConnectionMakesRoom() throws Exception {
    var limits = new TcpListener.Limits(100, 2, Duration.ofMinutes(1));
    try (SocketIsland island = new SocketIsland(1, "127.0.0.1", Access.PRIVATE_NETWORKS, limits);
        Socket idle = DnsClient.tcp(island.nodes.getFirst().address());
        Socket busy = DnsClient.tcp(island.nodes.getFirst().address())) {
      send(busy, SOA);
      receive(busy);
      assertThat(serial(overTcp(island.nodes.getFirst().address(), SOA))).isEqualTo(1);
      assertThat(idle.getInputStream().read()).isEqualTo(-1);
      send(busy, SOA);
      assertThat(serial(receive(busy))).isEqualTo(1);
    }
  }

  @Test
  void outsidersConnectionsDoNotPushOutOneThatHasShownAKey() throws Exception {
    var limits = new TcpListener.Limits(2, 2, Duration.ofMinutes(1));
    try (SocketIsland island = new SocketIsland(1, "127.0.0.1", List.of(), limits);
        Socket secondary = DnsClient.tcp(island.nodes.getFirst().address())) {
      Message update = new Update(SocketIsland.EARTH.toDnsjava());
      new TSIG(TSIG.HMAC_SHA256, "ops.", "A".repeat(40)).apply(update, null);
      send(secondary, update.toWire());
      assertThat(receive(secondary).getRcode()).isEqualTo(Rcode.NOERROR);
      InetSocketAddress address = island.nodes.getFirst().address();
      try (Socket first = DnsClient.tcp(address);
          Socket _ = DnsClient.tcp(address);
          Socket _ = DnsClient.tcp(address)) {
        assertThat(first.getInputStream().read()).isEqualTo(-1);
      }
      send(secondary, update.toWire());
      assertThat(receive(secondary).getRcode()).isEqualTo(Rcode.NOERROR);
    }
  }

  /** Connections that each send the same bytes, and take no reply. */
  private static List<Socket> flood(SocketIsland.Node node, int connections, byte[] bytes)
      throws IOException {
    List<Socket> sockets = new ArrayList<>();
    while (sockets.size() < connections) {
      Socket socket = new Socket();
      sockets.add(socket);
      socket.setReceiveBufferSize(2048);
      socket.connect(node.address());
      socket.getOutputStream().write(bytes);
    }
    return sockets;
  }

  @Test
  void noAnswerIsWorkedOutWhileItsConnectionHasABacklog() throws Exception {
    try (SocketIsland island = new SocketIsland(1)) {
      SocketIsland.Node node = island.nodes.getFirst();
      ByteWriter queries = new ByteWriter();
      for (int i = 0; i < 256; i++) {
        queries.raw(TcpFraming.frame(query("big.earth.", Type.TXT)));
      }
      List<Socket> deaf = flood(node, 8, queries.toBytes());
      askUntilNobodyElseIsAnswered(node);
      // Together their answers have 100 MB, so a gateway that made them all would close some.
      assertThat(node.answerer.counters().get(Counters.Event.TCP_DROPPED)).isZero();
      for (Socket socket : deaf) {
        try (socket) {
          socket.setSoTimeout(DnsClient.TIMEOUT_MS);
          assertThat(receive(socket).getSection(Section.ANSWER)).hasSize(200);
        }
      }
    }
  }

  @Test
  void halfSentRequestsAreChargedToo() throws Exception {
    var limits = new TcpListener.Limits(1000, 1000, Duration.ofHours(1));
    try (SocketIsland island = new SocketIsland(1, "127.0.0.1", Access.PRIVATE_NETWORKS, limits)) {
      SocketIsland.Node node = island.nodes.getFirst();
      byte[] begun = Arrays.copyOf(TcpFraming.frame(new byte[0xffff]), 40_000);
      List<Socket> stalled = flood(node, 600, begun);
      stalled.getFirst().setSoTimeout(DnsClient.TIMEOUT_MS);
      assertThat(stalled.getFirst().getInputStream().read()).isEqualTo(-1);
      assertThat(serial(overTcp(node.address(), SOA))).isEqualTo(1);
      for (Socket socket : stalled) {
        socket.close();
      }
    }
  }

  @Test
  void aPortThatIsTakenIsReported() throws Exception {
    try (SocketIsland island = new SocketIsland(1)) {
      SocketIsland.Node node = island.nodes.getFirst();
      assertThatThrownBy(
              () -> DnsServer.start(node.address(), 1, Optional.empty(), node.answerer, node.port))
          .hasMessageContaining("cannot listen on TCP");
      assertThatThrownBy(() -> new FencePort(node.port.address()))
          .hasMessageContaining("already in use");
    }
  }
}
