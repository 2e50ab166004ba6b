package interisland.external.resolver;

import static interisland.tools.lab.RunningLab.contact;
import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.external.xfr.StockServer;
import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Earth is the way out to a real Unbound, which has local zones only and so never recurses. */
class UnboundIT {
  @Test
  void outsideNamesAreFetchedRefreshedAndPreloaded() throws IOException {
    List.of("dig", "curl").forEach(Shell::require);
    try (StockServer unbound = new StockServer(RunningLab.folder("unbound"));
        RunningLab lab = RunningLab.up("outside", scenario(unbound))) {
      eventually(
          () -> assertThat(lab.dig("tharsis-1", "www.example.")).contains("pending ticket="));
      String ticket = lookUp(lab, "www.example.", "A").path("ticket").asString();
      eventually(
          () -> assertThat(lab.curl("earth-2", "/v1/status").out()).contains("resolver-failing"));
      assertThat(lab.curl("tharsis-1", "/v1/tickets/" + ticket).status()).isEqualTo(202);

      serve(unbound, "192.0.2.1");
      eventually(
          () ->
              assertThat(lab.curl("tharsis-1", "/v1/tickets/" + ticket).out())
                  .contains("192.0.2.1"));
      assertThat(lab.dig("tharsis-1", "+short", "www.example.", "MX"))
          .isEqualTo("10 mail.example.\n");
      assertThat(lookUp(lab, "www.example.", "AAAA").path("status").asString()).isEqualTo("nodata");
      assertThat(lab.dig("tharsis-1", "www.example.", "LOC"))
          .contains("status: SERVFAIL", "EDE: 21");
      eventually(
          () -> assertThat(lab.dig("tharsis-1", "nowhere.example.")).contains("status: NXDOMAIN"));
      eventually(
          () ->
              assertThat(lab.dig("tharsis-1", "+short", "large.example.", "TXT")).hasLineCount(20));
      assertThat(lab.dig("tharsis-1", "broken.example.")).contains("pending ticket=");

      long serial = lookUp(lab, "www.example.", "A").path("serial").asLong();
      serve(unbound, "192.0.2.2");
      eventually(
          () ->
              assertThat(lab.dig("tharsis-1", "+short", "www.example.")).isEqualTo("192.0.2.2\n"));
      assertThat(lookUp(lab, "www.example.", "A").path("serial").asLong()).isEqualTo(serial + 1);

      Path names =
          Files.writeString(
              unbound.folder.resolve("names"),
              "\ufeff# Before conjunction\r\n\r\nEarly.Example\r\nalias.example. AAAA\r\n");
      assertThat(lab.command("preload", names, "--island", "tharsis").status()).isEqualTo(3);
      assertThat(lab.command("preload", names, "--island", "tharsis", "--wait", 80).ok())
          .contains("2 held, 0 pending");
      lab.command("lab", "link", "down", "earth", "tharsis").ok();
      assertThat(lab.dig("tharsis-1", "+short", "early.example.")).isEqualTo("192.0.2.9\n");
      assertThat(lab.dig("tharsis-1", "+short", "alias.example.", "AAAA"))
          .isEqualTo("target.example.\n2001:db8::1\n");
      assertThat(lab.dig("tharsis-1", "broken.example.")).contains("pending ticket=");
      eventually(
          () ->
              assertThat(lookUp(lab, "cut.example.", "A").toString())
                  .contains("\"expected_at\":null", "\"link_silent\":true"));
      assertThat(lab.dig("tharsis-1", "unseen.example.")).contains("expected=link-silent");
      assertThat(lab.command("resolver", "list", "--island", "earth").ok())
          .contains(unbound.address());
      Files.writeString(names, "fine.example\n*.cdn.example\n");
      assertThat(lab.command("preload", names, "--island", "tharsis").err()).contains("names:2:");

      lab.command("lab", "link", "up", "earth", "tharsis").ok();
      lab.command("resolver", "remove", ".", "--island", "earth").ok();
      eventually(
          () -> assertThat(lab.dig("tharsis-1", "www.example.")).contains("status: REFUSED"));
      lab.command("resolver", "add", ".", unbound.address(), "--types", "LOC", "--island", "earth")
          .ok();
      eventually(
          () ->
              assertThat(lab.dig("tharsis-1", "+short", "www.example.", "LOC")).contains("52 0 0"));
      assertThat(lookUp(lab, "www.example.", "A").path("serial").asLong())
          .isGreaterThan(serial + 1);
      aRepeatedOrderKeepsTheOptionsThatItDoesNotName(lab, unbound.address());
    }
  }

  private static void aRepeatedOrderKeepsTheOptionsThatItDoesNotName(
      RunningLab lab, String address) {
    String shown = "";
    for (String option : List.of("--min-ttl=7", "--max-names=50", "--stale-after=900", "--json")) {
      shown = lab.command("resolver", "add", ".", address, option, "--island", "earth").ok();
    }
    assertThat(shown.replaceAll("\\s", ""))
        .contains(
            "\"min_ttl_s\":7,", "\"max_names\":50,", "\"stale_after_s\":900,", "[\"A\",\"LOC\"]");
  }

