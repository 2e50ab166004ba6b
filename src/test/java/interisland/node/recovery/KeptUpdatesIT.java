package interisland.node.recovery;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Neither a load nor the end of a move discards acknowledged updates, unless it is forced to. */
class KeptUpdatesIT {
  private static final String LAPTOP = "laptop.farm.earth.";
  private static final String BARN = "barn A 10.0.0.1";

  @Test
  void aLoadThatWouldUndoAnUpdateIsRefusedWhateverItsSerial() throws Exception {
    try (Drill drill = Drill.alone("load-undoes", 1)) {
      RunningLab lab = drill.lab();
      lab.command("zone", "add", farm(drill, 1, "silo A 10.0.0.2")).ok();
      lab.command("zone", "load", farm(drill, 2, BARN)).ok();
      drill.add("earth-1", LAPTOP);
      lab.command("update", "--zone=farm.earth.", "--delete=barn.farm.earth. 60 A 10.0.0.1").ok();

      for (int serial : new int[] {4, 100}) {
        assertThat(lab.command("zone", "load", farm(drill, serial, BARN)).err())
            .contains("undo 2 change", "- " + LAPTOP, "+ barn.farm.earth.");
      }
      assertThat(drill.outcome("earth-1", LAPTOP)).isEqualTo("ok");

      lab.command("zone", "load", farm(drill, 100, "laptop A 10.9.9.9", "shed TXT tools")).ok();
      drill.add("earth-1", "tablet.farm.earth.");
      lab.command("zone", "load", farm(drill, 200, BARN), "--force").ok();
      assertThat(lab.command("zone", "load", farm(drill, 201)).ok()).contains("- barn.farm.earth.");
    }
  }

  @Test
  void anUpdateThatOneLoadKeptIsStillGuardedFromTheNext() throws Exception {
    try (Drill drill = Drill.alone("load-after-load", 1)) {
      RunningLab lab = drill.lab();
      lab.command("zone", "add", farm(drill, 1)).ok();
      drill.add("earth-1", LAPTOP);
      String export = lab.command("zone", "export", "farm.earth.").ok();
      lab.command("zone", "load", Files.writeString(drill.file("same"), export)).ok();
      Path edited = Files.writeString(drill.file("edited"), export + "a.farm.earth. 60 TXT a\n");
      lab.command("zone", "load", edited).ok();

      assertThat(lab.command("zone", "load", farm(drill, 100, BARN)).err())
          .contains("undo 1 change", "- " + LAPTOP);
      assertThat(drill.outcome("earth-1", LAPTOP)).isEqualTo("ok");
    }
  }

  @Test
  void soIsOneThatMayBecauseARestoreHasCutTheHistoryShort() throws Exception {
    try (Drill drill = Drill.alone("load-after-restore", 1)) {
      RunningLab lab = drill.lab();
      lab.command("zone", "add", farm(drill, 1)).ok();
      drill.add("earth-1", LAPTOP);
      restore(drill);

      assertThat(lab.command("zone", "load", farm(drill, 2_000_000_000, BARN)).err())
          .contains("no longer goes back to its last load");
      String export = lab.command("zone", "export", "farm.earth.").ok();
      Path edited = Files.writeString(drill.file("edited"), export + "a.farm.earth. 60 TXT a\n");
      lab.command("zone", "load", edited).ok();
      assertThat(lab.command("zone", "load", farm(drill, 2_000_000_000, BARN)).err())
          .contains("no longer goes back to its last load");
      assertThat(drill.outcome("earth-1", LAPTOP)).isEqualTo("ok");

      lab.command("zone", "load", farm(drill, 2_000_000_000, BARN), "--force").ok();
      lab.command("zone", "load", farm(drill, 2_000_000_001)).ok();
    }
  }

  @Test
  void aZoneThatHasMovedIsRemovedOnlyOnceAnExportHasItsLastUpdate() throws Exception {
    try (Drill drill = Drill.up("remove-moved", 1, 1)) {
      RunningLab lab = drill.lab();
      lab.command("zone", "add", farm(drill, 1), "--island=earth").ok();
      lab.command("zone", "export", "farm.earth.", "--island=earth").ok();
      drill.add("earth-1", LAPTOP);
      drill.add("earth-1", "new.library.earth.");
      String entry =
          lab.command("party", "export", "tharsis", "--island=earth")
              .ok()
              .replace("[\"tharsis.\"]", "[\"tharsis.\", \"farm.earth.\", \"library.earth.\"]");
      Path moved = Files.writeString(drill.file("party.toml"), entry);
      lab.command("party", "add", moved, "--island=earth").ok();

      String toAFullDisk = "\"$0\" zone export farm.earth. --island=earth --dir \"$1\" >/dev/full";
      assertThat(Shell.run("sh", "-c", toAFullDisk, Shell.LAUNCHER, lab.lab().folder()).status())
          .isOne();
      assertThat(lab.command("zone", "remove", "farm.earth.", "--island=earth").err())
          .contains("has moved to tharsis", "since it was last exported");
      assertThat(lab.command("zone", "export", "farm.earth.", "--island=earth").ok())
          .contains(LAPTOP);
      lab.command("zone", "remove", "farm.earth.", "--island=earth").ok();
      lab.command("zone", "remove", "library.earth.", "--force", "--island=earth").ok();
    }
  }

