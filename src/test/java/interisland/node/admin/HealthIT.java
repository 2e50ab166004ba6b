package interisland.node.admin;

import static interisland.tools.lab.RunningLab.contact;
import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.node.config.OwnNode;
import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Each trouble shows alike on every gateway, in the status, the metrics and the log, and clears.
 */
class HealthIT {
  private static final long DAY_S = 86_400;
  private static final List<String> THARSIS = List.of("tharsis-1", "tharsis-2", "tharsis-3");

  private RunningLab lab;

  @BeforeEach
  void up() throws IOException {
    lab =
        RunningLab.up(
            "health",
            """
            relays = ["orbiter"]
            [islands.earth]
            nodes = 1
            suffixes = ["earth."]
            zones = ["ZONES/earth.zone"]
            [islands.tharsis]
            suffixes = ["tharsis."]
            zones = ["ZONES/tharsis.zone"]
            replicate = ["earth."]
            """
                + contact("earth", "orbiter", 0, 100 * DAY_S, 0.1)
                + contact("orbiter", "tharsis", 0, 100 * DAY_S, 0.05));
    healthy();
  }

  @AfterEach
  void down() throws IOException {
    if (lab != null) {
      lab.close();
    }
  }

  @Test
  void deadGateways() throws IOException {
    lab.command("lab", "kill", "tharsis-3").ok();
    shows(THARSIS.subList(0, 2), "gateway-down", "tharsis-3", "member replace");
    lab.command("lab", "kill", "tharsis-2").ok();
    shows(THARSIS.subList(0, 1), "no-majority", "tharsis", "refuses every lookup");
    lab.restart("tharsis-2", "tharsis-3");
    healthy();
  }

  @Test
  void aFarLinkThatIsCutAndAPlanThatRunsOut() throws Exception {
    // An idle link that works raises nothing, though Earth follows nobody.
    lab.command("lab", "skip", "--to", DAY_S).ok();
    Thread.sleep(8000);
    lab.command("status").ok();

    lab.command("lab", "link", "down", "earth", "orbiter").ok();
    lab.command("lab", "skip", "--to", 41 * DAY_S).ok();
    shows(THARSIS, "island-silent", "earth", "earth to orbiter");
    shows(List.of("earth-1"), "link-silent", "orbiter", "[neighbours]");
    eventually(() -> assertThat(relay().out()).contains("ALARM on orbiter: link-silent earth"));
    assertThat(relay().status()).isEqualTo(5);
    String metrics = Shell.run("curl", "-qs", "--noproxy", "*", relayUrl() + "/metrics").ok();
    assertThat(metrics).contains("interisland_healthy 0", "interisland_link_silent{");
    lab.command("lab", "link", "up", "earth", "orbiter").ok();
    healthy();
    eventually(() -> assertThat(relay().ok()).startsWith("orbiter is healthy"));

    // The emulator's links stay open, so only the plan ends.
    Instant end = Instant.ofEpochSecond(lab.lab().clock().now() / 1000 + DAY_S);
    planUntil(end);
    eventually(
        () ->
            assertThat(lab.curl("tharsis-1", "/v1/contacts").out())
                .contains("\"end_ms\":" + end.toEpochMilli()));
    lab.command("lab", "skip", "--to", 43 * DAY_S).ok();
    shows(THARSIS, "plan-ended", "tharsis", "plan replace");
    eventually(() -> assertThat(relay().out()).contains("plan-ended orbiter"));
    planUntil(end.plusSeconds(10 * DAY_S));
    healthy();
  }

  private void planUntil(Instant end) throws IOException {
    String plan =
        (contact("earth", "orbiter", 0, 1, 0.1) + contact("orbiter", "tharsis", 0, 1, 0.05))
            .replace("start_s=0\nend_s=1\n", "start=2020-01-01T00:00:00Z\nend=" + end + "\n");
    Path file = Files.writeString(lab.lab().folder().resolve("plan.toml"), plan);
    lab.command("plan", "replace", file, "--island=earth").ok();
  }

  private void healthy() {
    eventually(
        () ->
            assertThat(lab.command("status").ok())
                .contains("earth is healthy", "tharsis is healthy"));
  }

  private void shows(List<String> nodes, String kind, String subject, String remedy) {
    for (String node : nodes) {
      eventually(
          () -> {
            Shell.Result status = lab.command("status", "--island", node);
            assertThat(status.out().lines().findFirst().orElseThrow()).contains(kind);
            assertThat(status.out()).contains(kind + " " + subject, remedy);
            assertThat(status.status()).isEqualTo(5);
            assertThat(lab.curl(node, "/metrics").out())
                .contains(
                    "interisland_healthy 0",
                    "{kind=\"%s\",subject=\"%s\"}".formatted(kind, subject));
            assertThat(Files.readString(lab.lab().log(node))).contains(kind + " " + subject);
          });
    }
  }

  private Shell.Result relay() throws IOException {
    return Shell.interisland("status", "--config", relayConfig());
  }

  private Path relayConfig() throws IOException {
    return lab.lab().log("orbiter").resolveSibling("node.toml");
  }

  private String relayUrl() throws IOException {
    return OwnNode.read(relayConfig()).url().toString();
  }
}
