package interisland.node.recovery;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.Folders;
import interisland.node.config.NodeConfig;
import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Hiding travels with an export, and can be repeated in time after a restore. */
class HiddenZonesIT {
  private static final String NODE = "earth-1";
  private static final String FILMS = "films.library.earth.";

  @Test
  void aHideThatTheBackupLacksIsRepeatedBeforeAnythingLeaves(@TempDir Path folder)
      throws Exception {
    try (Drill drill = Drill.up("hidden-restored", 1, 1)) {
      Path backup = folder.resolve("backup");
      drill.lab().command("backup", backup.toString(), "--island=earth").ok();

      drill.await("tharsis-1", FILMS, "ok");
      drill.lab().command("lab", "link", "down", "earth", "tharsis").ok();
      drill.lab().command("hide", "library.earth.", "--island=earth").ok();

      drill.kill(NODE);
      drill.lab().command("lab", "link", "up", "earth", "tharsis").ok();
      Folders.delete(NodeConfig.read(drill.config(NODE)).data());
      assertThat(Shell.interisland("restore", backup, drill.config(NODE), "--replace").ok())
          .contains("interisland resume");
      RunningLab lab = drill.lab();
      lab.restart(NODE);
      drill.awaitAlarm(NODE, "awaits-resume");
      assertThat(drill.outcome(NODE, FILMS)).isEqualTo("pending");
      assertThat(lab.command("resume", "--island=earth").ok())
          .containsPattern("library.earth. +will get it");
      assertThat(lab.command("resume", "tharsis.", "--island=earth").err())
          .contains("not among this island's suffixes");
      assertThat(lab.command("resume", "earth.", "--all", "--island=earth").err())
          .contains("either");
      assertThat(drill.alarms("tharsis-1")).doesNotContain("new-epoch");

      lab.command("hide", "library.earth.", "--island=earth").ok();
      assertThat(lab.command("resume", "--island=earth").ok())
          .containsPattern("library.earth. +will not get it");
      assertThat(lab.command("resume", "earth.", "--island=earth").ok())
          .contains("Resumed: earth.");
      assertThat(drill.outcome(NODE, FILMS)).isEqualTo("ok");
      assertThat(lab.command("resume", "--island=earth").ok()).contains("Nothing waits");

      drill.awaitAlarm("tharsis-1", "new-epoch");
      lab.command("adopt", "earth", "--accept-loss", "--island=tharsis").ok();
      drill.add(NODE, "after.earth.");
      drill.await("tharsis-1", "after.earth.", "ok");
      assertThat(drill.outcome("tharsis-1", FILMS)).isEqualTo("referral");
    }
  }

  @Test
  void resumeWaitsForTheGatewayWhoseFolderAloneKnewOfAHide() throws Exception {
    try (Drill drill = Drill.alone("hidden-in-one-folder", 3)) {
      RunningLab lab = drill.lab();
      Path backup = drill.file("backup");
      lab.command("backup", backup, "--island=earth").ok();
      lab.command("hide", "crew.earth.", "--island=earth-3").ok();
      drill.kill(NODE, "earth-2", "earth-3");
      Stream.of(NODE, "earth-2").map(drill::data).forEach(Folders::delete);
      long epoch =
          Shell.interisland(
                  "restore", backup, drill.config(NODE), drill.config("earth-2"), "--json")
              .json()
              .path("epoch")
              .asLong();
      Shell.interisland("restore", backup, drill.config("earth-3"), "--replace", "--epoch", epoch)
          .ok();
      drill.start(NODE, "earth-2");

      eventually(
          () ->
              assertThat(lab.command("resume", "--island=earth-1").ok())
                  .containsPattern("Start these gateways first.*: earth-3\n"));
      assertThat(lab.command("resume", "--all", "--no-wait", "--island=earth-1").err())
          .contains("--without earth-3");
      assertThat(lab.command("resume", "--all", "--without=earth-4", "--island=earth-1").err())
          .contains("only this island's gateways");

      drill.start("earth-3");
      lab.resume("earth");
      assertThat(hidden(drill, NODE)).contains("crew.earth.");
    }
  }

  @Test
  void anExportOfAHiddenZoneIsHiddenWhereItIsAdded(@TempDir Path folder) throws Exception {
    try (Drill drill = Drill.up("hidden-exported", 1, 1)) {
      assertThat(export(drill)).doesNotContain("hidden");
      drill.lab().command("hide", "library.earth.", "--island=earth").ok();
      Path file = folder.resolve("export.zone");
      Files.writeString(file, export(drill).replace("library.earth.", "library.tharsis."));

      assertThat(drill.lab().command("zone", "add", file.toString(), "--island=tharsis").ok())
          .contains("It is hidden");
      assertThat(hidden(drill, "tharsis-1")).contains("library.tharsis.");
    }
  }

  @Test
  void suchAnExportIsLoadedOnlyIntoAHiddenZone(@TempDir Path folder) throws Exception {
    try (Drill drill = Drill.up("hidden-loaded", 1, 1)) {
      Path file = folder.resolve("export.zone");
      Files.writeString(
          file, "; interisland: hidden\n" + export(drill) + "db.library.earth. 60 A 10.6.6.6\n");
      Object[] load = {"zone", "load", file.toString(), "--force", "--island=earth"};

      assertThat(drill.lab().command(load).err()).contains("interisland hide library.earth.");
      assertThat(export(drill)).doesNotContain("10.6.6.6");

      drill.lab().command("hide", "library.earth.", "--island=earth").ok();
      drill.lab().command(load).ok();
      assertThat(export(drill)).contains("10.6.6.6");
    }
  }

  @Test
  void anIslandThatIsFormedFromSuchAnExportHidesIt(@TempDir Path folder) throws Exception {
    Path file = folder.resolve("earth.zone");
    Files.writeString(
        file,
        "; interisland: hidden\nearth. 60 SOA ns.test. root.test. 1 1 1 1 1\nearth. 60 NS ns.test.\n");
    String scenario =
        "[islands.earth]\nnodes=1\nsuffixes=['earth.']\nzones=['%s']\n".formatted(file);
    try (Drill drill = new Drill(RunningLab.up("hidden-formed", scenario))) {
      assertThat(hidden(drill, NODE)).contains("earth.");
    }
  }

  private static String export(Drill drill) {
    return drill.lab().command("zone", "export", "library.earth.", "--island=earth").ok();
  }

  private static String hidden(Drill drill, String node) throws IOException {
    return drill.status(node).at("/feeds/hidden").toString();
  }
}
