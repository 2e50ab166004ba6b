package interisland.serve.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import interisland.base.codec.Json;
import interisland.base.heap.HeapBudget;
import interisland.dns.access.Access;
import interisland.dns.access.Network;
import interisland.ticket.Island;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class ApiServerTest {
  private record Reply(int code, String text) {
    JsonNode json() {
      return Json.MAPPER.readTree(text);
    }

    String field(String pointer) {
      return json().at(pointer).asString();
    }
  }

  private final HttpClient client = HttpClient.newHttpClient();
  private LiveIsland island;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    island = new LiveIsland(folder, Optional.empty(), Access.PRIVATE_NETWORKS);
  }

  @AfterEach
  void stop() {
    island.close();
    client.shutdownNow();
  }

  private HttpRequest.Builder request(String path) {
    return HttpRequest.newBuilder(
        URI.create("http://127.0.0.1:" + island.server.address().getPort() + path));
  }

  private CompletableFuture<Reply> send(HttpRequest.Builder request) {
    return client
        .sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
        .thenApply(response -> new Reply(response.statusCode(), response.body()));
  }

  private Reply get(String path) {
    return send(request(path)).join();
  }

  private Reply update(String token, String body) {
    return send(request("/v1/updates")
            .header("Authorization", "Bearer " + token)
            .POST(HttpRequest.BodyPublishers.ofString(body)))
        .join();
  }

  private static String adds(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(
            i -> "{\"zone\":\"mars\",\"add\":[\"h%d.mars. 60 IN A 192.0.2.2\"]}\n".formatted(i))
        .collect(Collectors.joining());
  }

  @Test
  void aLookupStatesItsZoneAndSerial() {
    assertThat(get("/v1/lookup?name=WWW.mars&type=a").json())
        .isEqualTo(
            Json.MAPPER.readTree(
                """
                {"status": "ok", "zone": "mars.", "serial": 4294967294, "stale": false, "age_s": 0,
                 "records": ["www.mars. 60 IN A 192.0.2.1"],
                 "zones": [{"zone": "mars.", "serial": 4294967294, "stale": false}]}
                """));
    assertThat(get("/v1/lookup?name=www.mars&type=MX").field("/status")).isEqualTo("nodata");
    assertThat(get("/v1/lookup?name=no.mars&confirm=true").field("/status")).isEqualTo("nxdomain");
    assertThat(get("/v1/lookup?name=www.example").code).isEqualTo(404);
  }

  @Test
  void aRefusedConfirmationShowsNoDenial() {
    island.install("earth", Island.build("earth.", 7));
    String id = get("/v1/lookup?name=www.earth&confirm=true").field("/ticket");
    String ticket = "/v1/tickets/" + id;
    assertThat(get(ticket).code).isEqualTo(202);

    island.refuse("www.earth.");
    assertThat(get("/v1/inbox?wait_s=60").field("/answers/0/status")).isEqualTo("refused");
    assertThat(get(ticket).field("/status")).isEqualTo("refused");

    island.install("earth", Island.build("earth.", 8, "www.earth. 60 IN A 192.0.2.3"));
    assertThat(get(ticket).field("/status")).isEqualTo("ok");
  }

  @Test
  void aMissGetsATicketThatReachesItsInbox() {
    Reply miss = send(request("/v1/lookup?name=www.earth").header("Requester", "s3cret")).join();
    String ticket = "/v1/tickets/" + miss.field("/ticket");
    assertThat(miss.code).isEqualTo(202);
    assertThat(get(ticket).code).isEqualTo(202);
    assertThat(get(ticket).field("/expected_at")).isEqualTo("2040-01-02T03:04:05Z");
    assertThat(get("/v1/status").field("/tickets_open")).isEqualTo("1");
    var inbox = send(request("/v1/inbox?after=0&wait_s=60").header("Requester", "s3cret"));

    island.install("earth", Island.build("earth.", 7, "www.earth. 60 IN A 192.0.2.3"));

    assertThat(inbox.join().field("/answers/0/seq")).isEqualTo("1");
    assertThat(inbox.join().field("/answers/0/ticket")).isEqualTo(miss.field("/ticket"));
    assertThat(get(ticket).code).isEqualTo(200);
    assertThat(get(ticket).field("/stale")).isEqualTo("true");
    assertThat(get(ticket).field("/records/0")).isEqualTo("www.earth. 30 IN A 192.0.2.3");
    assertThat(get("/v1/inbox").json().get("answers")).isEmpty();
  }

  @Test
  void anAnsweredTicketWhoseNameIsNoLongerHeldIsNotPendingAgain() {
    String ticket = "/v1/tickets/" + get("/v1/lookup?name=www.earth").field("/ticket");
    island.install("earth", Island.build("earth.", 7, "www.earth. 60 IN A 192.0.2.3"));
    assertThat(get(ticket).code).isEqualTo(200);
    island.remove("earth.");
    assertThat(get(ticket).code).isEqualTo(503);
    island.install("earth", Island.build("earth.", 8, "www.earth. 60 IN A 192.0.2.3"));
    assertThat(get(ticket).code).isEqualTo(200);
  }

  @Test
  void aMissThatItsNameOvertakesIsNotGivenAnEarlierTicket() {
    String lookup = "/v1/lookup?name=www.earth";
    String ticket = "/v1/tickets/" + get(lookup).field("/ticket");
    island.install("earth", Island.build("earth.", 7, "www.earth. 60 IN A 192.0.2.3"));
    assertThat(get(ticket).code).isEqualTo(200);
    island.remove("earth.");
    var missing = island.latest();
    island.install("earth", Island.build("earth.", 8, "www.earth. 60 IN A 192.0.2.4"));

    island.earlier.add(missing);
    Reply reply = get(lookup);
    assertThat(reply.code).isEqualTo(200);
    assertThat(reply.field("/records/0")).endsWith("192.0.2.4");
    island.earlier.addAll(List.of(missing, missing));
    assertThat(get(lookup).code).isEqualTo(503);
  }

  @Test
  void anInboxEntryWhoseNameIsNoLongerHeldIsNotPendingAgain() {
    assertThat(get("/v1/lookup?name=www.earth").code).isEqualTo(202);
    island.install("earth", Island.build("earth.", 7, "www.earth. 60 IN A 192.0.2.3"));
    assertThat(get("/v1/inbox?wait_s=60").field("/answers/0/status")).isEqualTo("ok");
    island.remove("earth.");
    Reply inbox = get("/v1/inbox");
    assertThat(inbox.field("/answers/0/status")).isEqualTo("incomplete");
    assertThat(inbox.field("/answers/0/awaiting")).isEqualTo("www.earth.");
  }

  @Test
  void anInboxStopsBeforeAnAnswerWhoseNameIsAboutToComeAgain() {
    island.repliesAt = Instant.EPOCH;
    for (String zone : List.of("a.earth.", "b.earth.", "c.earth.")) {
      String ticket = get("/v1/lookup?name=" + zone).field("/ticket");
      island.install("earth", Island.build(zone, 7, zone + " 60 IN A 192.0.2.3"));
      assertThat(get("/v1/tickets/" + ticket).code).isEqualTo(200);
    }
    island.remove("b.earth.");
    assertThat(get("/v1/inbox").json().findValuesAsString("name")).containsExactly("a.earth.");
    assertThat(get("/v1/inbox?after=1").code).isEqualTo(503);

    island.install("earth", Island.build("b.earth.", 8, "b.earth. 60 IN A 192.0.2.3"));
    assertThat(get("/v1/inbox?after=1").json().findValuesAsString("status"))
        .containsExactly("ok", "ok");
  }

  @Test
  void aTicketThatEndsAtAnAliasDoesNotPassForAWholeAnswer() {
    island.install("earth", Island.build("shop.earth.", 7, "www.shop.earth. 60 IN CNAME a.earth."));
    String ticket = "/v1/tickets/" + get("/v1/lookup?name=www.shop.earth").field("/ticket");
    island.install("earth", Island.build("a.earth.", 7, "a.earth. 60 IN A 192.0.2.3"));
    assertThat(get(ticket).field("/status")).isEqualTo("ok");
    island.install("earth", Island.build("shop.earth.", 8, "www.shop.earth. 60 IN CNAME b.earth."));

    Reply reply = get(ticket);
    assertThat(reply.code).isEqualTo(200);
    assertThat(reply.field("/status")).isEqualTo("incomplete");
    assertThat(reply.field("/records/0")).endsWith("CNAME b.earth.");
    assertThat(reply.field("/awaiting")).isEqualTo("b.earth.");
    assertThat(get("/v1/inbox").field("/answers/0/status")).isEqualTo("incomplete");
  }

  @Test
  void anInboxOfLargeAnswersComesInSmallPages() {
    assertLargeAnswersComeInPages();
  }

  private void assertLargeAnswersComeInPages() {
    for (int i = 0; i < 20; i++) {
      assertThat(get("/v1/lookup?name=h" + i + ".cdn.earth").code).isEqualTo(202);
    }
    String[] pool = new String[4000];
    for (int i = 0; i < pool.length; i++) {
      pool[i] = "*.cdn.earth. 60 IN A 10.0." + (i >> 8) + "." + (i & 255);
    }
    island.install("earth", Island.build("earth.", 7, pool));
    for (int seq = 0; seq < 20; ) {
      var answers = get("/v1/inbox?wait_s=60&after=" + seq).json().get("answers");
      assertThat(answers.toString()).hasSizeBetween(100_000, LookupRoutes.MAX_PAGE_BYTES + 100);
      for (var answer : answers) {
        assertThat(answer.get("seq").asInt()).isEqualTo(++seq);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {64, 80})
  void anInboxPageEndsWhereTheMemoryDoes(int heapMiB, @TempDir Path folder) throws IOException {
    island.close();
    island =
        new LiveIsland(
            folder,
            Optional.empty(),
            Access.PRIVATE_NETWORKS,
            new HeapBudget((long) heapMiB << 20));
    assertLargeAnswersComeInPages();
  }

  @Test
  void badRequestsNameTheirCauses() {
    Map.of(
            "/v1/lookup",
            "'name' is missing",
            "/v1/lookup?name=a..b",
            "not a domain name",
            "/v1/lookup?name=a.earth&type=AXFR",
            "AXFR",
            "/v1/lookup?name=a&type=nope",
            "nope",
            "/v1/lookup?name=a&name=b",
            "twice",
            "/v1/inbox?after=-1",
            "'after'",
            "/v1/inbox?wait_s=soon",
            "'wait_s'",
            "/v1/tickets/" + "0".repeat(32),
            "no such ticket",
            "/v1/tickets/x",
            "no such ticket",
            "/v1/updates",
            "takes POST")
        .forEach(
            (path, cause) -> {
              assertThat(get(path).code).as(path).isBetween(400, 405);
              assertThat(get(path).field("/error")).contains(cause);
            });
  }

  @Test
  void updatesAreSavedAsPeopleWriteThem() {
    Reply reply = update(LiveIsland.TOKEN, "\uFEFF" + adds(0, 3).replace("\n", "\r\n\r\n"));
    assertThat(reply.text).isEqualTo("{\"applied\":3,\"serials\":{\"mars.\":1}}\n");
    assertThat(get("/v1/lookup?name=h2.mars").field("/serial")).isEqualTo("1");
  }

  @Test
  void updatesStopAtTheFirstBadLine() {
    List<String> faults =
        List.of(
            "{\"zone\":\"mars\",\"add\":[\"bad.mars. 60 IN A 1.2.3\"]}",
            "{\"zone\":\"mars\",\"add\":[\"www.earth. 60 IN A 192.0.2.1\"]}",
            "{\"zone\":\"venus\",\"add\":[\"www.venus. 60 IN A 192.0.2.1\"]}",
            "{\"zone\":\"mars\",\"adds\":[]}",
            "{\"zone\":\"mars\",\"add\":[",
            "nonsense");
    int first = 0;
    for (String fault : faults) {
      Reply reply =
          update(LiveIsland.TOKEN, adds(first, first + 6000) + fault + "\n" + adds(-20_000, 0));
      first += 6000;
      assertThat(reply.code).as(fault).isBetween(400, 409);
      assertThat(reply.field("/error")).startsWith("line 6001: ");
      assertThat(reply.field("/applied")).isEqualTo("6000");
      assertThat(get("/v1/status").field("/zones/0/serial")).isEqualTo(String.valueOf(first - 2));
    }
  }

  @Test
  void updatesNeedATokenForTheirZone() {
    assertThat(update("wrong", adds(0, 50_000)).code).isEqualTo(401);
    assertThat(update(LiveIsland.NARROW_TOKEN, adds(0, 1)).code).isEqualTo(403);
    assertThat(get("/v1/lookup?name=h0.mars").field("/status")).isEqualTo("nxdomain");
  }

  @Test
  void lookupsComeOnlyFromAllowedNetworks(@TempDir Path folder) throws IOException {
    island.close();
    island = new LiveIsland(folder, Optional.empty(), List.of(Network.of("10.0.0.0/8")));
    for (String path : List.of("/v1/lookup?name=mars", "/v1/inbox", "/v1/status", "/metrics")) {
      assertThat(get(path).code).as(path).isEqualTo(403);
    }
    assertThat(get("/healthz").code).isEqualTo(200);
    var withToken = request("/v1/status").header("Authorization", "bearer " + LiveIsland.TOKEN);
    assertThat(send(withToken).join().code).isEqualTo(200);
  }

  @Test
  void aNodeThatIsCatchingUpShowsNoSerial() {
    assertThat(get("/metrics").text).contains("interisland_zone_serial{zone=\"mars.\"}");
    island.current = false;
    assertThat(get("/v1/status").field("/role")).isEqualTo("catching-up");
    assertThat(get("/v1/status").json().get("zones")).isEmpty();
    assertThat(get("/metrics").text).contains("interisland_answering 0").doesNotContain("serial");
    assertThat(get("/healthz").code).isEqualTo(503);
    assertThat(get("/v1/lookup?name=www.mars").code).isEqualTo(503);
  }

  @Test
  void aWaitingInboxGivesNothingToAHostThatHasLostItsNetwork() {
    var inbox = send(request("/v1/inbox?wait_s=60"));
    assertThat(get("/v1/lookup?name=www.earth").code).isEqualTo(202);
    island.access.use(new Access(List.of(), List.of(), List.of()));
    island.install("earth", Island.build("earth.", 7, "www.earth. 60 IN A 192.0.2.3"));
    assertThat(inbox.join().code).isEqualTo(403);
  }

  @Test
  void theIpv4WildcardTakesNoIpv6() throws IOException {
    InetAddress ipv6 = InetAddress.ofLiteral("::1");
    assumeTrue(NetworkInterface.getByInetAddress(ipv6) != null, "this machine has no IPv6");
    try (var four = onWildcard("0.0.0.0");
        var both = onWildcard("::")) {
      new Socket(InetAddress.getLoopbackAddress(), four.address().getPort()).close();
      assertThatThrownBy(() -> new Socket(ipv6, four.address().getPort()))
          .isInstanceOf(ConnectException.class);
      new Socket(InetAddress.getLoopbackAddress(), both.address().getPort()).close();
      new Socket(ipv6, both.address().getPort()).close();
    }
  }

  private ApiServer onWildcard(String host) throws IOException {
    return new ApiServer(
        new InetSocketAddress(host, 0), Optional.empty(), island.access, List.of());
  }

  @Test
  void stalledClientsHoldUpNobody() throws IOException {
    List<Socket> stalled = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      stalled.add(new Socket(InetAddress.getLoopbackAddress(), island.server.address().getPort()));
      stalled.getLast().getOutputStream().write("GET /v1/st".getBytes(US_ASCII));
    }
    assertThat(get("/v1/lookup?name=www.mars").code).isEqualTo(200);
    for (Socket socket : stalled) {
      socket.close();
    }
  }
}
