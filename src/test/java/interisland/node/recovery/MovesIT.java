package interisland.node.recovery;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.tools.lab.Shell;
import interisland.zone.file.ZoneText;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Earth's library moves to Tharsis, by the manual's commands. */
class MovesIT {
  private static final String LIBRARY = "library.earth.";
  private static final String NEW = "new.library.earth.";

  @Test
  void theLastVersionMovesAndEarthKeepsItsCopyUntilTharsisHasIt() throws Exception {
    try (Drill drill = Drill.up("move", 3, 1)) {
      Path early = export(drill, "earth", "early.zone");
      long serial = drill.add("earth-1", NEW);
      offer(drill, true);
      drill.awaitAlarm("earth-1", "zone-moved");
      drill.awaitAlarm("tharsis-1", "zone-awaited");
      assertThat(at(drill, "earth", "party", "list").ok()).doesNotContain("offered");

      assertThat(at(drill, "tharsis", "zone", "add", early).err())
          .contains("not the version", "--force");
      assertThat(at(drill, "earth", "zone", "remove", LIBRARY).ok()).contains("as soon as");
      drill.kill("earth-1", "earth-2", "earth-3");
      drill.lab().restart("earth-1", "earth-2", "earth-3");
      assertThat(List.of(drill.outcome("earth-2", NEW), drill.outcome("tharsis-1", NEW)))
          .containsOnly("pending");
      assertThat(at(drill, "tharsis", "lookup", NEW, "--explain").ok())
          .contains("is moving", "closed the suffix", "interisland status");

      assertThat(at(drill, "tharsis", "zone", "add", export(drill, "earth", "last.zone")).ok())
          .contains("at serial " + serial + ",");
      drill.await("earth-1", NEW, "ok");
      assertThat(drill.add("tharsis-1", "more." + LIBRARY)).isEqualTo(serial + 1);
      drill.await("earth-3", "more." + LIBRARY, "ok");
      requireNoAlarms(drill);
    }
  }

  @Test
  void aHiddenZoneMovesWithNoOrderToHideOrRemoveIt() throws Exception {
    try (Drill drill = Drill.up("move-hidden", 1, 1)) {
      at(drill, "earth", "hide", LIBRARY).ok();
      drill.add("earth-1", NEW);
      offer(drill, true);
      drill.awaitAlarm("tharsis-1", "zone-awaited");
      Path file = export(drill, "earth", "last.zone");
      Files.writeString(file, Files.readString(file).replace(ZoneText.HIDDEN_MARK, ""));

      assertThat(at(drill, "tharsis", "zone", "add", file).ok()).contains("It is hidden");
      requireNoAlarms(drill);
      assertThat(drill.outcome("tharsis-1", NEW)).isEqualTo("ok");
      eventually(
          () ->
              assertThatThrownBy(() -> drill.outcome("earth-1", NEW))
                  .hasMessageContaining("in no island's zone"));
      assertThat(at(drill, "earth", "zone", "remove", LIBRARY).ok()).contains("no longer keeps");
    }
  }

  @Test
  void aMoveIsCalledOffAndAnotherFileIsForcedAndAZoneIsGivenUp() throws Exception {
    try (Drill drill = Drill.up("move-again", 1, 1)) {
      Path early = export(drill, "earth", "early.zone");
      long serial = drill.add("earth-1", NEW);
      offer(drill, true);
      drill.awaitAlarm("tharsis-1", "zone-awaited");
      offer(drill, false);
      drill.await("tharsis-1", NEW, "ok");
      assertThat(drill.add("earth-1", "more." + LIBRARY)).isEqualTo(serial + 1);

      offer(drill, true);
      eventually(() -> at(drill, "tharsis", "zone", "add", early, "--force").ok());
      assertThat(drill.lookUp("tharsis-1", NEW).path("serial").asLong()).isEqualTo(serial + 2);
      at(drill, "earth", "zone", "remove", LIBRARY, "--force").ok();

      offer(drill, false);
      drill.awaitAlarm("earth-1", "zone-awaited");
      assertThat(at(drill, "earth", "zone", "remove", LIBRARY).ok()).contains("Gave up");
      assertThat(drill.outcome("earth-1", NEW)).isEqualTo("referral");
      at(drill, "tharsis", "zone", "remove", LIBRARY, "--force").ok();
      drill.await("tharsis-1", NEW, "referral");
      requireNoAlarms(drill);
    }
  }

  @Test
  void aRestoredGiverStillHasTheVersionThatItHandedOver() throws Exception {
    try (Drill drill = Drill.up("restore-in-move", 1, 1)) {
      drill.add("earth-1", NEW);
      offer(drill, true);
      drill.awaitAlarm("tharsis-1", "zone-awaited");
      restore(drill, backUp(drill));

      assertThat(at(drill, "earth", "zone", "remove", LIBRARY).ok()).contains("as soon as");
      at(drill, "tharsis", "zone", "add", export(drill, "earth", "last.zone")).ok();
      assertThat(drill.outcome("tharsis-1", NEW)).isEqualTo("ok");
    }
  }

