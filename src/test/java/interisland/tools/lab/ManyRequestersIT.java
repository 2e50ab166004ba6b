package interisland.tools.lab;

import static interisland.tools.lab.RunningLab.contact;
import static interisland.tools.lab.RunningLab.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.Json;
import interisland.dns.Name;
import interisland.tools.client.ApiClient;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Message;
import org.xbill.DNS.OPTRecord;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;
import tools.jackson.databind.JsonNode;

/** Ten thousand hosts ask for one missing name, and the whole island restarts before the reply. */
class ManyRequestersIT {
  private static final int HOSTS = 10_000;
  private static final int AT_ONCE = 64;
  private static final int ASKS = 20;
  private static final String NAME = "manuals.library.earth.";
  private static final String[] NODES = {"tharsis-1", "tharsis-2", "tharsis-3"};
  private static final Pattern TICKET = Pattern.compile("pending ticket=(\\S+) ");

  private interface PerHost<T> {
    T run(int host) throws Exception;
  }

  private List<Endpoints.Node> nodes = List.of();

  @Test
  void oneRequestIsSentAndEveryTicketIsAnsweredOnce() throws Exception {
    String scenario =
        """
        [islands.earth]
        nodes = 1
        suffixes = ["earth."]
        zones = ["ZONES/earth.zone", "ZONES/library.earth.zone"]
        [islands.tharsis]
        replicate = ["earth."]
        """
            + contact("earth", "tharsis", 0, 86_400, 1320);
    try (RunningLab lab = RunningLab.up("many-requesters", scenario)) {
      nodes = lab.endpoints().island("tharsis");
      ApiClient tharsis = lab.endpoints().client("tharsis");
      List<String> tickets = everyHost(host -> ask(host, host));
      assertThat(Set.copyOf(tickets)).hasSize(HOSTS);
      eventually(() -> assertThat(status(tharsis, "requests_sent")).isEqualTo(1));

      for (String node : NODES) {
        lab.lab().kill(node);
      }
      lab.restart(NODES);
      assertThat(status(tharsis, "tickets_open")).isEqualTo(HOSTS);
      assertThat(everyHost(host -> ask(host, host + 1))).isEqualTo(tickets);

      lab.lab().clock().setSpeed(300);
      eventually(() -> assertThat(status(tharsis, "tickets_open")).isZero());
      List<JsonNode> inboxes = everyHost(host -> inbox(host, host + 2));
      for (int host = 0; host < HOSTS; host++) {
        assertThat(inboxes.get(host).values()).as("the inbox of host %d", host).hasSize(1);
        JsonNode answer = inboxes.get(host).get(0);
        assertThat(answer.path("seq").asLong()).isEqualTo(1);
        assertThat(answer.path("ticket").asString()).isEqualTo(tickets.get(host));
        assertThat(answer.path("records").get(0).asString()).endsWith("A 10.0.1.10");
      }
      for (ApiClient node : tharsis.each()) {
        assertThat(status(node, "requests_sent")).isEqualTo(1);
      }
    }
  }

  private static long status(ApiClient client, String field) throws IOException {
    return client.get("/v1/status").body().required(field).asLong();
  }

  private static <T> List<T> everyHost(PerHost<T> work) throws Exception {
    try (ExecutorService pool = Executors.newFixedThreadPool(AT_ONCE)) {
      List<T> results = new ArrayList<>();
      for (Future<T> result :
          pool.invokeAll(
              IntStream.range(0, HOSTS)
                  .<Callable<T>>mapToObj(host -> () -> work.run(host))
                  .toList())) {
        results.add(result.get());
      }
      return results;
    }
  }

  private static InetSocketAddress source(int host) {
    return new InetSocketAddress(
        InetAddress.ofLiteral("127.9." + host / 250 + "." + (host % 250 + 1)), 0);
  }

  /** Asks as a stub resolver does, trying the next node after silence or a refusal. */
  private String ask(int host, int firstNode) throws Exception {
    Message query =
        Message.newQuery(
            org.xbill.DNS.Record.newRecord(Name.of(NAME).toDnsjava(), Type.A, DClass.IN));
    query.addRecord(new OPTRecord(1232, 0, 0), Section.ADDITIONAL);
    byte[] wire = query.toWire();
    String reply = "no reply";
    try (DatagramSocket socket = new DatagramSocket(source(host))) {
      socket.setSoTimeout(1000);
      for (int ask = 0; ask < ASKS; ask++) {
        socket.send(
            new DatagramPacket(
                wire, wire.length, nodes.get((firstNode + ask) % nodes.size()).dnsAddress()));
        DatagramPacket packet = new DatagramPacket(new byte[1232], 1232);
        try {
          socket.receive(packet);
        } catch (SocketTimeoutException silence) {
          continue;
        }
        reply = new Message(Arrays.copyOf(packet.getData(), packet.getLength())).toString();
        Matcher ticket = TICKET.matcher(reply);
        if (ticket.find()) {
          return ticket.group(1);
        }
        assertThat(reply).contains("status: REFUSED");
        Thread.sleep(100);
      }
    }
    throw new AssertionError("host " + host + " got no ticket: " + reply);
  }

  /** The requester is the address, so the inbox must be read from that address. */
  private JsonNode inbox(int host, int node) throws IOException {
    URI server = URI.create(nodes.get(node % nodes.size()).http());
    try (Socket socket = new Socket()) {
      socket.bind(source(host));
      socket.connect(new InetSocketAddress(server.getHost(), server.getPort()));
      socket.setSoTimeout(30_000);
      socket.getOutputStream().write("GET /v1/inbox?after=0 HTTP/1.0\r\n\r\n".getBytes(UTF_8));
      String reply = new String(socket.getInputStream().readAllBytes(), UTF_8);
      return Json.MAPPER.readTree(reply.substring(reply.indexOf("\r\n\r\n"))).required("answers");
    }
  }
}
