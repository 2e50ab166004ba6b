package interisland.serve.dns;

import static interisland.serve.dns.DnsClient.overTcp;
import static interisland.serve.dns.DnsClient.overUdp;
import static interisland.serve.dns.DnsClient.query;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.time.Loop;
import interisland.base.time.Scheduler;
import interisland.cluster.fence.Fence;
import interisland.cluster.state.View;
import interisland.ticket.Host;
import interisland.ticket.TicketIssuer;
import interisland.zone.file.RecordText;
import interisland.zone.lookup.Expectation;
import interisland.zone.lookup.Query;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/** A host appends its search domain to a name that has failed, and a wildcard is there. */
@Timeout(60)
class SearchListsTest {
  private static final Host HOST = new Host(0, 1);

  private long millis = 5;
  private final SearchLists lists = new SearchLists(() -> millis * 1_000_000);

  @Test
  void theWildcardFailsForThatNameAlone() throws Exception {
    try (SocketIsland island = new SocketIsland(1)) {
      island.nodes.getFirst().fence.publish(withWildcard(island));
      InetSocketAddress node = island.nodes.getFirst().address();
      assertThat(rcode(node, "mail.luna.apps.earth.")).isEqualTo(Rcode.NOERROR);

      for (String searched : List.of("MAIL.luna.apps.earth.", "mail.luna.old.earth.")) {
        assertThat(rcode(node, "mail.luna.")).isEqualTo(Rcode.SERVFAIL);
        assertThat(rcode(node, searched)).isEqualTo(Rcode.SERVFAIL);
        assertThat(overTcp(node, query(searched, Type.AAAA)).getRcode()).isEqualTo(Rcode.SERVFAIL);
      }
      for (String other : List.of("shop.apps.earth.", "www.luna.apps.earth.", "mail.luna.earth.")) {
        assertThat(rcode(node, other)).isEqualTo(Rcode.NOERROR);
      }
    }
  }

  @Test
  void soItDoesIfTheNodeFallsBehindBetweenTheTwo() throws Exception {
    try (SocketIsland island = new SocketIsland(3)) {
      View view = withWildcard(island);
      InetSocketAddress node = island.nodes.getFirst().address();
      assertThat(rcode(node, "mail.luna.")).isEqualTo(Rcode.SERVFAIL);
      island.nodes.subList(1, 3).forEach(peer -> peer.fence.publish(view));
      island.nodes.subList(1, 3).forEach(peer -> peer.fence.readAtLeast(view.position()).join());

      assertThat(rcode(node, "mail.luna.apps.earth.")).isEqualTo(Rcode.SERVFAIL);
      assertThat(rcode(node, "shop.apps.earth.")).isEqualTo(Rcode.NOERROR);
      assertThat(rcode(node, "mail.luna.earth.")).isEqualTo(Rcode.NOERROR);
    }
  }

  @Test
  void aFetchedNameFailsOnlyIfAWildcardMadeIt() throws Exception {
    try (SocketIsland island = new SocketIsland(1)) {
      View view =
          island.withFetched(
              List.of("shop.far.luna.", "shop.far.apps.luna."),
              "shop.far.luna. 60 A 10.0.0.7",
              "*.apps.luna. 60 A 10.0.0.99");
      island.nodes.getFirst().fence.publish(view);
      InetSocketAddress node = island.nodes.getFirst().address();
      assertThat(rcode(node, "shop.far.apps.luna.")).isEqualTo(Rcode.NOERROR);

      assertThat(rcode(node, "shop.far.")).isEqualTo(Rcode.SERVFAIL);
      assertThat(rcode(node, "shop.far.luna.")).isEqualTo(Rcode.NOERROR);
      assertThat(rcode(node, "shop.far.apps.luna.")).isEqualTo(Rcode.SERVFAIL);
    }
  }

