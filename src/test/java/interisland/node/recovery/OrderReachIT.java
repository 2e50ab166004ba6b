package interisland.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.lab.FreePorts;
import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No order publishes, admits or revives more than it names and shows. */
class OrderReachIT {
  private static final String NODE = "earth-1";

  private static String order(Drill drill, Object... words) {
    return drill.lab().command(List.of(words), "--island=earth").ok();
  }

  private static String unusedAddress() {
    return "127.0.0.1:" + FreePorts.next();
  }

  /** Makes a token for these zones, and returns the options that use it. */
  private static List<String> token(Drill drill, String name, String zones) throws IOException {
    String secret = "the-secret-of-the-token-" + name;
    Files.writeString(
        drill.file("lab.shared/earth.secrets.toml"),
        "\n[tokens.%s]\nsecret = '%s'\nrights = ['admin']\nzones = [%s, 'probe.earth.']\n"
            .formatted(name, secret, zones),
        StandardOpenOption.APPEND);
    List<String> options =
        List.of(
            "--server=" + drill.lab().endpoints().node(NODE).http(),
            "--token-file=" + Files.writeString(drill.file(name + ".token"), secret));
    RunningLab.eventually(() -> Shell.interisland("hide", "probe.earth.", options).ok());
    return options;
  }

  private static List<Object> siteAdd(Drill drill, String name) {
    return List.of(
        "site",
        "add",
        name,
        "--out=" + drill.file(name),
        "--suffix=shop.earth.",
        "--host=127.0.0.1",
        "--link-port=" + FreePorts.next(),
        "--headquarters=" + unusedAddress(),
        "--bits-per-s=9600");
  }

  @Test
  void aSiteWithARemovedSitesSuffixBeginsAtAHighSerial() throws Exception {
    try (Drill drill = Drill.alone("reach-serial", 1)) {
      order(drill, siteAdd(drill, "old").toArray());
      order(drill, "site", "remove", "old", "--accept-loss");
      order(drill, siteAdd(drill, "new").toArray());

      assertThat(drill.file("old/zones/shop.earth.zone")).content().contains("hostmaster 1 ");
      assertThat(drill.file("new/zones/shop.earth.zone"))
          .content()
          .containsPattern("hostmaster [0-9]{7,} ");
    }
  }

  @Test
  void aRemovedSitesSuffixStaysClosedBehindAResolverAndOnlyAWideTokenOpensIt() throws Exception {
    try (Drill drill = Drill.alone("reach-rights", 1)) {
      order(drill, "resolver", "add", "fleet.earth.", unusedAddress());
      order(
          drill,
          "site",
          "add",
          "ship",
          "--out=" + drill.file("ship"),
          "--suffix=ship.fleet.earth.",
          "--host=127.0.0.1",
          "--link-port=" + FreePorts.next(),
          "--headquarters=" + unusedAddress(),
          "--bits-per-s=9600");

      assertThat(order(drill, "site", "remove", "ship"))
          .contains("Closed suffixes: ship.fleet.earth.");

      List<String> narrow = token(drill, "narrow", "'ship.fleet.earth.'");
      assertThat(Shell.interisland("publish", "ship.fleet.earth.", narrow).err())
          .contains("lacks the admin right");
      assertThat(Shell.interisland("publish", "--suffix", "ship.fleet.earth.", narrow).err())
          .contains("lacks the admin right");
      assertThat(drill.alarms(NODE)).contains("suffix-closed");
      List<String> wide = token(drill, "wide", "'*.fleet.earth.'");
      assertThat(Shell.interisland("publish", "ship.fleet.earth.", wide).ok())
          .doesNotContain("Closed");
    }
  }

  @Test
  void aTokenIsToldOnlyTheHiddenPatternsThatBearOnItsZones() throws Exception {
    try (Drill drill = Drill.alone("reach-patterns", 1)) {
      drill.add(NODE, "payroll.earth.");
      order(drill, "hide", "payroll.earth.", "*.secret.earth.", "*.labs.earth.");
      List<String> narrow = token(drill, "narrow", "'one.labs.earth.'");

      String hid = Shell.interisland("hide", "one.labs.earth.", narrow).ok();
      String published = Shell.interisland("publish", "one.labs.earth.", narrow).ok();
      String refused = Shell.interisland("publish", "one.labs.earth.", narrow).err();

      assertThat(hid).contains("one.labs.earth.", "*.labs.earth.");
      assertThat(published).contains("*.labs.earth.").doesNotContain("one.labs.earth.");
      assertThat(refused).contains("not among the hidden patterns");
      assertThat(hid + published + refused).doesNotContain("payroll", "secret");
      assertThat(order(drill, "hide", "*.labs.earth.")).contains("payroll", "secret");
    }
  }

