package interisland.node.recovery;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.node.config.ConfigWatch;
import interisland.node.config.NodeConfig;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No edit of a config is ignored in silence, whether or not its node was running. */
class ConfigEditsIT {
  private static final String NODE = "earth-1";

  private static void edit(Drill drill, String old, String text) throws IOException {
    String config = Files.readString(drill.config(NODE));
    assertThat(config).containsPattern(old);
    Files.writeString(drill.config(NODE), config.replaceFirst(old, text));
  }

  private static Path addZoneToConfigAndIsland(Drill drill, Path folder) throws Exception {
    Path zone =
        Files.writeString(
            folder.resolve("new.zone"),
            "$ORIGIN new.earth.\n@ 60 SOA ns.earth. a.earth. 1 60 60 60 60\n@ 60 NS ns.earth.\n");
    edit(drill, "(?m)^zones = \\[", "zones = ['" + zone + "', ");
    drill.awaitAlarm(NODE, "zones (" + zone + ")");
    drill.lab().command("zone", "add", zone.toString(), "--island=earth").ok();
    eventually(() -> assertThat(drill.alarms(NODE)).isEqualTo("[]"));
    return zone;
  }

  @Test
  void aBackupFromBeforeTheEditsDoesNotUndoThemInSilence(@TempDir Path folder) throws Exception {
    try (Drill drill = Drill.up("config-restored", 1, 1)) {
      Path backup = folder.resolve("backup");
      drill.lab().command("backup", backup.toString(), "--island=earth").ok();
      drill.lab().command("subscribe", "*.tharsis.", "--island=earth").ok();
      edit(
          drill,
          "(?m)^replicate = .*",
          "replicate = ['tharsis.', '*.tharsis.']\nhide = ['library.earth.']");
      drill.await("tharsis-1", "films.library.earth.", "referral");

      drill.kill(NODE);
      Shell.run(Shell.LAUNCHER, "restore", backup, drill.config(NODE), "--replace").ok();
      drill.lab().restart(NODE);
      drill.awaitAlarm(NODE, "replicate (*.tharsis.)");
      eventually(
          () ->
              assertThat(drill.client(NODE).get("/v1/status").body().at("/feeds/hidden").toString())
                  .contains("library.earth."));
    }
  }

  @Test
  void editsOfWhatTheIslandWasFormedFromRaiseAnAlarmUntilItAgrees(@TempDir Path folder)
      throws Exception {
    try (Drill drill = Drill.up("config-founding", 1, 1)) {
      Path zone = addZoneToConfigAndIsland(drill, folder);

      edit(drill, "'" + zone + "', ", "");
      edit(drill, "\\[members]\n", "[members]\nearth-2 = '127.0.0.2:7053'\n");
      drill.awaitAlarm(NODE, "members (earth-2)");
      drill.kill(NODE);
      drill.lab().restart(NODE);
      drill.awaitAlarm(NODE, "members (earth-2)");
      drill.awaitAlarm(NODE, "zones (" + zone + ")");
      edit(drill, "earth-2 = .*\n", "");
      edit(
          drill,
          "(?m)^zones = \\[",
          "zones = ['" + Files.copy(zone, folder.resolve("moved")) + "', ");
      eventually(() -> assertThat(drill.alarms(NODE)).isEqualTo("[]"));

      Path federation = NodeConfig.read(drill.config(NODE)).sources().get(1);
      String plan = Files.readString(federation);
      Files.writeString(federation, plan.replaceAll("bits_per_s = ", "bits_per_s = 1"));
      drill.awaitAlarm(NODE, "federation (contacts from");
      drill.lab().command("plan", "replace", federation.toString(), "--island=earth").ok();
      eventually(() -> assertThat(drill.alarms(NODE)).isEqualTo("[]"));

      Files.writeString(federation, plan);
      drill.awaitAlarm(NODE, "federation (contacts from");
      Files.writeString(federation, drill.lab().command("party", "export", "--island=earth").ok());
      eventually(() -> assertThat(drill.alarms(NODE)).isEqualTo("[]"));
    }
  }