  @Test
  void aMissCountsWhileItIsHeldAndNoLongerOnceItIsDenied() throws Exception {
    try (SocketIsland island = new SocketIsland(1);
        Socket waiting = DnsClient.tcp(island.nodes.getFirst().address())) {
      SocketIsland.Node node = island.nodes.getFirst();
      node.fence.publish(withWildcard(island));
      node.held.waitFor(Duration.ofHours(1));
      island.ticket = completedFuture(new TicketIssuer.Pending("t1", Expectation.of(0)));
      DnsClient.send(waiting, query("mail.luna.", Type.A));
      while (island.requesters.isEmpty()) {
        Thread.sleep(1);
      }
      assertThat(rcode(node.address(), "mail.luna.apps.earth.")).isEqualTo(Rcode.SERVFAIL);

      node.fence.publish(island.withLuna());
      assertThat(DnsClient.receive(waiting).getRcode()).isEqualTo(Rcode.NXDOMAIN);
      assertThat(rcode(node.address(), "mail.luna.old.earth.")).isEqualTo(Rcode.NOERROR);
    }
  }

  @ParameterizedTest
  @CsvSource({"100, 0, false", "100, 1, true", "1000, 0, true"})
  void norOnceItIsAnsweredBeforeTheHostCanHaveGivenUp(int heldMs, int earlier, boolean withheld)
      throws Exception {
    try (SocketIsland island = new SocketIsland(1)) {
      Fence fence = island.nodes.getFirst().fence;
      Scheduler scheduler = new Scheduler();
      Loop loop = scheduler.newHost();
      var ticket = new CompletableFuture<TicketIssuer.Pending>();
      HeldMisses desk = new HeldMisses((_, _, _, _) -> ticket, fence, () -> 0, loop);
      QueryProcessor respondent = new QueryProcessor(_ -> {}, lists, new Counters());
      Misses misses = new Misses(desk, new Counters(), fence, () -> 0, loop, lists, respondent);
      InetAddress client = InetAddress.getLoopbackAddress();
      for (int i = 0; i <= earlier; i++) {
        respondent.respond(parsed("www.luna."), fence.latest(), 0, () -> Host.of(client));
      }
      CompletableFuture<byte[]> reply = misses.answer(parsed("www.luna."), client, respondent);

      View arrived = island.withLuna("www.luna. 60 A 10.0.0.7");
      fence.publish(arrived);
      fence.readAtLeast(arrived.position()).join();
      scheduler.runFor(heldMs);
      ticket.complete(new TicketIssuer.Pending("t1", Expectation.of(0), true));
      while (!reply.isDone()) {
        scheduler.runFor(0);
        Thread.sleep(1);
      }

      assertThat(QueryProcessor.rcode(reply.join())).isEqualTo(Rcode.NOERROR);
      assertThat(lists.withholds(parsed("www.luna.apps.earth."), Host.of(client)))
          .isEqualTo(withheld);
    }
  }

  @Test
  void aRefusalCountsUnlessTheNameIsInNoZone() throws Exception {
    try (SocketIsland island = new SocketIsland(1)) {
      View view = withWildcard(island);
      QueryProcessor respondent = new QueryProcessor(_ -> {}, lists, new Counters());
      respondent.respond(parsed("a.earth."), null, 0, () -> HOST);
      respondent.respond(parsed("db.prod."), view, 0, () -> HOST);
      assertThat(QueryProcessor.rcode(respondent.take())).isEqualTo(Rcode.REFUSED);

      respondent.respond(parsed("a.earth.apps.earth."), view, 0, () -> HOST);
      assertThat(QueryProcessor.rcode(respondent.take())).isEqualTo(Rcode.SERVFAIL);
      respondent.respond(parsed("db.prod.apps.earth."), view, 0, () -> HOST);
      assertThat(QueryProcessor.rcode(respondent.take())).isEqualTo(Rcode.NOERROR);
    }
  }

