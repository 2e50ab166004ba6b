package interisland.tools.cli;

import static interisland.serve.http.StatusRoutes.AWAITS_FORMAT;
import static interisland.serve.http.StatusRoutes.PACKAGE_FORMAT;
import static interisland.serve.http.StatusRoutes.RUNS_FORMAT;

import interisland.base.health.Refusal;
import interisland.node.convert.LastRelease;
import interisland.node.recovery.RecoveryRoutes;
import interisland.tools.client.ApiClient;
import interisland.tools.client.ApiException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Orders one island's switch, and follows it while its gateways change their program. */
final class IslandUpgrade {
  private static final Duration PAUSE = Duration.ofMillis(200);

  /** For a gateway to start, or for an election. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** For the rest of the named gateways, once one answers. They switch in turn. */
  private static final Duration STRAGGLERS = Duration.ofSeconds(20);

  private final ApiClient client;
  private final Consumer<String> notes;

  IslandUpgrade(ApiClient client, Consumer<String> notes) {
    this.client = client;
    this.notes = notes;
  }

  /** Returns once the island answers on this version, and says whether there was anything to do. */
  boolean carryOut() throws IOException, InterruptedException {
    Set<String> headers = awaitHeaders();
    if (headers.contains(AWAITS_FORMAT) || headers.contains(RUNS_FORMAT)) {
      awaitUnorderedSwitch();
      return true;
    }
    if (headers.contains(LastRelease.HEADER)) {
      notes.accept("Converting each gateway's state on trial, at " + client.servers().getFirst());
    }
    if (!order()) {
      if (client.get("/v1/status").body().path("cluster").path("format").asInt() < PACKAGE_FORMAT) {
        throw lacksPackage();
      }
      return false;
    }
    notes.accept("The switch is ordered, and goes on even if this command is stopped");
    awaitSwitch();
    return true;
  }

  /** A gateway's port is closed while it restarts for a switch that needed no order. */
  private Set<String> awaitHeaders() throws InterruptedException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    for (boolean first = true; System.nanoTime() - deadline < 0; first = false) {
      Optional<Set<String>> headers = client.probe(AWAITS_FORMAT, RUNS_FORMAT, LastRelease.HEADER);
      if (headers.isPresent()) {
        return headers.get();
      }
      if (first) {
        notes.accept("Waiting for a gateway to answer, at " + client.servers().getFirst());
      }
      Thread.sleep(PAUSE);
    }
    return Set.of();
  }

  private static Refusal lacksPackage() {
    return new Refusal(
        Refusal.Reason.CONFLICT,
        "that gateway lacks this package. Install it on every gateway, and restart each");
  }

  String name() throws IOException {
    return client.get("/v1/status").body().path("island").asString();
  }

  /** The order can be repeated, so it is whenever its outcome is unknown. */
  private boolean order() throws IOException, InterruptedException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    for (boolean first = true; ; first = false) {
      try {
        ApiClient.Reply reply = client.post(RecoveryRoutes.UPGRADE, new byte[0]);
        return !reply.body().path("switched").asBoolean(false);
      } catch (IOException failure) {
        int status = failure instanceof ApiException refusal ? refusal.status() : 0;
        if (status == HttpURLConnection.HTTP_NOT_FOUND) {
          throw lacksPackage();
        }
        if ((status != 0 && status != HttpURLConnection.HTTP_UNAVAILABLE)
            || (first && failure instanceof ConnectException)
            || System.nanoTime() - deadline > 0) {
          throw failure;
        }
      }
      Thread.sleep(PAUSE);
    }
  }

  /** A conversion may take any time, so this waits for as long as a gateway still runs 0.4. */
  private void awaitSwitch() throws IOException, InterruptedException {
    long converting = System.nanoTime();
    long noted = converting;
    while (client.each().stream().noneMatch(node -> node.isReadyWithout(LastRelease.HEADER))) {
      long now = System.nanoTime();
      if (client.each().stream().anyMatch(node -> node.sendsHeader(LastRelease.HEADER))) {
        converting = now;
      } else if (now - converting > PATIENCE.toNanos()) {
        throw new ConnectException(
            "the switch is ordered, but no gateway answers. It goes on once a majority runs");
      }
      if (now - noted > PATIENCE.toNanos()) {
        noted = now;
        notes.accept("Still converting; `interisland status` shows any trouble");
      }
      Thread.sleep(PAUSE);
    }
    if (!switchesWithin(PATIENCE)) {
      notes.accept(
          "The island has left 0.4, and runs the last 0.6 until every member runs with this package");
    }
  }

  private void awaitUnorderedSwitch() throws InterruptedException {
    notes.accept(
        "An island of 0.5 or 0.6 switches by itself once all its gateways have this package");
    if (!switchesWithin(PATIENCE.multipliedBy(2))) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "the island has not switched yet. Every member must run with this package, and have room on its disk");
    }
  }

  private boolean switchesWithin(Duration patience) throws InterruptedException {
    long deadline = System.nanoTime() + patience.toNanos();
    while (switched().isEmpty()) {
      if (System.nanoTime() - deadline > 0) {
        return false;
      }
      Thread.sleep(PAUSE);
    }
    awaitStragglers();
    return true;
  }

  private void awaitStragglers() throws InterruptedException {
    long deadline = System.nanoTime() + STRAGGLERS.toNanos();
    while (switched().size() < client.servers().size() && System.nanoTime() - deadline < 0) {
      Thread.sleep(PAUSE);
    }
  }

  private List<ApiClient> switched() {
    return client.each().stream()
        .filter(node -> node.isReadyWithout(LastRelease.HEADER, AWAITS_FORMAT, RUNS_FORMAT))
        .toList();
  }
}