  @Test
  void aTokenForACatalogAloneDoesNotRewindIt() throws Exception {
    try (Drill drill = Drill.alone("reach-catalog", 1)) {
      drill
          .client(NODE)
          .post(
              "/v1/admin/primaries/add?zone=cat.&catalog=true&address=" + unusedAddress(),
              new byte[0]);

      assertThat(Shell.interisland("rewind", "cat.", token(drill, "cat", "'cat.'")).err())
          .contains("lacks the admin right for the whole island");
    }
  }

  @Test
  void hideNamesEachZoneThatStillGivesOutAPatternsNames() throws Exception {
    try (Drill drill = Drill.alone("reach-hide", 1)) {
      drill.add(NODE, "payroll.earth.");
      order(drill, "resolver", "add", "out.earth.", unusedAddress());

      String said =
          order(drill, "hide", "payroll.earth.", "later.earth.", "*.a.out.earth.", "b.out.earth.");

      assertThat(said.lines().filter(line -> line.startsWith("NOT hidden")))
          .satisfiesExactlyInAnyOrder(
              line -> assertThat(line).contains("zone earth. ", "payroll.earth."),
              line -> assertThat(line).contains("zone out.earth. ", "*.a.out.earth."));
      assertThat(order(drill, "hide", "earth.", "out.earth.")).doesNotContain("NOT hidden");
    }
  }

  @Test
  void hideAlsoNamesAWildcardsZoneAndAZoneBelowAHiddenOne() throws Exception {
    try (Drill drill = Drill.up("reach-below", 1, 1)) {
      drill.add(NODE, "*.library.earth.");

      String said = order(drill, "hide", "earth.", "a.payroll.library.earth.");

      assertThat(said.lines().filter(line -> line.startsWith("NOT hidden")))
          .satisfiesExactlyInAnyOrder(
              line -> assertThat(line).contains("zone library.earth. ", "below earth."),
              line -> assertThat(line).contains("zone library.earth. ", "below a.payroll."));
      assertThat(order(drill, "hide", "*.earth.")).doesNotContain("NOT hidden");
    }
  }

  @Test
  void resumeShowsAllThatTheBackupPutsBackInForce() throws Exception {
    try (Drill drill = Drill.up("reach-resume", 1, 1)) {
      String resolver = unusedAddress();
      String secondary = unusedAddress();
      order(drill, "resolver", "add", "out.earth.", resolver);
      order(drill, "secondary", "add", secondary, "library.earth.", "--no-key");
      order(drill, "zone", "set", "library.earth.", "--no-updates");
      order(drill, "backup", drill.file("backup"));
      drill.kill(NODE);
      Shell.interisland("restore", drill.file("backup"), drill.config(NODE), "--replace").ok();
      drill.lab().restart(NODE);

      assertThat(order(drill, "resume"))
          .containsPattern("out.earth. +" + resolver)
          .containsPattern(secondary + " +library.earth. .may copy without a key")
          .contains("no updates: library.earth.", "Subscriptions: tharsis.", "parties: tharsis");
    }
  }

  @Test
  void aSalvageCountsTheConfigAnew() throws Exception {
    try (Drill drill = Drill.up("reach-salvage", 1, 1)) {
      hideByConfig(drill);
      order(drill, "publish", "hr.earth.");
      order(drill, "unsubscribe", "tharsis.");
      drill.kill(NODE);
      Shell.interisland("salvage", drill.config(NODE), "--accept-loss").ok();
      drill.lab().restart(NODE);
      drill.lab().resume("earth");

      assertThat(hidden(drill)).contains("hr.earth.");
      drill.awaitAlarm(NODE, "replicate (tharsis.)");
    }
  }

  @Test
  void theConfigHidesAgainThoughItsRecordIsFromBeforeTheRestore() throws Exception {
    try (Drill drill = Drill.alone("reach-record", 1)) {
      order(drill, "hide", "hr.earth.");
      order(drill, "publish", "hr.earth.");
      order(drill, "backup", drill.file("backup"));
      Path record = hideByConfig(drill);
      drill.kill(NODE);
      String before = Files.readString(record);
      Shell.interisland("restore", drill.file("backup"), drill.config(NODE), "--replace").ok();
      Files.writeString(record, before);
      drill.lab().restart(NODE);

      RunningLab.eventually(() -> assertThat(hidden(drill)).contains("hr.earth."));
    }
  }

  /** Returns the folder's record of its settings, once that has the pattern. */
  private static Path hideByConfig(Drill drill) throws IOException {
    Files.writeString(
        drill.config(NODE), "hide = ['hr.earth.']\n" + Files.readString(drill.config(NODE)));
    Path record = drill.data(NODE).resolve("settings.json");
    RunningLab.eventually(() -> assertThat(record).content().contains("hr.earth."));
    return record;
  }

  private static String hidden(Drill drill) throws IOException {
    return drill.status(NODE).at("/feeds/hidden").toString();
  }
}