  @Test
  void aRestoreInAMoveLeavesTheExportToBeMadeAndTheUpdatesGuarded() throws Exception {
    try (Drill drill = Drill.up("restore-in-move", 1, 1)) {
      RunningLab lab = drill.lab();
      drill.add("earth-1", "new.library.earth.");
      moveLibrary(drill);
      restore(drill);

      assertThat(lab.command("zone", "remove", "library.earth.", "--island=earth").err())
          .contains("has moved to tharsis", "since it was last exported");
      assertThat(lab.command("zone", "export", "library.earth.", "--island=earth").ok())
          .contains("new.library.earth.");
      lab.command("zone", "remove", "library.earth.", "--island=earth").ok();
    }
  }

  @Test
  void aRemovalAfterARestoreAdvisesNoLoadOverWhatTheNewIslandHasLoaded() throws Exception {
    try (Drill drill = Drill.up("restore-late-in-move", 1, 1)) {
      RunningLab lab = drill.lab();
      moveLibrary(drill);
      String export = lab.command("zone", "export", "library.earth.", "--island=earth").ok();
      Path file = Files.writeString(drill.file("library"), export);
      eventually(() -> lab.command("zone", "add", file, "--island=tharsis").ok());
      Files.writeString(file, export + "new.library.earth. 60 TXT new\n");
      lab.command("zone", "load", file, "--island=tharsis").ok();
      restore(drill);

      assertThat(lab.command("zone", "remove", "library.earth.", "--island=earth").err())
          .contains("this island was restored", "`zone load --dry-run`", "an export made there")
          .doesNotContain("load that file");
      Files.writeString(
          file, lab.command("zone", "export", "library.earth.", "--island=earth").ok());
      assertThat(lab.command("zone", "load", file, "--dry-run", "--island=tharsis").ok())
          .contains("- new.library.earth.");
      lab.command("zone", "remove", "library.earth.", "--island=earth").ok();
      assertThat(lab.command("zone", "export", "library.earth.", "--island=tharsis").ok())
          .contains("new.library.earth.");
    }
  }

  @Test
  void aZoneThatIsHeldBackThoughItsSuffixHasReturnedIsGuardedToo() throws Exception {
    try (Drill drill = Drill.up("restore-in-undone-move", 1, 1)) {
      RunningLab lab = drill.lab();
      String entry = lab.command("party", "export", "tharsis", "--island=earth").ok();
      drill.add("earth-1", "new.library.earth.");
      moveLibrary(drill);
      restore(drill);
      lab.command(
              "party", "add", Files.writeString(drill.file("back.toml"), entry), "--island=earth")
          .ok();

      assertThat(lab.command("zone", "remove", "library.earth.", "--island=earth").err())
          .contains("had moved away before this island was restored");
      String export = lab.command("zone", "export", "library.earth.", "--island=earth").ok();
      lab.command("zone", "remove", "library.earth.", "--island=earth").ok();
      lab.command("zone", "add", Files.writeString(drill.file("library"), export), "--island=earth")
          .ok();
      assertThat(drill.outcome("earth-1", "new.library.earth.")).isEqualTo("ok");
    }
  }

  @Test
  void aZoneThatCameWithTheIslandIsGuardedFromALoadAfterARestore() throws Exception {
    try (Drill drill = Drill.alone("formed-then-restored", 1)) {
      RunningLab lab = drill.lab();
      String file =
          "$ORIGIN earth.\n$TTL 60\n@ SOA ns ops 2140000000 600 60 3600 60\n@ NS ns.test.\n";
      drill.add("earth-1", "laptop.earth.");
      restore(drill);

      Path edited = Files.writeString(drill.file("edited"), file);
      assertThat(lab.command("zone", "load", edited).err())
          .contains("no longer goes back to its last load");
      assertThat(drill.outcome("earth-1", "laptop.earth.")).isEqualTo("ok");
    }
  }

  private static void moveLibrary(Drill drill) throws Exception {
    String entry =
        drill
            .lab()
            .command("party", "export", "tharsis", "--island=earth")
            .ok()
            .replace("[\"tharsis.\"]", "[\"tharsis.\", \"library.earth.\"]");
    Path moved = Files.writeString(drill.file("party.toml"), entry);
    drill.lab().command("party", "add", moved, "--island=earth").ok();
  }

  private static void restore(Drill drill) throws Exception {
    Path backup = drill.file("earth.backup");
    drill.lab().command("backup", backup, "--island=earth").ok();
    drill.kill("earth-1");
    Shell.interisland("restore", backup, drill.config("earth-1"), "--replace").ok();
    drill.lab().restart("earth-1");
    drill.lab().resume("earth");
  }

  private static Path farm(Drill drill, int serial, String... records) throws IOException {
    return Files.writeString(
        drill.file("farm.zone"),
        "$ORIGIN farm.earth.\n$TTL 60\n@ SOA ns.earth. ops.earth. %d 600 60 3600 60\n@ NS ns.earth.\n%s\n"
            .formatted(serial, String.join("\n", records)));
  }
}
