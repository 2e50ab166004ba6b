package interisland.tools.lab;

import static interisland.tools.lab.RunningLab.contact;
import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.TSIG;
import org.xbill.DNS.Type;
import org.xbill.DNS.Update;
import tools.jackson.databind.JsonNode;

/** The main job, through dig, nsupdate, curl and our own commands, on one running lab. */
class StockClientsIT {
  private static RunningLab lab;

  @BeforeAll
  static void up() throws IOException {
    List.of("dig", "nsupdate", "curl").forEach(Shell::require);
    lab =
        RunningLab.up(
            "stock-clients",
            """
            speed = 20
            relays = ["orbiter"]
            [islands.earth]
            nodes = 1
            suffixes = ["earth."]
            zones = ["ZONES/earth.zone", "ZONES/library.earth.zone"]
            replicate = ["tharsis."]
            [islands.tharsis]
            suffixes = ["tharsis."]
            zones = ["ZONES/tharsis.zone"]
            replicate = ["earth."]
            """
                + contact("earth", "orbiter", 0, 60, 5)
                + "every_s=60\nloss=0.02\nduplicate=0.05\nreorder=0.05\n"
                + contact("orbiter", "tharsis", 0, 60, 0.01)
                + "every_s=60\n");
  }

  @AfterAll
  static void down() throws IOException {
    if (lab != null) {
      lab.close();
    }
  }

  @Test
  void everyNodeAnswersWithItsZoneAndSerial() throws IOException {
    for (String node : List.of("tharsis-1", "tharsis-2", "tharsis-3")) {
      for (String transport : List.of("+notcp", "+tcp")) {
        assertThat(lab.dig(node, "home.tharsis.", transport))
            .contains("status: NOERROR")
            .containsPattern("control.earth.\\s+300\\s+IN\\s+A\\s+10.0.0.1")
            .containsPattern("tharsis.\\s+\\d+\\s+IN\\s+SOA")
            .containsPattern("\nearth.\\s+\\d+\\s+IN\\s+SOA");
      }
    }
    assertThat(lab.dig("tharsis-1", "absent.earth.")).contains("status: NXDOMAIN");
    assertThat(lab.dig("tharsis-1", "www.venus."))
        .contains("status: REFUSED")
        .doesNotContain("ticket");
  }

  @Test
  void anNsupdateCrossesTheLinkInEachDirection() throws IOException {
    lab.nsupdate("earth-1", "earth.", "update add out.earth. 60 A 10.1.1.1").ok();
    lab.nsupdate("tharsis-2", "tharsis.", "update add back.tharsis. 60 A 10.2.2.2").ok();
    assertThat(lab.dig("tharsis-3", "back.tharsis.", "+short")).isEqualTo("10.2.2.2\n");
    eventually(
        () -> assertThat(lab.dig("tharsis-1", "out.earth.", "+short")).isEqualTo("10.1.1.1\n"));
    eventually(
        () -> assertThat(lab.dig("earth-1", "back.tharsis.", "+short")).isEqualTo("10.2.2.2\n"));
    assertThat(lab.dig("tharsis-2", "-y", lab.endpoints().tsig(), "earth.", "AXFR"))
        .contains("10.1.1.1");
  }

  @Test
  void changesNeedAKeyAndTheOriginIsland() throws IOException {
    String add = "update add denied.earth. 60 A 10.6.6.6";
    assertThat(Shell.feed(lab.script("earth-1", "earth.", add), "nsupdate").status()).isNotZero();
    assertThat(lab.nsupdate("tharsis-1", "earth.", add).status()).isNotZero();
    String line = "{\"zone\":\"earth.\",\"add\":[\"denied.earth. 60 IN A 10.6.6.6\"]}";
    assertThat(lab.curl("earth-1", "/v1/updates", "--data-binary", line).status()).isEqualTo(401);
    assertThat(lab.dig("earth-1", "denied.earth.")).contains("status: NXDOMAIN");
  }

  @Test
  void curlUpdatesAndLooksUp() throws IOException {
    String lines =
        """
        {"zone": "earth.", "add": ["curl.earth. 60 IN TXT \\"one\\""]}
        {"zone": "earth.", "delete": ["curl.earth. 60 IN TXT \\"one\\""], "add": ["curl.earth. 60 IN TXT \\"two\\""]}
        """;
    JsonNode saved =
        lab.curl(
                "earth-1",
                "/v1/updates",
                "-H",
                "Authorization: Bearer " + lab.endpoints().token(),
                "--data-binary",
                lines)
            .json();
    assertThat(saved.path("applied").asInt()).isEqualTo(2);
    eventually(
        () -> {
          JsonNode answer = lab.curl("tharsis-3", "/v1/lookup?name=curl.earth.&type=TXT").json();
          assertThat(answer.path("serial")).isEqualTo(saved.path("serials").path("earth."));
          assertThat(answer.path("records").values())
              .map(JsonNode::asString)
              .containsExactly("curl.earth. 60 IN TXT \"two\"");
        });
  }

