package interisland.serve.dns;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.ByteWriter;
import interisland.cluster.state.View;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.replication.partial.MockSigner;
import interisland.ticket.Host;
import interisland.zone.file.RecordText;
import interisland.zone.lookup.Query;
import interisland.zone.lookup.Responder;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.OPTRecord;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/** Lookups in a zone whose NSEC3 chain has the most iterations that are allowed. */
class CostlyLookupsTest {
  private final SocketIsland island = new SocketIsland(1);
  private final SocketIsland.Node node = island.nodes.getFirst();
  private final QueryProcessor worker = node.answerer.newRespondent();
  private final View view;

  CostlyLookupsTest() throws Exception {
    List<Rr> records = new ArrayList<>();
    for (String text :
        List.of(
            "www.earth. 60 A 192.0.2.1",
            "*.wild.earth. 60 A 192.0.2.2",
            "text.earth. 60 TXT t",
            "alias.earth. 60 CNAME gone.earth.",
            "cut.earth. 60 NS ns.example.")) {
      records.add(RecordText.parse(text));
    }
    records.addAll(MockSigner.NSEC3.sign(SocketIsland.EARTH, records, 2, 2500));
    view = island.next(records);
    node.fence.publish(view);
  }

  @AfterEach
  void close() throws IOException {
    island.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"gone", "text", "alias", "x.wild", "x.cut"})
  void aWorkerLeavesTheProofToAnotherThreadWhichGivesTheSameReply(String label) throws IOException {
    byte[] question = question(label);
    assertThat(worker.respond(parsed(question), view, 0, () -> new Host(0, 1))).isFalse();
    assertThat(worker.wasCostly()).isTrue();

    Responder plain = new Responder();
    plain.respond(view.zones(), parsed(question), 0);
    Message expected = new Message(plain.toBytes());
    assertThat(expected.getSection(Section.AUTHORITY))
        .anyMatch(each -> each.getType() == Type.NSEC3);
    assertThat(DnsClient.overUdp(node.address(), question)).hasToString(expected.toString());
    assertThat(DnsClient.overTcp(node.address(), question)).hasToString(expected.toString());
  }

  @Test
  void anAnswerThatNeedsNoProofStaysWithTheWorker() {
    assertThat(worker.respond(parsed(question("www")), view, 0, () -> new Host(0, 1))).isTrue();
  }

  @Test
  void aFloodIsRefusedPastItsShareAndAnotherAddressWaitsOneTurn() throws IOException {
    Queue<Runnable> thread = new ArrayDeque<>();
    CostlyLookups costly =
        new CostlyLookups(thread::add, node.answerer.newRespondent(), 1024, () -> 0);
    Query query = parsed(question("gone"));
    List<CompletableFuture<byte[]>> flood =
        IntStream.range(0, 2000)
            .mapToObj(_ -> costly.answer(query, view, 0, InetAddress.ofLiteral("10.0.0.1"), worker))
            .toList();
    assertThat(thread).hasSize(256);
    assertThat(new Message(flood.getLast().resultNow()).getRcode()).isEqualTo(Rcode.SERVFAIL);

    var other = costly.answer(query, view, 0, InetAddress.ofLiteral("10.0.0.2"), worker);
    thread.remove().run();
    thread.remove().run();
    assertThat(new Message(other.resultNow()).getRcode()).isEqualTo(Rcode.NXDOMAIN);
  }

  @Test
  void aLookupThatHasWaitedTooLongIsNotHashed() throws IOException {
    Queue<Runnable> thread = new ArrayDeque<>();
    AtomicLong nanos = new AtomicLong();
    CostlyLookups costly =
        new CostlyLookups(thread::add, node.answerer.newRespondent(), 1024, nanos::get);
    InetAddress client = InetAddress.ofLiteral("10.0.0.1");
    var old = costly.answer(parsed(question("gone")), view, 0, client, worker);
    nanos.set(1_000_000_000L);
    var recent = costly.answer(parsed(question("gone")), view, 0, client, worker);
    nanos.set(2_500_000_000L);
    thread.forEach(Runnable::run);
    assertThat(new Message(old.resultNow()).getRcode()).isEqualTo(Rcode.SERVFAIL);
    assertThat(new Message(recent.resultNow()).getRcode()).isEqualTo(Rcode.NXDOMAIN);
  }

  @Test
  void denialsThatOneAddressPipelinesOverTcpAreAllAnswered() throws IOException {
    int each = 300;
    ByteWriter burst = new ByteWriter();
    for (int i = 0; i < each; i++) {
      burst.raw(TcpFraming.frame(question("gone" + i)));
    }
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < 4) {
        sockets.add(new Socket(node.address().getAddress(), node.address().getPort()));
        sockets.getLast().setSoTimeout(60_000);
        sockets.getLast().getOutputStream().write(burst.toBytes());
      }
      for (Socket socket : sockets) {
        DataInputStream in = new DataInputStream(socket.getInputStream());
        for (int i = 0; i < each; i++) {
          assertThat(new Message(in.readNBytes(in.readUnsignedShort())).getRcode())
              .isEqualTo(Rcode.NXDOMAIN);
        }
      }
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private static byte[] question(String label) {
    Message query =
        Message.newQuery(
            org.xbill.DNS.Record.newRecord(
                Name.of(label + ".earth.").toDnsjava(), Type.A, DClass.IN));
    query.getHeader().unsetFlag(Flags.RD);
    query.addRecord(new OPTRecord(1232, 0, 0, Flags.DO), Section.ADDITIONAL);
    return query.toWire();
  }

  private static Query parsed(byte[] question) {
    Query query = new Query();
    query.parse(question, 0, question.length, false);
    return query;
  }
}