  @Test
  void aCacheGetsTheTargetThatAnAliasHasLedItTo() throws Exception {
    try (SocketIsland island = new SocketIsland(1)) {
      InetSocketAddress node = island.nodes.getFirst().address();
      island.nodes.getFirst().fence.publish(withWildcard(island));
      for (int i = 0; i < 15; i++) {
        assertThat(rcode(node, "www.luna.")).isEqualTo(Rcode.SERVFAIL);
      }
      View held = island.withLuna("www.luna. 60 CNAME www.luna.apps.earth.");
      island.nodes.getFirst().fence.publish(held);

      assertThat(rcode(node, "www.luna.")).isEqualTo(Rcode.NOERROR);
      assertThat(rcode(node, "www.luna.apps.earth.")).isEqualTo(Rcode.NOERROR);
      assertThat(rcode(node, "www.luna.old.earth.")).isEqualTo(Rcode.SERVFAIL);
    }
  }

  @Test
  void aFailureCountsForTwoSecondsAndForItsOwnHost() {
    lists.failed(parsed("mail.luna."), HOST);
    lists.failed(parsed("shop."), HOST);
    millis += 2000;
    assertThat(lists.withholds(parsed("mail.luna.earth."), HOST)).isTrue();
    assertThat(lists.withholds(parsed("mail.luna.earth."), new Host(0, 2))).isFalse();
    assertThat(lists.withholds(parsed("mail.luna."), HOST)).isFalse();
    assertThat(lists.withholds(parsed("shop.earth."), HOST)).isFalse();
    millis++;
    assertThat(lists.withholds(parsed("mail.luna.earth."), HOST)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"5, 2", "1, 3", "3, 4", "5, 5", "2, 1", "5, 1", "50, 1", "10, 2", "50, 5"})
  void itCountsThroughEveryTryOfAHostThatWaitsForDeadServers(int waitS, int attempts) {
    for (int lookup = 0; lookup < 4; lookup++) {
      for (int i = 0; i < attempts; i++) {
        millis += waitS * 1010L;
        lists.failed(parsed("mail.luna."), HOST);
        lists.failed(parsed("mail.luna."), HOST); // for its other type of address
      }
      for (int i = 0; i < attempts; i++) {
        millis += waitS * 1010L;
        assertThat(lists.followsFailure(parsed("mail.luna.earth."), HOST)).isTrue();
        assertThat(lists.withholds(parsed("mail.luna.earth."), HOST)).isTrue();
        assertThat(lists.withholds(parsed("mail.luna.earth."), HOST)).isTrue();
      }
    }
    millis += 60_001;
    assertThat(lists.withholds(parsed("mail.luna.earth."), HOST)).isFalse();
  }

  @Test
  void aHostThatMeantTheLongerNameGetsItOnceItHasTriedAsOften() {
    lists.failed(parsed("mail.luna."), HOST);
    lists.failed(parsed("mail.luna."), HOST);
    millis += 2001;
    for (String name : List.of("mail.luna.earth.", "mail.luna.apps.earth.")) {
      assertThat(Stream.generate(() -> lists.withholds(parsed(name), HOST)).limit(4))
          .containsExactly(true, true, false, false);
    }
  }

  @Test
  void aFailureOutlastsTheOtherMissesOfASlowHostsWait() {
    for (int i = 0; i < 200; i++) {
      lists.failed(parsed("mail" + i + ".luna."), HOST);
    }
    for (int i = 0; i < 2000; i++) {
      millis += 5;
      lists.failed(parsed("other" + i + ".luna."), HOST);
    }
    for (int i = 0; i < 200; i++) {
      assertThat(lists.withholds(parsed("mail" + i + ".luna.earth."), HOST)).isTrue();
    }
  }

  private static View withWildcard(SocketIsland island) {
    return island.next(
        Stream.of(
                "*.apps.earth. 60 A 10.0.0.99",
                "old.earth. 60 DNAME apps.earth.",
                "mail.luna.earth. 60 A 10.0.0.7")
            .map(RecordText::parse)
            .toList());
  }

  private static int rcode(InetSocketAddress node, String name) throws IOException {
    return overUdp(node, query(name, Type.A)).getRcode();
  }

  private static Query parsed(String name) {
    byte[] message = query(name, Type.A);
    Query query = new Query();
    query.parse(message, 0, message.length, false);
    return query;
  }
}
