package interisland.node.recovery;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.base.store.Folders;
import interisland.tools.lab.Release;
import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery assumes the worst of whatever it cannot read in a data folder. */
class UnreadFolderIT {
  private static final String EARTH = "earth-1";
  private static final long DATE = 2027010500;

  @Test
  void aSalvageNeedsALeapAndClosesEverySuffix() throws Exception {
    try (Drill drill = Drill.up("salvaged-damage", 1, 1)) {
      Path config = drill.config(EARTH);
      drill.kill("tharsis-1");
      drill.lab().command("zone", "add", farm(drill, 1), "--island=earth").ok();
      drill.kill(EARTH);
      loseWhatFollows(
          drill,
          () -> {
            drill.lab().command("hide", "farm.earth.", "--island=earth").ok();
            return drill.lab().command("zone", "load", farm(drill, DATE), "--island=earth").ok();
          });

      assertThat(Shell.interisland("salvage", config, "--accept-loss").err())
          .contains("log is damaged", "cannot be trusted");
      String serial = "--serial=farm.earth.=" + (DATE + 1);
      assertThat(Shell.interisland("salvage", config, "--accept-loss", "--leap=1000", serial).ok())
          .contains("publish --suffix");
      resumeClosed(drill);
      assertThat(farmSerial(drill)).isEqualTo(DATE + 1);

      drill.lab().restart("tharsis-1");
      drill.add(EARTH, "later.earth.");
      drill.lab().command("hide", "farm.earth.", "--island=earth").ok();
      drill.lab().command("publish", "--suffix", "earth.", "--island=earth").ok();
      eventually(
          () -> drill.lab().command("adopt", "earth", "--accept-loss", "--island=tharsis").ok());
      drill.await("tharsis-1", "later.earth.", "ok");
      assertThat(drill.outcome("tharsis-1", "barn.farm.earth.")).isNotEqualTo("ok");
    }
  }

  @Test
  @KnownBug("jump-in-the-unread-part")
  void theUsualLeapPassesAJumpThatTheLogHasLost() throws Exception {
    try (Drill drill = Drill.alone("salvaged-lost-jump", 1)) {
      drill.lab().command("zone", "add", farm(drill, 1)).ok();
      drill.kill(EARTH);
      loseWhatFollows(drill, () -> drill.lab().command("zone", "load", farm(drill, DATE)).ok());

      Shell.interisland("salvage", drill.config(EARTH), "--accept-loss", "--leap=1000000000").ok();
      resumeClosed(drill);
      assertThat(farmSerial(drill)).as("jump-in-the-unread-part").isGreaterThan(DATE);
    }
  }

  /**
   * Gives orders to a gateway that is stopped. Its log then loses them, and no checkpoint has them.
   */
  private static void loseWhatFollows(Drill drill, Callable<?> orders) throws Exception {
    Folders.copy(drill.data(EARTH), drill.file("before"));
    drill.lab().restart(EARTH);
    var _ = orders.call();
    drill.kill(EARTH);
    for (String part : List.of("log", "checkpoints")) {
      Folders.delete(drill.data(EARTH).resolve(part));
      Folders.copy(drill.file("before").resolve(part), drill.data(EARTH).resolve(part));
    }
    damageBothLogs(drill);
  }

  @Test
  void soItDoesAtARestoredIslandThatHasRun() throws Exception {
    try (Drill drill = Drill.alone("salvaged-after-restore", 1)) {
      Path config = drill.config(EARTH);
      Path backup = backUp(drill);
      drill.kill(EARTH);
      Shell.interisland("restore", backup, config, "--replace").ok();
      assertThat(Shell.interisland("salvage", config).err()).contains("has never run");
      drill.lab().restart(EARTH);
      drill.lab().resume("earth");
      assertThat(drill.alarms(EARTH)).doesNotContain("suffix-closed");
      drill.kill(EARTH);
      assertThat(Shell.interisland("salvage", config).err()).doesNotContain("has never run");
      damageBothLogs(drill);

      assertThat(Shell.interisland("salvage", config, "--accept-loss").err())
          .contains("cannot be trusted");
    }
  }

  /** The backup is void, and the part of the log that can be read has the jump. */
  @Test
  void aRestoreNeedsALeapAndStillPassesTheSerialsThatItCanRead() throws Exception {
    try (Drill drill = Drill.alone("replaced-damaged-log", 1)) {
      Path config = drill.config(EARTH);
      drill.lab().command("zone", "add", farm(drill, 1)).ok();
      Path backup = backUp(drill);
      String jump = "--serial=farm.earth.=" + DATE;
      drill.lab().command("backup", drill.file("later.backup"), "--supersede", jump).ok();
      drill.lab().command("zone", "load", farm(drill, DATE)).ok();
      drill.kill(EARTH);
      damageBothLogs(drill);

      assertThat(Shell.interisland("restore", backup, config, "--replace").err())
          .contains("log is damaged", "cannot be trusted");
      Shell.interisland("restore", backup, config, "--replace", "--leap=1000000000").ok();
      resumeClosed(drill);
      assertThat(farmSerial(drill)).isGreaterThan(DATE);
    }
  }

