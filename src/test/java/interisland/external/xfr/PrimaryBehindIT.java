package interisland.external.xfr;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.external.xfr.StockServer.Make;
import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A real primary cannot take a serial back by way of a removal or a restore (P2). */
class PrimaryBehindIT {
  private static final String FARM = "farm.earth.";
  private static final String CATALOG = "catalog.invalid.";

  @Test
  void aZoneOrAMemberThatReturnsOlderIsTakenOnlyOnAnOrder() throws Exception {
    try (RunningLab lab = up("primary-behind");
        StockServer primary = start(lab, 20)) {
      earth(lab, "primary", "add", FARM, primary.address(), "--key=lab.").ok();
      awaitSerial(lab, "tharsis-1", 20);
      earth(lab, "primary", "remove", FARM, "--drop").ok();
      publish(primary, 10, 1, "a");
      Shell.Result older = earth(lab, "primary", "add", FARM, primary.address(), "--key=lab.");
      assertThat(older.status()).isOne();
      assertThat(older.out()).contains("10, is not newer than ours, 20");
      assertThat(lab.dig("earth-1", FARM, "SOA")).contains("SERVFAIL", "pending ticket=");
      assertThat(earth(lab, "rewind", FARM).ok()).contains(FARM);
      awaitSerial(lab, "earth-1", 10);
      awaitSerial(lab, "tharsis-1", 10);
      assertThat(earth(lab, "rewind", FARM).err()).contains("is held back");

      earth(lab, "primary", "remove", FARM, "--drop").ok();
      publish(primary, 9, 2, "a");
      earth(lab, "primary", "add", CATALOG, primary.address(), "--key=lab.", "--catalog").ok();
      eventually(() -> assertThat(earth(lab, "status").alarmed()).contains("primary-behind"));
      assertThat(lab.dig("earth-1", FARM, "SOA")).contains("SERVFAIL", "pending ticket=");
      publish(primary, 11, 2, "a");
      awaitSerial(lab, "earth-1", 11);

      publish(primary, 3, 3, "relabelled");
      eventually(
          () ->
              assertThat(earth(lab, "status").alarmed()).contains("3, is not newer than ours, 11"));
      assertThat(serial(lab, "earth-1")).isEqualTo("11");
    }
  }

  @Test
  void aRestoredIslandShowsAFollowedZoneOnlyOnceItsPrimaryConfirmsIt() throws Exception {
    try (RunningLab lab = up("primary-restore");
        StockServer primary = start(lab, 20)) {
      earth(lab, "primary", "add", FARM, primary.address(), "--key=lab.").ok();
      Path backup = lab.lab().folder().resolve("earth.backup");
      earth(lab, "backup", backup).ok();
      publish(primary, 30, 1, "a");
      awaitSerial(lab, "tharsis-1", 30);

      primary.close();
      lab.lab().kill("earth-1");
      Shell.interisland(
              "restore", backup, lab.lab().folder().resolve("earth-1/node.toml"), "--replace")
          .ok();
      lab.restart("earth-1");
      lab.resume("earth");
      String ticket = earth(lab, "lookup", FARM, "SOA", "--json").json().path("ticket").asString();
      assertThat(lab.dig("earth-1", FARM, "SOA")).contains("SERVFAIL");
      assertThat(lab.dig("earth-1", "-y", lab.endpoints().tsig(), FARM, "AXFR")).contains("failed");
      eventually(() -> lab.command("adopt", "earth", "--accept-loss", "--island=tharsis").ok());
      eventually(
          () ->
              assertThat(lab.command("status", "--island=tharsis").alarmed())
                  .contains("older-serial"));
      assertThat(lab.dig("tharsis-1", FARM, "SOA")).contains("SERVFAIL");

      primary.restart();
      assertThat(earth(lab, "lookup", "--ticket", ticket, "--wait", "--timeout=90").ok())
          .contains("serial 30");
      awaitSerial(lab, "tharsis-1", 30);
      earth(lab, "backup", backup, "--supersede").ok();
      eventually(() -> assertThat(lab.command("status").ok()).doesNotContain("ALARM"));
    }
  }

  private static RunningLab up(String name) throws IOException {
    Shell.require("dig");
    return RunningLab.up(
        name,
        """
        [islands.earth]
        nodes = 1
        suffixes = ["earth."]
        [islands.tharsis]
        nodes = 1
        replicate = ["farm.earth."]
        """
            + RunningLab.contact("earth", "tharsis", 0, 86_400, 0.01));
  }

  private static StockServer start(RunningLab lab, int serial) throws IOException {
    StockServer primary = new StockServer(lab.lab().folder().resolve("primary"));
    write(primary, serial, 1, "a");
    primary.start(Make.NSD, lab.endpoints().tsig(), List.of(FARM, CATALOG), false, List.of());
    return primary;
  }

  private static void publish(StockServer primary, int serial, int catalogSerial, String label)
      throws IOException {
    primary.close();
    write(primary, serial, catalogSerial, label);
    primary.restart();
  }

  /** The catalog is refreshed every second, and the zone every three. */
  private static void write(StockServer primary, int serial, int catalogSerial, String label)
      throws IOException {
    String head = "$ORIGIN %s\n$TTL 60\n@ SOA ns.test. ops.test. %d %d 1 86400 60\n@ NS ns.test.\n";
    Files.writeString(primary.file(FARM), head.formatted(FARM, serial, 3));
    Files.writeString(
        primary.file(CATALOG),
        head.formatted(CATALOG, catalogSerial, 1)
            + "version TXT 2\n"
            + label
            + ".zones PTR "
            + FARM
            + "\n");
  }

  private static Shell.Result earth(RunningLab lab, Object... words) {
    return lab.command(List.of(words), "--island=earth");
  }

  private static String serial(RunningLab lab, String node) throws IOException {
    return lab.dig(node, FARM, "SOA", "+short").replaceFirst("(?s)\\S+ \\S+ (\\d+) .*", "$1");
  }

  private static void awaitSerial(RunningLab lab, String node, int serial) {
    eventually(() -> assertThat(serial(lab, node)).isEqualTo(Integer.toString(serial)));
  }
}
