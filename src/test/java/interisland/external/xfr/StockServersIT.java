package interisland.external.xfr;

import static interisland.tools.lab.RunningLab.contact;
import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.external.xfr.StockServer.Make;
import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/**
 * A real primary at Earth and a real secondary at Tharsis, with the emulated link between them. The
 * SOA timers are a day, so only NOTIFY can bring a change in time.
 */
@SuppressWarnings("NullAway.Init") // set before all tests
class StockServersIT {
  private static RunningLab lab;
  private static StockServer founding;
  private static Path folder;
  private static String key;

  @BeforeAll
  static void up() throws IOException {
    List.of("dig", "nsupdate", "dnssec-signzone").forEach(Shell::require);
    folder = RunningLab.folder("stock");
    founding = new StockServer(folder.resolve("founding"));
    lab =
        RunningLab.up(
            "existing-dns",
            """
            speed = 20
            relays = ["orbiter"]
            [islands.earth]
            suffixes = ["earth."]
            config = {primaries = [{address = "%s", key = "lab.", catalogs = ["catalog.invalid."]}]}
            [islands.tharsis]
            suffixes = ["tharsis."]
            zones = ["ZONES/tharsis.zone"]
            replicate = ["*.earth."]
            """
                    .formatted(founding.address())
                + contact("earth", "orbiter", 0, 100_000, 5)
                + "loss=0.01\n"
                + contact("orbiter", "tharsis", 0, 100_000, 0.01));
    key = lab.endpoints().tsig();
  }

  @AfterAll
  static void down() throws IOException {
    if (lab != null) {
      founding.close();
      lab.close();
    }
  }

  @ParameterizedTest(name = "{0} at Earth, {1} at Tharsis")
  // NSD refuses an IXFR that crosses the wrap of serials, so the other two follow across it.
  @CsvSource({"BIND,NSD,2031050400", "KNOT,BIND,4294967294", "NSD,KNOT,4294967294"})
  void aChangeAtThePrimaryReachesTheSecondaryWithItsSerial(Make first, Make second, long serial)
      throws IOException {
    String zone = first.name().toLowerCase(Locale.ROOT) + ".earth.";
    try (StockServer primary = new StockServer(folder.resolve(zone + "1"));
        StockServer secondary = new StockServer(folder.resolve(zone + "2"))) {
      String hosts =
          IntStream.range(0, 20_000)
              .mapToObj(i -> "h" + i + " TXT \"" + "x".repeat(100) + "\"\n")
              .collect(Collectors.joining());
      Files.writeString(primary.file(zone), text(zone, serial) + hosts);
      primary.start(first, key, List.of(zone), false, List.of(port(follower("earth"))));
      assertThat(order("earth", "primary", "add", zone, primary.address(), "--key", "lab.").ok())
          .contains("serial " + serial);
      follow(secondary, second, zone);
      eventually(
          () -> assertThat(secondary.dig("+short", zone, "SOA")).contains(" " + serial + " "));

      if (first == Make.NSD) {
        Files.writeString(primary.file(zone), text(zone, 7) + hosts + "rover A 10.1.2.3\n");
        primary.reload();
      } else {
        primary.nsupdate(key, zone, "update add rover." + zone + " 60 A 10.9.9.9");
        primary.nsupdate(
            key,
            zone,
            "update delete rover." + zone + " A",
            "update add rover." + zone + " 60 A 10.1.2.3");
      }
      eventually(
          () -> assertThat(secondary.dig("+short", "rover." + zone)).isEqualTo("10.1.2.3\n"));
      assertThat(secondary.dig("+short", zone, "SOA"))
          .isEqualTo(primary.dig("+short", zone, "SOA"));
      assertThat(records(secondary, zone)).hasSize(20_004).isEqualTo(records(primary, zone));
      String history = lab.dig("tharsis-1", "-y", key, "+short", zone, "IXFR=" + serial);
      assertThat(history.lines().filter(line -> line.contains("86400")))
          .as("every serial, as a delta")
          .hasSize(first == Make.NSD ? 4 : 6);
      assertThat(history).doesNotContain("xxx");
      assertThat(lab.nsupdate("earth-1", zone, "update add x." + zone + " 60 A 10.0.0.1").err())
          .contains("REFUSED");
    }
  }

  @ParameterizedTest(name = "{0} at Earth, {1} at Tharsis, NSEC3: {2}")
  @CsvSource({"BIND,KNOT,false", "KNOT,NSD,true", "NSD,BIND,false"})
  void aSignedZonePassesThroughUnchanged(Make first, Make second, boolean hashed)
      throws IOException {
    String zone = "signed-" + first.name().toLowerCase(Locale.ROOT) + ".earth.";
    try (StockServer primary = new StockServer(folder.resolve(zone + "1"));
        StockServer secondary = new StockServer(folder.resolve(zone + "2"))) {
      // NSD folds the case of an HTTPS target, and so breaks its signature by itself.
      String target = first == Make.NSD || second == Make.NSD ? "pool.example." : "Pool.Example.";
      Path plain =
          Files.writeString(
              primary.folder.resolve("plain"),
              text(zone, 5)
                  + """
                  MixedCase CNAME Target.Example.
                  *.wild MX 10 Mail.Example.
                  web HTTPS 1 %s alpn=h2 ipv4hint=192.0.2.1
                  _sip._tcp SRV 1 2 5060 Sip.Example.
                  sip NAPTR 10 20 "S" "SIP+D2T" "" _Sip._tcp.Example.
                  odd TYPE4321 \\# 3 abcdef
                  @ CAA 0 issue "ca.example"
                  child NS ns.child
                  ns.child A 192.0.2.7
                  """
                      .formatted(target));
      Path keys = primary.folder;
      Shell.run("dnssec-keygen", "-q", "-K", keys, "-a", "ECDSAP256SHA256", "-f", "KSK", zone).ok();
      Shell.run(
              "dnssec-signzone",
              "-S",
              "-z",
              "-K",
              keys,
              "-d",
              keys,
              hashed ? List.of("-3", "-") : List.of(),
              "-O",
              "full",
              "-o",
              zone,
              "-f",
              primary.file(zone),
              plain)
          .ok();
      primary.start(first, key, List.of(zone), false, List.of(port("earth-1")));
      order("earth", "primary", "add", zone, primary.address(), "--key", "lab.").ok();
      follow(secondary, second, zone);
      eventually(
          () ->
              assertThat(records(secondary, zone))
                  .isEqualTo(records(primary, zone))
                  .anyMatch(line -> line.contains("rrsig")));
      Path copy =
          Files.writeString(
              secondary.folder.resolve("copy"),
              secondary.dig("-y", key, "+noall", "+answer", "+onesoa", zone, "AXFR"));
      Shell.run("dnssec-verify", "-z", "-o", zone, copy).ok();
    }
  }