  @Test
  void aLaterMachineSendsTheOperatorBackToTheFirst() throws Exception {
    try (Drill drill = Drill.alone("replaced-by-machine", 2)) {
      Path backup = backUp(drill);
      drill.kill(EARTH, "earth-2");
      damageBothLogs(drill);
      var first =
          Shell.interisland("restore", backup, drill.config("earth-2"), "--replace", "--json");
      String epoch = "--epoch=" + first.json().path("epoch");

      assertThat(
              Shell.interisland("restore", backup, drill.config(EARTH), "--replace", epoch).err())
          .contains("do not add one here", "Begin again on the first machine");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"checkpoints", "replaced.cbor"})
  void whatCannotBeReadAtAllClosesEverySuffixToo(String damaged) throws Exception {
    try (Drill drill = Drill.alone("replaced-unreadable", 1)) {
      Path config = drill.config(EARTH);
      Path backup = backUp(drill);
      drill.kill(EARTH);
      if (damaged.equals("checkpoints")) {
        Folders.delete(drill.data(EARTH).resolve(damaged));
        assertThat(Shell.interisland("restore", backup, config, "--replace").err())
            .contains("cannot be read", "cannot be trusted");
        Shell.interisland("restore", backup, config, "--replace", "--leap=1000").ok();
      }
      // A restore passes on what an earlier one left, as that one's gateway never started.
      Shell.interisland("restore", backup, config, "--replace").ok();
      if (damaged.equals("replaced.cbor")) {
        Files.writeString(drill.data(EARTH).resolve(damaged), "damaged");
      }
      resumeClosed(drill);
    }
  }

  @Test
  void soDoesADamagedFolderOf04() throws Exception {
    try (Drill drill = unswitched("replaced-04")) {
      Path config = drill.config(EARTH);
      Path backup = backUp(drill);
      drill.lab().command("hide", "earth.").ok();
      drill.kill(EARTH);
      Folders.delete(drill.data(EARTH).resolve("checkpoints"));
      assertThat(Shell.interisland("restore", backup, config, "--replace").err())
          .contains("cannot be read", "cannot be trusted");
      assertThat(Shell.interisland("restore", backup, config, "--replace", "--leap=1000").ok())
          .contains("publish --suffix");
      resumeClosed(drill);
    }
  }

  @Test
  void aSoundOnePassesOnItsSerialsAndWhatItHid() throws Exception {
    try (Drill drill = unswitched("replaced-04-jump")) {
      drill.lab().command("zone", "add", farm(drill, 1)).ok();
      Path backup = backUp(drill);
      drill.lab().command("zone", "load", farm(drill, DATE)).ok();
      drill.lab().command("hide", "farm.earth.").ok();
      drill.kill(EARTH);

      Shell.interisland("restore", backup, drill.config(EARTH), "--replace").ok();
      drill.start(EARTH);
      eventually(() -> drill.lab().command("resume", "--all", "--no-wait", "--island=earth").ok());
      drill.await(EARTH, "barn.farm.earth.", "ok");
      assertThat(farmSerial(drill)).isGreaterThan(DATE);
      assertThat(drill.lab().command("status", "--json").json().findPath("hidden").toString())
          .contains("farm.earth.");
      assertThat(drill.alarms(EARTH)).doesNotContain("suffix-closed");
    }
  }

  private static Drill unswitched(String name) throws IOException {
    Release.LAST.require();
    String scenario = "[islands.earth]\nnodes=1\nsuffixes=['earth.']\nzones=['ZONES/earth.zone']\n";
    return new Drill(RunningLab.upUnswitched(name, scenario));
  }

  private static void damageBothLogs(Drill drill) throws IOException {
    Folders.delete(drill.data(EARTH).resolve("log-twin"));
    Files.delete(drill.data(EARTH).resolve("log/CURRENT"));
  }

  private static Path backUp(Drill drill) {
    Path backup = drill.file("earth.backup");
    drill.lab().command("backup", backup).ok();
    return backup;
  }

  private static void resumeClosed(Drill drill) throws Exception {
    drill.start(EARTH);
    eventually(() -> drill.lab().command("resume", "--all", "--no-wait", "--island=earth").ok());
    assertThat(drill.alarms(EARTH)).contains("suffix-closed");
    drill.await(EARTH, "ns.earth.", "ok");
  }

  private static long farmSerial(Drill drill) throws IOException {
    return drill.lookUp(EARTH, "barn.farm.earth.").path("serial").asLong();
  }

  private static Path farm(Drill drill, long serial) throws IOException {
    return Files.writeString(
        drill.file("farm.zone"),
        "$ORIGIN farm.earth.\n$TTL 60\n@ SOA ns.earth. ops.earth. %d 600 60 3600 60\n@ NS ns.earth.\nbarn A 10.0.0.1\n"
            .formatted(serial));
  }
}