  @Test
  void aPathThatIsTakenOutOfZonesRaisesAnAlarmThoughItsFileIsDeleted(@TempDir Path folder)
      throws Exception {
    try (Drill drill = Drill.alone("config-deleted", 1)) {
      Path zone = addZoneToConfigAndIsland(drill, folder);
      Path settled = drill.data(NODE).resolve("settings.json");
      eventually(() -> assertThat(settled).content().contains(zone.toString()));
      Path noted = settled.resolveSibling("zone-paths.json");
      eventually(() -> assertThat(noted).content().contains(zone.toString()));

      Files.delete(zone);
      edit(drill, "'" + zone + "', ", "");
      // The alarm also stands while the path is being read, so wait until the edit is settled.
      for (int i = 0; i < 100 && Files.readString(settled).contains(zone.toString()); i++) {
        Thread.sleep(100);
      }

      assertThat(drill.outcome(NODE, "new.earth.")).isEqualTo("nodata");
      assertThat(drill.alarms(NODE)).contains("zones (" + zone + ")");

      drill.lab().command("zone", "remove", "new.earth.", "--island=earth").ok();
      eventually(() -> assertThat(drill.alarms(NODE)).doesNotContain("config-ignored"));
    }
  }

  @Test
  void anEditOfAnIonFileAloneRaisesAnAlarm(@TempDir Path folder) throws Exception {
    try (Drill drill = Drill.up("config-ion", 1, 1)) {
      String pass = "a contact +0 +600 1 2 %d\na range +0 +600 1 2 1\n";
      Path ion = Files.writeString(folder.resolve("passes.ionrc"), pass.formatted(1000));
      Path federation = NodeConfig.read(drill.config(NODE)).sources().get(1);
      String plan =
          Files.readString(federation).replaceAll("(?m)^every_s = .*", "")
              + "\n[[plans]]\nfile = '%s'\nstart = 2090-01-01T00:00:00Z\n".formatted(ion);
      Files.writeString(federation, plan);
      drill.awaitAlarm(NODE, "federation (contacts from");
      drill.lab().command("plan", "replace", federation.toString(), "--island=earth").ok();
      eventually(() -> assertThat(drill.alarms(NODE)).doesNotContain("config-ignored"));

      Files.writeString(ion, pass.formatted(2000));
      Thread.sleep(ConfigWatch.PAUSE.multipliedBy(5));
      String alarms = drill.alarms(NODE);

      // The edit counts once the federation file is read again.
      Files.writeString(federation, plan);
      drill.awaitAlarm(NODE, "federation (contacts from");
      assertThat(alarms).as("plan-file-edit-unseen").contains("federation (contacts from");
    }
  }

  @Test
  void aGatewayWithNoRecordOfItsSettingsHidesANewPattern() throws Exception {
    try (Drill drill = Drill.up("config-unrecorded", 1, 1)) {
      drill.await("tharsis-1", "films.library.earth.", "ok");
      drill.kill(NODE);
      Files.delete(drill.data(NODE).resolve("settings.json"));
      edit(drill, "(?m)^replicate = ", "hide = ['library.earth.']\nreplicate = ");
      drill.lab().restart(NODE);
      drill.await("tharsis-1", "films.library.earth.", "referral");
    }
  }

  @Test
  void editsOnAStoppedNodeHideAtOnceOrRaiseAnAlarmUntilTheIslandAgrees() throws Exception {
    try (Drill drill = Drill.up("config-edits", 1, 1)) {
      drill.await("tharsis-1", "films.library.earth.", "ok");
      drill.kill(NODE);
      edit(drill, "(?m)^replicate = .*", "replicate = ['*.tharsis.']\nhide = ['library.earth.']");
      drill.lab().restart(NODE);
      drill.await("tharsis-1", "films.library.earth.", "referral");
      eventually(
          () ->
              assertThat(drill.alarms(NODE))
                  .contains("config-ignored", "replicate (*.tharsis.)", "replicate (tharsis.)")
                  .doesNotContain("library"));

      drill.lab().command("subscribe", "*.tharsis.", "--island=earth").ok();
      drill.lab().command("unsubscribe", "tharsis.", "--island=earth").ok();
      eventually(() -> assertThat(drill.alarms(NODE)).isEqualTo("[]"));

      // An order that the config does not follow is no edit, also after a restart.
      drill.lab().command("publish", "library.earth.", "--island=earth").ok();
      drill.kill(NODE);
      drill.lab().restart(NODE);
      drill.await("tharsis-1", "films.library.earth.", "ok");
      eventually(() -> assertThat(drill.alarms(NODE)).isEqualTo("[]"));

      drill.kill(NODE);
      Files.delete(drill.data(NODE).resolve("settings.json"));
      drill.lab().restart(NODE);
      drill.awaitAlarm(NODE, "hide (library.earth.)");
      assertThat(drill.outcome("tharsis-1", "films.library.earth.")).isEqualTo("ok");

      edit(drill, "(?m)^hide = .*", "workers = 7");
      eventually(
          () ->
              assertThat(drill.alarms(NODE))
                  .contains("workers takes a restart")
                  .doesNotContain("hide"));
    }
  }
}