  @Test
  void aCatalogNamedAtFoundingAddsAndRemovesZonesAndALostPrimaryRaisesAnAlarm() throws IOException {
    List<String> zones = List.of("catalog.invalid.", "one.earth.", "two.earth.");
    for (String zone : zones) {
      Files.writeString(
          founding.file(zone),
          text(zone, 0).replace("86400 86400", "60 20")
              + "version TXT \"2\"\na.zones PTR one.earth.\n");
    }
    eventually(
        () ->
            assertThat(lab.curl(follower("earth"), "/v1/status").out())
                .contains("primary-unreachable"));
    founding.start(Make.BIND, key, zones, false, List.of(port("earth-2")));
    eventually(
        () -> assertThat(lab.dig("tharsis-1", "+short", "one.earth.", "SOA")).contains(" 0 60 "));
    assertThat(order("earth", "primary", "list").ok()).contains("catalog.invalid.", "one.earth.");

    String leader = node("earth", "leader");
    lab.command("lab", "kill", leader).ok();
    founding.nsupdate(
        key,
        "catalog.invalid.",
        "update delete a.zones.catalog.invalid.",
        "update add b.zones.catalog.invalid. 0 PTR two.earth.");
    eventually(
        () -> assertThat(lab.dig("tharsis-1", "+short", "two.earth.", "SOA")).contains(" 0 60 "));
    eventually(
        () -> assertThat(lab.dig("tharsis-1", "one.earth.", "SOA")).contains("status: REFUSED"));
    lab.restart(leader);
    assertThat(order("earth", "primary", "remove", "two.earth.").err())
        .contains("member of the catalog");
  }

  @Test
  void aWrongKeyIsNamedAndANewOneNeedsNoRestart() throws IOException {
    String own = "hmac-sha512:other.:" + Base64.getEncoder().encodeToString(new byte[32]);
    try (StockServer primary = new StockServer(folder.resolve("keyed"))) {
      Files.writeString(primary.file("keyed.earth."), text("keyed.earth.", 1));
      primary.start(Make.BIND, own, List.of("keyed.earth."), false, List.of(port("earth-3")));
      Shell.Result wrong =
          order("earth", "primary", "add", "keyed.earth.", primary.address(), "--key", "lab.");
      assertThat(wrong.status()).isOne();
      assertThat(wrong.out()).contains("BADKEY");
      Path file = Files.writeString(primary.folder.resolve("key"), "\ufeff" + own + "\r\n");
      order("earth", "primary", "add", "keyed.earth.", primary.address(), "--key-file", file).ok();
      primary.nsupdate(own, "keyed.earth.", "update add new.keyed.earth. 60 A 10.0.0.2");
      eventually(
          () ->
              assertThat(lab.dig("earth-1", "+short", "new.keyed.earth.")).isEqualTo("10.0.0.2\n"));

      order("earth", "primary", "remove", "keyed.earth.").ok();
      lab.nsupdate("earth-1", "keyed.earth.", "update add own.keyed.earth. 60 A 10.0.0.3").ok();
    }
  }

  private static void follow(StockServer secondary, Make make, String zone) throws IOException {
    String node = follower("tharsis");
    eventually(
        () ->
            assertThat(lab.dig(node, "-y", key, zone, "IXFR=0", "+notcp")).contains("ns." + zone));
    order("tharsis", "secondary", "add", secondary.address(), zone, "--key", "lab.").ok();
    secondary.start(make, key, List.of(zone), true, List.of(port(node)));
  }

  private static String text(String zone, long serial) {
    return "$ORIGIN %s\n$TTL 60\n@ SOA ns ops %d 86400 86400 1209600 60\n@ NS ns\nns A 127.0.0.1\n"
        .formatted(zone, serial);
  }

  private static List<String> records(StockServer server, String zone) {
    String text = server.dig("-y", key, "+noall", "+answer", "+onesoa", zone, "AXFR");
    return text.toLowerCase(Locale.ROOT)
        .lines()
        .map(line -> line.replaceAll("\\s+", " "))
        .sorted()
        .toList();
  }

  private static Shell.Result order(String island, Object... words) {
    return lab.command(List.of(words), "--island", island);
  }

  private static String follower(String island) throws IOException {
    return node(island, "follower");
  }

  private static String node(String island, String role) throws IOException {
    for (int i = 1; i <= 3; i++) {
      JsonNode status = lab.curl(island + "-" + i, "/v1/status").json();
      if (status.path("role").asString().equals(role)) {
        return island + "-" + i;
      }
    }
    throw new AssertionError(island + " has no " + role);
  }

  private static int port(String node) throws IOException {
    return lab.endpoints().node(node).dnsAddress().getPort();
  }
}