  @Test
  void aRestoredGiverGoesOnAboveItsLostLifeWhenTheMoveIsCalledOff() throws Exception {
    try (Drill drill = Drill.up("restore-called-off", 1, 1)) {
      drill.add("earth-1", NEW);
      offer(drill, true);
      drill.awaitAlarm("tharsis-1", "zone-awaited");
      Path backup = backUp(drill);
      offer(drill, false);
      drill.await("tharsis-1", NEW, "ok");
      long lost = drill.add("earth-1", "more." + LIBRARY);
      restore(drill, backup);
      drill.lab().resume("earth");
      drill.awaitAlarm("earth-1", "zone-awaited");

      assertThat(at(drill, "earth", "zone", "remove", LIBRARY).err()).contains("only copy");
      Path file = export(drill, "earth", "last.zone");
      at(drill, "earth", "zone", "remove", LIBRARY, "--force").ok();
      at(drill, "earth", "zone", "add", file).ok();
      assertThat(drill.lookUp("earth-1", NEW).path("serial").asLong()).isGreaterThan(lost);
    }
  }

  @Test
  void aCopyFromBeforeTheMoveIsNeitherServedNorRemovedUnaskedWhenItsSuffixReturns()
      throws Exception {
    try (Drill drill = Drill.up("restore-before-move", 1, 1)) {
      drill.add("earth-1", NEW);
      Path backup = backUp(drill);
      offer(drill, true);
      drill.awaitAlarm("tharsis-1", "zone-awaited");
      at(drill, "tharsis", "zone", "remove", LIBRARY).ok();
      offer(drill, false);
      eventually(
          () ->
              assertThat(at(drill, "earth", "party", "list").ok())
                  .containsPattern("earth .*library"));
      restore(drill, backup);
      drill.awaitAlarm("earth-1", "zone-moved");
      drill.lab().resume("earth");
      assertThat(drill.outcome("earth-1", NEW)).isEqualTo("pending");

      assertThat(at(drill, "earth", "zone", "remove", LIBRARY).err()).contains("only copy");
      Path file = export(drill, "earth", "old.zone");
      at(drill, "earth", "zone", "remove", LIBRARY, "--force").ok();
      at(drill, "earth", "zone", "add", file).ok();
      assertThat(drill.outcome("earth-1", NEW)).isEqualTo("ok");
    }
  }

  @Test
  void aMoveAndAHideThatTheReplacedFolderKnewOutlastResumeInABlackout() throws Exception {
    try (Drill drill = Drill.up("restore-over-move", 1, 1)) {
      drill.add("earth-1", NEW);
      Path backup = backUp(drill);
      offer(drill, true);
      drill.awaitAlarm("tharsis-1", "zone-awaited");
      drill.lab().command("lab", "link", "down", "earth", "tharsis").ok();
      drill.kill("tharsis-1");
      at(drill, "earth", "hide", "*.crew.earth.").ok();
      drill.kill("earth-1");
      for (int times = 0; times < 2; times++) {
        Shell.interisland("restore", backup, drill.config("earth-1"), "--replace").ok();
      }
      drill.lab().restart("earth-1");
      drill.awaitAlarm("earth-1", "awaits-resume");

      assertThat(at(drill, "earth", "resume").ok())
          .contains("Hidden from other islands: *.crew.earth.", "only by name: " + LIBRARY);
      assertThat(at(drill, "earth", "resume", "--all").ok()).contains("Still waiting: " + LIBRARY);
      assertThat(drill.outcome("earth-1", NEW)).isEqualTo("pending");
    }
  }

  /** Puts the suffix into the entry of Tharsis, or takes it out. */
  private static void offer(Drill drill, boolean toTharsis) throws IOException {
    String entry =
        at(drill, "earth", "party", "export", "tharsis")
            .ok()
            .replaceAll(
                "suffixes = \\[[^]]*]",
                toTharsis
                    ? "suffixes = ['tharsis.', 'library.earth.']"
                    : "suffixes = ['tharsis.']");
    at(drill, "earth", "party", "add", Files.writeString(drill.file("party.toml"), entry)).ok();
  }

  private static Path export(Drill drill, String island, String file) throws IOException {
    return Files.writeString(drill.file(file), at(drill, island, "zone", "export", LIBRARY).ok());
  }

  private static Path backUp(Drill drill) {
    at(drill, "earth", "backup", drill.file("earth.backup")).ok();
    return drill.file("earth.backup");
  }

  private static void restore(Drill drill, Path backup) throws Exception {
    drill.kill("earth-1");
    Shell.interisland("restore", backup, drill.config("earth-1"), "--replace").ok();
    drill.lab().restart("earth-1");
  }

  private static void requireNoAlarms(Drill drill) {
    eventually(
        () ->
            assertThat(List.of(drill.alarms("earth-1"), drill.alarms("tharsis-1")))
                .containsOnly("[]"));
  }

  private static Shell.Result at(Drill drill, String island, Object... words) {
    List<Object> all = new ArrayList<>(List.of(words));
    all.add("--island=" + island);
    return drill.lab().command(all.toArray());
  }
}
