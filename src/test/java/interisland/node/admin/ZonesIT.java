package interisland.node.admin;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import interisland.zone.file.ZoneText;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Everyday changes to zones and subscriptions, on a running lab. */
class ZonesIT {
  @SuppressWarnings("NullAway.Init") // JUnit calls start first
  private static RunningLab lab;

  @BeforeAll
  static void start() throws IOException {
    Shell.require("dig");
    lab =
        RunningLab.up(
            "zones",
            """
        speed = 10
        relays = ["orbiter"]
        [islands.earth]
        nodes = 3
        suffixes = ["earth."]
        zones = ["ZONES/earth.zone"]
        [islands.tharsis]
        nodes = 1
        suffixes = ["tharsis."]
        zones = ["ZONES/tharsis.zone"]
        replicate = ["earth."]
        """
                + RunningLab.contact("earth", "orbiter", 0, 86_400, 1)
                + RunningLab.contact("orbiter", "tharsis", 0, 86_400, 0.1));
  }

  @AfterAll
  static void stop() throws IOException {
    lab.close();
  }

  @Test
  void aLargeFileKeepsItsMarksAndNamesItsFaultsThoughItIsSentAsItIsRead(@TempDir Path folder)
      throws IOException {
    String filler = ";" + " ".repeat(9 << 20);
    Path file = zone(folder, "depot.earth.", 7, filler, "gate A 10.0.0.1", "gate CNAME fence");
    assertThat(at("earth", "zone", "add", file).err()).containsPattern("zone:\\d+: .*CNAME beside");
    zone(folder, "depot.earth.", 7, filler, "gate A 10.0.0");
    assertThat(at("earth", "zone", "add", file).err()).containsPattern("zone:\\d+: bad A data");
    assertThat(at("earth", "zone", "export", "depot.earth.").err()).contains("not held whole");

    zone(folder, "depot.earth.", 7, filler, "gate A 10.0.0.1", ZoneText.HIDDEN_MARK);
    assertThat(at("earth", "zone", "add", file).ok()).contains("at serial 7", "It is hidden");
    at("earth", "update", "--zone", "depot.earth.", "--add", "a.depot.earth. 60 A 10.0.0.3").ok();
    String export = at("earth", "zone", "export", "depot.earth.").ok();
    Files.writeString(file, export + "\n" + filler + "\nb.depot.earth. 60 A 10.0.0.4\n");
    assertThat(at("earth", "zone", "load", file).ok()).contains("serial 9", "0 deleted, 1 added");
    at("earth", "zone", "remove", "depot.earth.").ok();
    at("earth", "publish", "depot.earth.").ok();
  }

  @Test
  void aFirstSigningMustSignEverySet(@TempDir Path folder) throws IOException {
    StringBuilder signed = new StringBuilder("@ DNSKEY 257 3 13 " + "A".repeat(86) + "==\n");
    for (String set : new String[] {"@ RRSIG SOA", "@ RRSIG NS", "@ RRSIG DNSKEY", "ns RRSIG A"}) {
      signed.append(set).append(" 13 2 60 9 1 1 safe.earth. AQNR\n");
    }
    signed.append("ns A 10.0.0.1\ncut NS glue.cut\nglue.cut A 10.0.0.2\n");
    String bare = signed + "new A 10.0.0.3";
    assertThat(at("earth", "zone", "add", zone(folder, "safe.earth.", 1, bare)).err())
        .contains("new.safe.earth. A has no signature");
    at("earth", "zone", "add", zone(folder, "safe.earth.", 1, "new A 10.0.0.3")).ok();
    assertThat(at("earth", "zone", "load", zone(folder, "safe.earth.", 2, bare)).err())
        .contains("new.safe.earth. A has no signature");
    at("earth", "zone", "load", zone(folder, "safe.earth.", 2, signed.toString())).ok();
    at("earth", "zone", "remove", "safe.earth.").ok();
    at("earth", "zone", "add", zone(folder, "safe.earth.", 9, bare), "--force").ok();
  }

  @Test
  void aSignedZoneIsNeverGivenAnotherSerial(@TempDir Path folder) throws IOException {
    Path file = zone(folder, "vault.earth.", 7, "@ RRSIG SOA 13 2 60 9 1 1 vault.earth. AQNR");
    at("earth", "zone", "add", file).ok();
    assertThat(lab.nsupdate("earth-1", "vault.earth.", "update add a.vault.earth. 1 TXT a").err())
        .contains("REFUSED");
    for (int serial : new int[] {6, 7}) {
      zone(folder, "vault.earth.", serial, "@ RRSIG SOA 13 2 60 9 1 1 vault.earth. AQNS");
      assertThat(at("earth", "zone", "load", file, "--force").err())
          .contains("is signed", "a serial above 7");
    }
    at("earth", "zone", "remove", "vault.earth.").ok();
    assertThat(at("earth", "zone", "add", file).err()).contains("is signed", "serial 8 or later");
  }

