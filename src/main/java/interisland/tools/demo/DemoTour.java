package interisland.tools.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import interisland.base.codec.Json;
import interisland.node.config.Blackout;
import interisland.node.config.Scenario;
import interisland.tools.client.ApiClient;
import interisland.tools.client.Wording;
import interisland.tools.emulator.LinkReport;
import interisland.tools.lab.Endpoints;
import interisland.tools.lab.Lab;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** The demo's story, told on a running lab. Everything that it prints is a node's real reply. */
public final class DemoTour {
  private static final Duration PATIENCE = Duration.ofSeconds(90);
  private static final Duration POLL = Duration.ofMillis(50);
  private static final long DAY_SECONDS = 86_400;
  private static final int BACKLOG = 5000;
  private static final double FINAL_SPEED = 120;
  private static final String NEWS = "news.earth.";
  private static final String ON_DEMAND = "medicine.library.earth.";

  private final Lab lab;
  private final Endpoints endpoints;
  private final Blackout conjunction;
  private final Path launcher;
  private final PrintStream out;
  private final ApiClient earth;
  private final ApiClient tharsis;
  private String headline = "All quiet";

  public DemoTour(Lab lab, Scenario scenario, Path launcher, PrintStream out) throws IOException {
    this.lab = lab;
    this.launcher = launcher;
    this.out = out;
    endpoints = lab.endpoints();
    conjunction = scenario.announced().getFirst();
    earth = endpoints.client("earth");
    tharsis = endpoints.client("tharsis");
    out.printf(
        "Mars is 22 light minutes away. Mission time runs %.0f times as fast as yours.%n",
        scenario.speed());
  }

  public void run() throws IOException, InterruptedException {
    push();
    long lastSerial = blackout();
    String ticket = miss();
    String dead = killLeader(ticket);
    drain(lastSerial, ticket);
    lab.start(dead, launcher);
    lab.clock().setSpeed(FINAL_SPEED);
    invite(dead);
  }

  private void push() throws IOException, InterruptedException {
    heading("1. A change on Earth is pushed to the other islands");
    double sent = lab.seconds();
    long serial = publish("Supply ship launched", 0);
    say("Earth saves serial %d on a majority of its gateways.", serial);
    for (String island : List.of("luna", "tharsis")) {
      JsonNode answer = await(endpoints.client(island), lookup(NEWS, "TXT"), at(serial));
      say("After %s, %s answers:", Wording.span(lab.seconds() - sent), island);
      show(answer);
    }
  }

  private long blackout() throws IOException, InterruptedException {
    heading("2. Conjunction: the Sun blocks the link for 14 days");
    // The day before lets Tharsis hear from Earth one last time.
    lab.skipTo((double) conjunction.startMs() / 1000 - DAY_SECONDS / 2.0);
    await(
        tharsis,
        lookup(NEWS, "TXT"),
        answer -> answer.path("age_s").asDouble() < DAY_SECONDS / 4.0);
    lab.skipTo((double) conjunction.startMs() / 1000 + 7 * DAY_SECONDS);
    long serial = publish("Supply ship on course", BACKLOG);
    say("A week in, Earth has made %,d more changes, and is at serial %d.", BACKLOG + 1, serial);
    say("Tharsis answers at once from what it holds, and says how old that is:");
    show(await(tharsis, lookup(NEWS, "TXT"), answer -> answer.path("stale").asBoolean()));
    say("Its own names are as fresh as ever:");
    show(tharsis.get(lookup("greenhouse.tharsis.", "A")).body());
    return serial;
  }

  private String miss() throws IOException {
    heading("3. A name that Tharsis does not hold gets a ticket, not a timeout");
    JsonNode pending = tharsis.get(lookup(ON_DEMAND, "A")).body();
    say("A host asks for %s", ON_DEMAND);
    show(pending);
    return "/v1/tickets/" + pending.required("ticket").asString();
  }

  private String killLeader(String ticket) throws IOException, InterruptedException {
    heading("4. A gateway dies");
    String leader = endpoints.island("tharsis").getFirst().name();
    for (ApiClient node : tharsis.each()) {
      JsonNode status = node.get("/v1/status").body();
      if (status.path("role").asString().equals("leader")) {
        leader = status.path("node").asString();
      }
    }
    lab.kill(leader);
    say("%s, the leader, is killed. The other two answer, and the ticket is safe:", leader);
    show(tharsis.get(lookup("greenhouse.tharsis.", "A")).body());
    show(tharsis.get(ticket).body());
    return leader;
  }