  @Test
  void aStreamedBodyWithAnOfferOfHttp2IsApplied() throws IOException {
    String line = "{\"zone\":\"earth.\",\"add\":[\"streamed.earth. 60 IN A 10.7.7.7\"]}";
    String token = "Authorization: Bearer " + lab.endpoints().token();
    String url = lab.endpoints().node("earth-1").http() + "/v1/updates";
    assertThat(
            Shell.feed(
                    line,
                    "curl",
                    "-qs",
                    "--noproxy",
                    "*",
                    "--http2",
                    "-XPOST",
                    "-T-",
                    "-H",
                    token,
                    url)
                .ok())
        .contains("\"applied\":1");
    assertThat(lab.dig("earth-1", "streamed.earth.", "+short")).isEqualTo("10.7.7.7\n");
  }

  @Test
  void anUpdateAsLargeAsADatagramIsAppliedOverUdp() throws IOException {
    Update update = new Update(Name.fromString("tharsis."));
    for (int i = 0; i < 240; i++) {
      update.add(Name.fromString("large.tharsis."), Type.TXT, 60, i + "x".repeat(240));
    }
    String[] key = lab.endpoints().tsig().split(":", -1);
    new TSIG(key[0], key[1], key[2]).apply(update, null);
    byte[] request = update.toWire();
    DatagramPacket reply = new DatagramPacket(new byte[512], 512);
    try (DatagramSocket socket = new DatagramSocket()) {
      socket.connect(lab.endpoints().node("tharsis-2").dnsAddress());
      socket.setSoTimeout(30_000);
      socket.send(new DatagramPacket(request, request.length));
      socket.receive(reply);
    }
    assertThat(new Message(reply.getData()).getRcode()).isEqualTo(Rcode.NOERROR);
    assertThat(lab.dig("tharsis-1", "large.tharsis.", "TXT", "+tcp", "+short")).hasLineCount(240);
  }

  @Test
  void aMissByDigIsCollectedByCurlOnAnotherNode() throws IOException {
    String reply = lab.dig("tharsis-1", "films.library.earth.");
    Matcher ticket = Pattern.compile("EDE: 22 .*pending ticket=(\\S+) expected=").matcher(reply);
    assertThat(reply).contains("status: SERVFAIL");
    assertThat(ticket.find()).as(reply).isTrue();
    eventually(
        () ->
            assertThat(lab.curl("tharsis-2", "/v1/tickets/" + ticket.group(1)).out())
                .contains("10.0.1.12"));
    assertThat(lab.dig("tharsis-3", "films.library.earth.", "+short")).isEqualTo("10.0.1.12\n");
  }

  @Test
  void ourCommandsUpdateWaitAndReport() throws IOException {
    assertThat(
            lab.command(
                    "update",
                    "--island=earth",
                    "--zone=library.earth.",
                    "--add=maps.library.earth. 60 IN A 10.0.1.77")
                .ok())
        .contains("Saved 1 transaction.");
    lab.command("lab", "link", "down", "orbiter", "earth").ok();
    Shell.Result pending =
        lab.command(
            "lookup", "maps.library.earth.", "--island=tharsis", "--wait", "--timeout=1", "--json");
    lab.command("lab", "link", "up", "earth", "orbiter").ok();
    assertThat(pending.status()).isEqualTo(3);
    assertThat(
            lab.command(
                    "lookup",
                    "--ticket=" + pending.json().path("ticket").asString(),
                    "--island=tharsis",
                    "--wait",
                    "--timeout=90")
                .ok())
        .contains("10.0.1.77", "zone library.earth. serial 2");
    assertThat(lab.command("status").ok())
        .contains("Island earth", "tharsis-3", "leader", "follower");
  }

  @Test
  void aBadLineSaysHowManyWereSaved() throws IOException {
    String lines =
        """
        {"zone": "tharsis.", "add": ["good.tharsis. 60 IN A 10.3.3.3"]}
        {"zone": "tharsis.", "add": ["bad.tharsis. 60 IN A nonsense"]}
        """;
    Shell.Result result =
        Shell.feed(
            lines, Shell.LAUNCHER, "update", "-", "--island=tharsis", "--dir", lab.lab().folder());
    assertThat(result.status()).isEqualTo(1);
    assertThat(result.err()).contains("line 2");
    assertThat(result.out()).contains("Saved 1 transaction.");
  }
}