  @Test
  void aZoneIsAddedLoadedTracedAndRemoved(@TempDir Path folder) throws IOException {
    Path file = zone(folder, "farm.earth.", 7, "barn A 10.0.0.1", "silo A 10.0.0.2");
    assertThat(at("tharsis", "zone", "add", file).err()).contains("under a suffix of earth");
    assertThat(at("earth", "zone", "add", file, "--stale-after", 600).ok())
        .contains("Added farm.earth. at serial 7");
    assertThat(lab.dig("earth-3", "barn.farm.earth.")).contains("10.0.0.1");
    assertThat(at("earth", "zone", "add", file).err()).contains("already here");
    assertThat(at("tharsis", "subscribe", "farm.earth.").ok()).contains("earth., farm.earth.");
    eventually(() -> assertThat(held("farm.earth.").path("whole").asBoolean(false)).isTrue());

    zone(folder, "farm.earth.", 7, "barn A 10.0.0.9", "shed TXT tools");
    assertThat(at("earth", "zone", "load", file, "--dry-run").ok())
        .contains("Would load", "2 deleted, 2 added");
    assertThat(at("earth", "zone", "load", file).ok()).contains("serial 8", "- silo.farm.earth.");
    assertThat(at("earth", "zone", "load", file).ok()).contains("already equals");
    eventually(() -> assertThat(lab.dig("tharsis-1", "barn.farm.earth.")).contains("10.0.0.9"));
    Files.writeString(file, at("tharsis", "zone", "export", "farm.earth.").ok());
    assertThat(at("earth", "zone", "load", file).ok()).contains("already equals");
    assertThat(at("earth", "zone", "export", "tharsis.").err()).contains("not held whole");
    assertThat(at("tharsis", "history", "farm.earth.").ok())
        .contains("serial 8: 2 deleted, 2 added", "+ shed.farm.earth.");
    eventually(
        () ->
            assertThat(at("earth", "trace", "farm.earth.", 8).ok())
                .containsPattern("confirmed: .*tharsis")
                .containsPattern("waiting: +none"));

    at("earth", "update", "--zone", "farm.earth.", "--add", "pen.farm.earth. 60 A 10.0.0.3").ok();
    assertThat(at("earth", "zone", "load", file).err()).contains("may undo updates");
    assertThat(lab.dig("earth-1", "pen.farm.earth.")).contains("10.0.0.3");
    assertThat(at("earth", "zone", "load", file, "--force").ok()).contains("serial 10");

    at("earth", "zone", "set", "farm.earth.", "--stale-after", 900).ok();
    eventually(() -> assertThat(held("farm.earth.").path("stale_after_s").asInt()).isEqualTo(900));
    at("tharsis", "refill", "farm.earth.").ok();
    at("earth", "zone", "remove", "farm.earth.").ok();
    eventually(() -> assertThat(lab.dig("tharsis-1", "barn.farm.earth.")).contains("NXDOMAIN"));

    assertThat(at("earth", "zone", "add", file).ok())
        .as("no serial goes back")
        .contains("at serial 11");
    eventually(() -> assertThat(held("farm.earth.").path("whole").asBoolean(false)).isTrue());
    assertThat(lab.dig("tharsis-1", "barn.farm.earth.")).contains("10.0.0.9");
    at("tharsis", "unsubscribe", "farm.earth.").ok();
    assertThat(held("farm.earth.").path("whole").asBoolean()).isFalse();
  }

  @Test
  void aNameFetchedFromAZoneThatComesBackIsCurrent(@TempDir Path folder) throws IOException {
    Path file = zone(folder, "port.earth.", 1, "quay A 10.0.1.1");
    at("earth", "zone", "add", file).ok();
    eventually(() -> assertThat(lab.dig("tharsis-1", "quay.port.earth.")).contains("10.0.1.1"));
    lab.command("lab", "link", "down", "earth", "orbiter").ok();
    at("earth", "zone", "remove", "port.earth.").ok();
    at("earth", "zone", "add", zone(folder, "port.earth.", 1, "quay A 10.0.1.2")).ok();
    lab.command("lab", "link", "up", "earth", "orbiter").ok();
    eventually(() -> assertThat(lab.dig("tharsis-1", "quay.port.earth.")).contains("10.0.1.2"));
  }

  @Test
  void aZoneOfManyPartsSurvivesARestart(@TempDir Path folder) throws IOException {
    String[] hosts =
        IntStream.range(0, 60_000)
            .mapToObj(i -> "h" + i + " A 10.1." + i / 256 + "." + i % 256)
            .toArray(String[]::new);
    assertThat(at("earth", "zone", "add", zone(folder, "big.earth.", 1, hosts)).ok())
        .contains("60001 names");
    lab.command("lab", "kill", "earth-2").ok();
    lab.restart("earth-2");
    assertThat(lab.dig("earth-2", "h59999.big.earth.")).contains("10.1.234.95");
  }

