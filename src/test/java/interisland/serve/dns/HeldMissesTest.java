package interisland.serve.dns;

import static interisland.serve.dns.DnsClient.query;
import static interisland.serve.dns.DnsClient.receive;
import static interisland.serve.dns.DnsClient.send;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.cluster.state.View;
import interisland.ticket.TicketIssuer;
import interisland.zone.lookup.Expectation;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

class HeldMissesTest {
  private static final Duration LONG = Duration.ofHours(1);

  @AutoClose private final SocketIsland island = new SocketIsland(1);
  private final SocketIsland.Node node = island.nodes.getFirst();
  @AutoClose private final Socket client = DnsClient.tcp(node.address());

  HeldMissesTest() throws Exception {
    expect(Expectation.of(0));
  }

  private void expect(Expectation when) {
    island.ticket = CompletableFuture.completedFuture(new TicketIssuer.Pending("t1", when));
  }

  private void assertTicket() throws IOException {
    send(client, query("new.luna.", Type.A));
    assertThat(receive(client).toString()).contains("pending ticket=t1");
  }

  @Test
  void heldMissesAreBoundedHoldUpNoLookupAndGetTheirAnswers() throws IOException {
    node.held.waitFor(LONG);
    for (int i = 0; i < HeldMisses.MAX_HELD_PER_ADDRESS; i++) {
      send(client, query("n" + i + ".luna.", Type.A));
    }
    assertTicket();
    send(client, query("a.earth.", Type.A));
    assertThat(receive(client).getRcode()).isEqualTo(Rcode.NOERROR);

    node.fence.publish(island.next());
    node.fence.publish(island.withLuna());
    for (int i = 0; i < HeldMisses.MAX_HELD_PER_ADDRESS; i++) {
      assertThat(receive(client).getRcode()).isEqualTo(Rcode.NXDOMAIN);
    }
  }

  @Test
  void aReplyThatDoesNotComeLeavesTheTicket() throws IOException {
    Duration wait = Duration.ofMillis(200);
    node.held.waitFor(wait);
    long began = System.nanoTime();
    assertTicket();
    assertThat(System.nanoTime() - began).isGreaterThanOrEqualTo(wait.toNanos());
  }

  @Test
  void nothingIsHeldByDefaultOrForAReplyThatIsNotDue() throws IOException {
    assertTicket();
    node.held.waitFor(LONG);
    expect(Expectation.of(LONG.toMillis() + 1));
    assertTicket();
    expect(Expectation.SILENT);
    assertTicket();
  }

  @Test
  void aQueryWithoutRecursionDoesNotWaitForTheTargetOfItsAlias() throws IOException {
    node.held.waitFor(LONG);
    Message query = new Message(query("alias.luna.", Type.A));
    query.getHeader().unsetFlag(Flags.RD);
    send(client, query.toWire());
    send(client, query("a.earth.", Type.A));
    assertThat(receive(client).getRcode()).isEqualTo(Rcode.NOERROR);

    node.fence.publish(island.withLuna("alias.luna. 60 IN CNAME www.far."));
    assertThat(receive(client).getSection(Section.ANSWER)).hasSize(1);
  }

  @Test
  void aMissThatANodePassesOnGetsItsTicket() throws Exception {
    try (SocketIsland three = new SocketIsland(3)) {
      three.ticket = island.ticket;
      View view = three.next();
      three.nodes.forEach(each -> each.held.waitFor(LONG));
      three.nodes.subList(1, 3).forEach(each -> each.fence.publish(view));
      three.nodes.subList(1, 3).forEach(each -> each.fence.readAtLeast(view.position()).join());

      Message reply =
          DnsClient.overUdp(three.nodes.getFirst().address(), query("new.luna.", Type.A));
      assertThat(reply.toString()).contains("pending ticket=t1");
    }
  }
}