  @Test
  void delegatedNamesAreResolvedPrivateOnesStayAndAnOperatorOverridesListsAndDrops()
      throws IOException {
    try (StockServer unbound = new StockServer(RunningLab.folder("unbound-names"));
        RunningLab lab = RunningLab.up("names", scenario(unbound))) {
      serve(unbound, "192.0.2.1");
      lab.nsupdate("earth-1", "earth.", "update add sub.earth. 60 NS ns.example.").ok();
      for (String node : List.of("tharsis-1", "earth-2")) {
        eventually(
            () -> assertThat(lab.dig(node, "+short", "www.sub.earth.")).isEqualTo("192.0.2.7\n"));
        eventually(
            () -> assertThat(lab.dig(node, "no.sub.earth.")).contains("SERVFAIL", "delegated"));
        assertThat(lab.dig(node, "+norecurse", "www.sub.earth."))
            .contains("NOERROR", "ns.example.");
        assertThat(lab.dig(node, "-x", "10.1.2.3")).contains("NXDOMAIN");
        assertThat(lab.dig(node, "+dnssec", "sub.earth.", "DS"))
            .contains("NOERROR")
            .doesNotContain("EDNS: version");
        assertThat(lab.dig(node, "sub.earth.", "DS")).contains("NOERROR", "EDNS: version");
      }

      eventually(
          () -> assertThat(lab.dig("tharsis-1", "alias.example.", "AAAA")).contains("db8::1"));
      assertThat(tharsis(lab, "override", "set", "Target.Example", "AAAA fd00::7").ok())
          .contains("target.example. 300 IN AAAA fd00::7");
      assertThat(lab.dig("tharsis-1", "+short", "alias.example.", "AAAA"))
          .isEqualTo("target.example.\nfd00::7\n");
      assertThat(lab.dig("earth-1", "+short", "target.example.", "AAAA")).contains("db8::1");
      assertThat(lookUp(lab, "target.example.", "A").toString())
          .contains("nodata", "override.invalid.");
      assertThat(
              tharsis(lab, "override", "set", "x.example", "CNAME a.example.", "A 10.0.0.1").err())
          .contains("CNAME");
      lab.command("lab", "kill", "tharsis-1").ok();
      lab.restart("tharsis-1");
      eventually(
          () -> assertThat(lab.dig("tharsis-1", "target.example.", "AAAA")).contains("fd00::7"));
      assertThat(tharsis(lab, "override", "remove", "target.example").ok())
          .contains("No overrides");
      assertThat(lab.dig("tharsis-1", "target.example.", "AAAA")).contains("db8::1");

      eventually(() -> assertThat(lab.dig("tharsis-1", "junk.example.")).contains("NXDOMAIN"));
      assertThat(tharsis(lab, "names", "list", "example.").ok())
          .contains("junk.example.", "absent", "alias.example.")
          .doesNotContain("sub.earth.");
      assertThat(tharsis(lab, "names", "list", "--limit", "1").ok()).contains("There are more");
      assertThat(tharsis(lab, "names", "drop", "example.", "--absent").ok())
          .contains("dropped: 1.");
      eventually(
          () ->
              assertThat(tharsis(lab, "names", "list").ok())
                  .contains("alias.example.")
                  .doesNotContain("junk.example.", "in-addr"));
    }
  }

  private static Shell.Result tharsis(RunningLab lab, String... words) {
    return lab.command(Stream.concat(Stream.of(words), Stream.of("--island", "tharsis")).toArray());
  }

  private static String scenario(StockServer unbound) {
    return """
        speed = 20
        [islands.earth]
        suffixes = ["earth.", "."]
        zones = ["ZONES/earth.zone"]
        config = {resolvers = [{zone = ".", address = "%s", min_ttl_s = 20}]}
        [islands.tharsis]
        nodes = 1
        suffixes = ["tharsis."]
        zones = ["ZONES/tharsis.zone"]
        replicate = ["*."]
        """
            .formatted(unbound.address())
        + contact("earth", "tharsis", 0, 100_000, 5);
  }

  private static void serve(StockServer unbound, String address) throws IOException {
    String large =
        IntStream.range(0, 20)
            .mapToObj(
                i -> "  local-data: 'large.example. TXT \"%d%s\"'".formatted(i, "x".repeat(200)))
            .collect(Collectors.joining("\n"));
    unbound.runUnbound(
        """
        module-config: "iterator"
        do-not-query-address: 0.0.0.0/0
        local-zone: "." static
        local-zone: "broken.example." refuse
        local-data: "www.example. 1 A %s"
        local-data: "www.example. 1 MX 10 mail.example."
        local-data: "www.example. 1 LOC 52 0 0 N 4 0 0 E 0m"
        local-data: "alias.example. 1 CNAME target.example."
        local-data: "target.example. 1 AAAA 2001:db8::1"
        local-data: "www.sub.earth. 1 A 192.0.2.7"
        local-data: "early.example. 1 A 192.0.2.9"
      %s
      """
            .formatted(address, large));
  }

  private static JsonNode lookUp(RunningLab lab, String name, String type) throws IOException {
    return lab.curl("tharsis-1", "/v1/lookup?name=" + name + "&type=" + type).json();
  }
}