  @Test
  void ordersSayWhyTheyAreRefused() throws IOException {
    assertThat(at("tharsis", "adopt", "earth").err()).contains("no new epoch");
    assertThat(at("tharsis", "dismiss", "earth").err()).contains("takes no feed");
    assertThat(at("earth", "trace", "earth.", "x").err()).contains("a serial is a number");
    assertThat(at("tharsis", "zone", "remove", "earth.").err())
        .contains("belongs to the island earth");
    assertThat(at("tharsis", "ticket-limit", 5000).ok()).contains("5000");
    assertThat(at("tharsis", "ticket-limit").ok()).contains("5000");
    assertThat(lab.curl("earth-1", "/v1/admin/zones/remove?zone=earth.", "-X", "POST").status())
        .isEqualTo(401);
  }

  @Test
  void theLimitOnNamesIsSetApartFromTheLimitOnTickets() {
    var limits = lab.command("ticket-limit", "--names=5000", "--island=earth", "--json");
    assertThat(limits.ok()).contains("per_address");
    assertThat(limits.json().path("names").asInt()).isEqualTo(5000);
  }

  @Test
  void aHiddenZoneIsAbsentAtOtherIslandsUntilItIsPublished(@TempDir Path folder)
      throws IOException {
    assertThat(at("earth", "hide", "ward.earth.").ok()).contains("ward.earth.");
    at("earth", "zone", "add", zone(folder, "ward.earth.", 1, "bed A 10.0.3.1")).ok();
    at("earth", "update", "--zone", "earth.", "--add", "after.earth. 60 A 10.0.3.2").ok();
    eventually(() -> assertThat(lab.dig("tharsis-1", "after.earth.")).contains("10.0.3.2"));
    assertThat(lab.dig("earth-1", "bed.ward.earth.")).contains("10.0.3.1");
    assertThat(lab.dig("tharsis-1", "bed.ward.earth.")).contains("NXDOMAIN");
    at("earth", "publish", "ward.earth.").ok();
    eventually(() -> assertThat(lab.dig("tharsis-1", "bed.ward.earth.")).contains("10.0.3.1"));
  }

  @Test
  void theExportOfARemovedLocalZoneIsAddedHidden(@TempDir Path folder) throws IOException {
    Path file = zone(folder, "till.earth.", 1, "safe A 10.0.4.1");
    at("earth", "zone", "add", file, "--local").ok();
    Files.writeString(file, at("earth", "zone", "export", "till.earth.").ok());
    at("earth", "zone", "remove", "till.earth.").ok();

    assertThat(at("earth", "zone", "add", file).ok()).contains("hidden from other islands");
    at("earth", "update", "--zone", "earth.", "--add", "since.earth. 60 A 10.0.4.2").ok();
    eventually(() -> assertThat(lab.dig("tharsis-1", "since.earth.")).contains("10.0.4.2"));
    assertThat(lab.dig("tharsis-1", "safe.till.earth.")).contains("NXDOMAIN");
  }

  @Test
  void aDismissedIslandSubscribesAfresh() {
    at("earth", "dismiss", "tharsis").ok();
    at("earth", "update", "--zone", "earth.", "--add", "later.earth. 60 A 10.0.2.1").ok();
    eventually(() -> assertThat(lab.dig("tharsis-1", "later.earth.")).contains("10.0.2.1"));
  }

  @Test
  void aNewTokenWorksWithNoRestartAndOnlyForItsZones(@TempDir Path folder) throws IOException {
    Files.writeString(
        lab.lab().folder().resolve("lab.shared/earth.secrets.toml"),
        "\n[tokens.dairy]\nsecret = \"a-secret-for-the-dairy\"\nrights = [\"admin\"]\nzones = [\"dairy.earth.\"]\n",
        StandardOpenOption.APPEND);
    String bearer = "Authorization: Bearer a-secret-for-the-dairy";
    String body = "@" + zone(folder, "dairy.earth.", 1, "vat A 10.0.3.1");
    eventually(
        () ->
            assertThat(
                    lab.curl(
                            "earth-1",
                            "/v1/admin/zones/add?zone=dairy.earth.",
                            "-H",
                            bearer,
                            "--data-binary",
                            body)
                        .status())
                .isEqualTo(200));
    for (String call :
        List.of(
            "zones/remove?zone=earth.",
            "keys/rotate",
            "subscribe?patterns=*.",
            "ticket-limit?per_address=0")) {
      assertThat(lab.curl("earth-1", "/v1/admin/" + call, "-H", bearer, "-X", "POST").status())
          .as(call)
          .isEqualTo(403);
    }
  }

  private static Shell.Result at(String island, Object... words) {
    return lab.command(Stream.concat(Stream.of(words), Stream.of("--island", island)).toArray());
  }

  private static JsonNode held(String zone) throws IOException {
    JsonNode zones = lab.endpoints().client("tharsis").get("/v1/status").body().path("zones");
    return zones
        .valueStream()
        .filter(each -> each.path("zone").asString().equals(zone))
        .findFirst()
        .orElse(zones.path(zone));
  }

  private static Path zone(Path folder, String apex, int serial, String... lines)
      throws IOException {
    return Files.writeString(
        folder.resolve(apex + "zone"),
        "$ORIGIN %s\n$TTL 60\n@ SOA ns admin %d 3600 600 86400 60\n@ NS ns.earth.\n%s\n"
            .formatted(apex, serial, String.join("\n", lines)));
  }
}
