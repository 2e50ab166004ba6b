package interisland.serve.http;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/** Metrics, alert rules and DNS over HTTP, on a running lab. */
class MonitoringIT {
  private static final Path RULES = Path.of("packaging/alerts.yml");

  private static RunningLab lab;

  @BeforeAll
  static void up() throws IOException {
    Shell.require("curl");
    lab = RunningLab.up(Path.of("examples/small.toml"), RunningLab.folder("monitoring"));
  }

  @AfterAll
  static void down() throws IOException {
    if (lab != null) {
      lab.close();
    }
  }

  @Test
  void prometheusTakesTheMetricsAndTheRulesNameOnlyThose() throws IOException {
    Shell.require("promtool");
    Shell.run("promtool", "check", "rules", RULES).ok();
    List<String> named =
        Pattern.compile("interisland_\\w+")
            .matcher(Files.readString(RULES))
            .results()
            .map(match -> match.group())
            .filter(name -> !name.equals("interisland_alarm"))
            .toList();
    // A link has series once it has carried something.
    lab.curl("tharsis-1", "/v1/lookup?name=music.library.earth");
    RunningLab.eventually(() -> assertThat(lab.curl("earth-1", "/metrics").out()).contains(named));
    Shell.feed(lab.curl("earth-1", "/metrics").out(), "promtool", "check", "metrics").ok();
  }

  @Test
  void repliesAreCountedAndTheBusiestNamed() throws IOException {
    Shell.require("dig");
    for (int i = 0; i < 5; i++) {
      lab.dig("tharsis-3", "-b", "127.0.0.77", "absent.tharsis.");
    }
    lab.dig("tharsis-3", "+tcp", "absent.tharsis.");
    lab.dig("tharsis-3", "rare.library.earth.");
    assertThat(lab.curl("tharsis-3", "/v1/lookup").status()).isEqualTo(400);
    assertThat(lab.curl("tharsis-3", "/metrics").out())
        .contains(
            "dns_responses_total{rcode=\"NXDOMAIN\"} 6",
            "dns_responses_total{rcode=\"SERVFAIL\"} 1",
            "dns_ticket_duration_seconds_count 1",
            "dns_lookup_duration_seconds_bucket",
            "http_responses_total{code=\"400\"} 1");
    assertThat(lab.command("status", "--island=tharsis-3").ok())
        .contains("127.0.0.77 (5)", "rare.library.earth. (1)");
  }

  @Test
  void dnsMessagesTravelByGetAndPost() throws IOException {
    Path reply = lab.lab().folder().resolve("reply");
    Path query = Files.write(lab.lab().folder().resolve("query"), query("www.earth."));
    assertThat(
            lab.curl(
                    "tharsis-2",
                    "/dns-query",
                    "-H",
                    "Content-Type: application/dns-message",
                    "--data-binary",
                    "@" + query,
                    "-o",
                    reply.toString())
                .status())
        .isEqualTo(200);
    assertThat(new Message(Files.readAllBytes(reply)).getSection(Section.ANSWER).toString())
        .contains("10.0.0.1");

    String miss =
        Base64.getUrlEncoder().withoutPadding().encodeToString(query("films.library.earth."));
    assertThat(lab.curl("tharsis-2", "/dns-query?dns=" + miss, "-o", reply.toString()).status())
        .isEqualTo(200);
    Message pending = new Message(Files.readAllBytes(reply));
    assertThat(pending.getRcode()).isEqualTo(Rcode.SERVFAIL);
    assertThat(pending.toString()).contains("pending ticket=");

    assertThat(lab.curl("tharsis-2", "/dns-query?dns=AAAA").status()).isEqualTo(400);
    assertThat(lab.curl("tharsis-2", "/dns-query?dns=*").status()).isEqualTo(400);
    assertThat(lab.curl("tharsis-2", "/dns-query", "-d", "text").status()).isEqualTo(415);
  }

  private static byte[] query(String name) {
    return Message.newQuery(
            org.xbill.DNS.Record.newRecord(Name.of(name).toDnsjava(), Type.A, DClass.IN))
        .toWire();
  }
}