  private void drain(long lastSerial, String ticket) throws IOException, InterruptedException {
    heading("5. The link returns, and the backlog drains");
    long before = bytesToMars();
    double opening = (double) conjunction.endMs() / 1000;
    lab.skipTo(opening);
    JsonNode news = await(tharsis, lookup(NEWS, "TXT"), at(lastSerial));
    say(
        "After %s, Tharsis has every serial. Earth sent %,d bytes, over a link that loses 1%%:",
        Wording.span(lab.seconds() - opening), bytesToMars() - before);
    show(news);
    JsonNode answer =
        await(tharsis, ticket, reply -> !reply.path("status").asString().equals("pending"));
    say("After %s, one round trip, the ticket is answered:", Wording.span(lab.seconds() - opening));
    show(answer);
  }

  private void invite(String restarted) {
    Endpoints.Node there =
        endpoints.island("tharsis").stream()
            .filter(node -> !node.name().equals(restarted))
            .findFirst()
            .orElseThrow();
    int tharsisPort = there.dnsAddress().getPort();
    Path here = Path.of("").toAbsolutePath();
    heading(
        "Your turn: %s is starting again, and Mars is now 11 real seconds away"
            .formatted(restarted));
    out.print(
        """
           Ask Tharsis for a name that it holds, then for one that it must fetch:
             dig @127.0.0.1 -p %1$d news.earth. TXT
             dig @127.0.0.1 -p %1$d films.library.earth.
           Change Earth's zone, then watch the change reach Tharsis:
             printf 'server 127.0.0.1 %2$d\\nzone earth.\\nupdate add hello.earth. 300 A 10.9.9.9\\nsend\\n' | nsupdate -y '%3$s'
             dig @127.0.0.1 -p %1$d hello.earth.
           Wait for a ticket, and look around:
             %4$s lookup music.library.earth. --wait --dir %5$s --island tharsis
             %4$s status --dir %5$s
             %4$s lab status --dir %5$s
           Watch it in a browser:
             %6$s/

        """
            .formatted(
                tharsisPort,
                endpoints.island("earth").getFirst().dnsAddress().getPort(),
                endpoints.tsig(),
                launcher.startsWith(here) ? here.relativize(launcher) : launcher,
                lab.folder(),
                there.http()));
  }

  /** Adds some hosts at Earth, one serial each, then changes its news. Returns the last serial. */
  private long publish(String news, int hosts) throws IOException {
    List<Map<String, Object>> transactions = new ArrayList<>();
    for (int i = 0; i < hosts; i++) {
      String record = "host-%d.earth. 300 IN A 10.8.%d.%d".formatted(i, i / 256, i % 256);
      transactions.add(Map.of("zone", "earth.", "add", List.of(record)));
    }
    transactions.add(
        Map.of("zone", "earth.", "delete", List.of(news(headline)), "add", List.of(news(news))));
    headline = news;
    String lines =
        transactions.stream()
            .map(Json.MAPPER::writeValueAsString)
            .collect(Collectors.joining("\n"));
    return earth
        .post("/v1/updates", lines.getBytes(UTF_8))
        .body()
        .path("serials")
        .path("earth.")
        .asLong();
  }

  private static String news(String text) {
    return NEWS + " 300 IN TXT \"" + text + "\"";
  }

  private long bytesToMars() throws IOException {
    return lab.links().stream()
        .filter(link -> link.from().equals("earth") && link.to().equals("orbiter"))
        .mapToLong(LinkReport::bytes)
        .sum();
  }

  private static Predicate<JsonNode> at(long serial) {
    return answer -> answer.path("serial").asLong(0) == serial;
  }

  private static String lookup(String name, String type) {
    return "/v1/lookup?name=" + name + "&type=" + type;
  }

  private static JsonNode await(ApiClient island, String path, Predicate<JsonNode> wanted)
      throws IOException, InterruptedException {
    long began = System.nanoTime();
    while (true) {
      JsonNode reply = island.get(path).body();
      if (wanted.test(reply)) {
        return reply;
      }
      if (System.nanoTime() - began > PATIENCE.toNanos()) {
        throw new IOException(
            "after %d s, %s still gives %s".formatted(PATIENCE.toSeconds(), path, reply));
      }
      Thread.sleep(POLL);
    }
  }

  private void heading(String text) {
    out.println("\n" + text);
  }

  @SuppressWarnings("AnnotateFormatMethod") // the annotation is not a dependency
  private void say(String format, Object... values) {
    out.println("   " + format.formatted(values));
  }

  private void show(JsonNode answer) {
    out.print(Wording.answer(answer).indent(5));
  }
}
