package interisland.node;

import static interisland.node.SealedSite.NODE;
import static interisland.node.SealedSite.PRIVATE;
import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The HTTP port of a gateway with a heap of 160 MiB, as stock clients meet it. */
class HttpPortIT {
  private SealedSite site;

  @BeforeEach
  void make() throws IOException {
    site = new SealedSite("http-port");
  }

  @AfterEach
  void stop() throws InterruptedException {
    if (site != null) {
      site.stop();
    }
  }

  @Test
  void stockClientsSpeakHttp2AndNoClientIsLookedUp() throws Exception {
    Shell.require("kdig");
    site.start(true);
    for (String client : List.of("dig", "kdig")) {
      for (String method : List.of("+https", "+https-get")) {
        assertThat(site.run(client, "@" + NODE, "-p", 8053, method, "earth.", "SOA").ok())
            .contains("NOERROR", "ANSWER: 1");
      }
    }
    // A command on the gateway finds its node, its certificate and its token.
    assertThat(site.run(Shell.LAUNCHER, "party", "list", "--config", site.config()).ok())
        .contains("earth");
    Files.writeString(
        site.config(),
        Files.readString(site.config()).replace("replicate = []", "replicate = ['mars.']"));
    eventually(
        () ->
            assertThat(Files.readString(site.folder.resolve("log")))
                .contains("an edit is ignored: replicate")
                .doesNotContain("took on"));

    // With no route out of the namespace, a query to any name server shows in these counts.
    String counts = "awk '/^(Ip|Udp): [0-9]/ {print /^Ip/ ? $13 : $5}' /proc/net/snmp";
    String before = site.run("sh", "-c", counts).ok();
    assertThat(site.call(PRIVATE, "", "GET", "/healthz", "--http1.1").status()).isEqualTo(200);
    assertThat(site.run("sh", "-c", counts).ok()).isEqualTo(before);

    // Longer than a client may be silent.
    assertThat(site.call(PRIVATE, "", "GET", "/v1/inbox?wait_s=33", "-m", "60").out())
        .contains("\"answers\":[]");
  }

  @Test
  void aClaimedSchemeDoesNotPassForTls() throws Exception {
    site.start(false);
    String target = "https://" + NODE + ":8053/v1/admin/directory";
    assertThat(site.call(PRIVATE, token(), "GET", "/", "--request-target", target).out())
        .contains("only over TLS");
    assertThat(site.call(PRIVATE, "", "GET", "/v1/lookup?name=%zz").out()).contains("hex digits");
  }

  @Test
  void updatesPastTheBudgetAreRefusedAndTheNodeGoesOn() throws Exception {
    site.start(false);
    String record = "\"h%d.u%d.earth. 60 IN TXT " + ("x".repeat(249) + " ").repeat(240) + "\"";
    // Each has names of its own, so none can overtake another.
    for (int upload = 1; upload <= 100; upload++) {
      StringBuilder lines = new StringBuilder();
      for (int i = 0; i < 70; i++) {
        lines.append("{\"zone\":\"earth.\",\"add\":[" + record.formatted(i, upload) + "]}\n");
      }
      Files.writeString(site.folder.resolve("body" + upload), lines);
    }
    Path body = site.folder.resolve("body1");
    String codes =
        site.run(
                "curl",
                "-q",
                "--no-progress-meter",
                "--noproxy",
                "*",
                "--parallel",
                "--parallel-immediate",
                "--parallel-max",
                100,
                "-w",
                "%{stderr}%{http_code} ",
                "-H",
                "Authorization: Bearer " + token(),
                "-X",
                "POST",
                "-T",
                site.folder.resolve("body[1-100]"),
                "http://" + NODE + ":8053/v1/updates")
            .err();
    assertThat(codes.strip().split(" ")).hasSize(100).containsOnly("200", "429");
    assertThat(site.call(NODE, token(), "POST", "/v1/updates", "--data-binary", "@" + body).out())
        .contains("\"applied\":70");
  }

  private String token() throws IOException {
    return Files.readString(site.folder.resolve("operator.token")).strip();
  }
}
