package interisland.node.recovery;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Hiding travels with a data folder and with an export. */
class HiddenZonesIT {
  private static final String NODE = "earth-1";

  @Test
  void aReplacedFolderKnowsWhatWasHiddenAfterTheBackup(@TempDir Path folder) throws Exception {
    try (Drill drill = Drill.up("hidden-restored", 1, 1)) {
      Path backup = folder.resolve("backup");
      drill.lab().command("backup", backup.toString(), "--island=earth").ok();
      drill.kill("tharsis-1");
      drill.lab().command("hide", "library.earth.", "--island=earth").ok();
      eventually(() -> assertThat(drill.data(NODE).resolve("hidden")).exists());

      drill.kill(NODE);
      Shell.run(Shell.LAUNCHER, "restore", backup, drill.config(NODE), "--replace").ok();
      drill.start(NODE);

      eventually(() -> assertThat(hidden(drill, NODE)).contains("library.earth."));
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
