package interisland.node.recovery;

import static interisland.cluster.log.ReplicatedMachine.NEWEST_FORMAT;
import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.Folders;
import interisland.base.store.RocksDisk;
import interisland.cluster.folder.DataFolder;
import interisland.cluster.log.LogStore;
import interisland.tools.lab.Release;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * An island goes from 0.5.0 by 0.6.0 and 0.7.0 to this version, so its folders have four formats.
 */
class SeveralSwitchesIT {
  private static final String EARTH = "earth-1";
  private static final List<String> NODES = List.of(EARTH, "earth-2", "earth-3");
  private static final List<String> SAVED =
      List.of("in5.earth.", "in6.earth.", "in7.earth.", "in8.earth.");

  @Test
  void aSalvageHasEachOfFourProgramsApplyItsPartOfTheLog() throws Exception {
    try (Drill drill = SelfSwitchIT.released(Release.FORMAT_5, "two-switches-salvage", 1)) {
      long serial = switchThriceFromOneCheckpoint(drill);

      Shell.interisland("salvage", drill.config(EARTH), "--accept-loss").ok();

      assertThat(resume(drill))
          .contains("*.crew5.earth.", "*.crew6.earth.", "*.crew7.earth.", "*.crew8.earth.");
      SAVED.forEach(name -> drill.await(EARTH, name, "ok"));
      assertThat(drill.lookUp(EARTH, "ns.earth.").path("serial").asLong()).isGreaterThan(serial);
    }
  }

  @Test
  void soDoesARestoreThatReplacesTheFolder() throws Exception {
    try (Drill drill = SelfSwitchIT.released(Release.FORMAT_5, "two-switches-restore", 1)) {
      Path backup = drill.file("earth.backup");
      drill.lab().command("backup", backup, "--island=earth").ok();
      long serial = switchThriceFromOneCheckpoint(drill);

      Shell.interisland("restore", backup, drill.config(EARTH), "--replace").ok();

      assertThat(resume(drill))
          .contains("*.crew5.earth.", "*.crew6.earth.", "*.crew7.earth.", "*.crew8.earth.");
      drill.await(EARTH, "ns.earth.", "ok");
      assertThat(drill.lookUp(EARTH, "ns.earth.").path("serial").asLong()).isGreaterThan(serial);
    }
  }

  /** Earth-1 keeps each earlier package for a while, so the island waits in that format. */
  @Test
  void emptyAndOldFoldersComeToRunTheirIslandsProgram() throws Exception {
    try (Drill drill = SelfSwitchIT.released(Release.FORMAT_5, "two-switches-members", 3)) {
      Path of5 = drill.file("of-5");
      Path of6 = drill.file("of-6");
      Path of7 = drill.file("of-7");
      drill.kill("earth-3");
      Folders.copy(drill.data("earth-3"), of5);
      install(drill, Release.FORMAT_6.launcher(), 6, NODES);

      comeBack(drill, null, "empty-in6.earth.", 6);
      comeBack(drill, of5, "of5-in6.earth.", 6);
      drill.kill("earth-3");
      Folders.copy(drill.data("earth-3"), of6);
      comeBack(drill, of6, "of6-in6.earth.", 6);

      install(drill, Release.FORMAT_7.launcher(), 7, NODES);
      comeBack(drill, null, "empty-in7.earth.", 7);
      comeBack(drill, of5, "of5-in7.earth.", 7);
      comeBack(drill, of6, "of6-in7.earth.", 7);
      drill.kill("earth-3");
      Folders.copy(drill.data("earth-3"), of7);

      install(drill, Shell.LAUNCHER, NEWEST_FORMAT, NODES);
      comeBack(drill, null, "empty-in8.earth.", NEWEST_FORMAT);
      comeBack(drill, of5, "of5-in8.earth.", NEWEST_FORMAT);
      comeBack(drill, of6, "of6-in8.earth.", NEWEST_FORMAT);
      comeBack(drill, of7, "of7-in8.earth.", NEWEST_FORMAT);
    }
  }

  /** Starts earth-3 from this package, on a copy of a folder or on none. */
  private static void comeBack(Drill drill, Path folder, String name, int format) throws Exception {
    drill.kill("earth-3");
    eventually(() -> drill.add(EARTH, name));
    Folders.delete(drill.data("earth-3"));
    if (folder != null) {
      Folders.copy(folder, drill.data("earth-3"));
    }
    drill.start("earth-3");
    drill.await("earth-3", name, "ok");
    assertThat(drill.format("earth-3")).as(name).isEqualTo(format);
  }

  /**
   * Leaves the gateway stopped, as a member would be that saved the whole log and wrote no
   * checkpoint after 0.5. Returns the last serial.
   */
  private static long switchThriceFromOneCheckpoint(Drill drill) throws Exception {
    Path lagging = drill.file("lagging");
    drill.kill("tharsis-1");
    change(drill, 5);
    drill.kill(EARTH);
    Folders.copy(drill.data(EARTH), lagging);

    install(drill, Release.FORMAT_6.launcher(), 6, List.of(EARTH));
    change(drill, 6);
    drill.kill(EARTH);
    appendNewEntries(drill.data(EARTH), lagging);

    install(drill, Release.FORMAT_7.launcher(), 7, List.of(EARTH));
    change(drill, 7);
    drill.kill(EARTH);
    appendNewEntries(drill.data(EARTH), lagging);

    install(drill, Shell.LAUNCHER, NEWEST_FORMAT, List.of(EARTH));
    long serial = change(drill, 8);
    drill.kill(EARTH);
    appendNewEntries(drill.data(EARTH), lagging);

    Folders.delete(drill.data(EARTH));
    Files.move(lagging, drill.data(EARTH));
    return serial;
  }

  private static void appendNewEntries(Path from, Path to) {
    try (RocksDisk source = new RocksDisk(from);
        RocksDisk target = new RocksDisk(to);
        LogStore ahead = new DataFolder(source).open().log();
        LogStore behind = new DataFolder(target).open().log()) {
      ahead.scanFrom(
          behind.lastAtOpening() + 1,
          entry -> {
            behind.append(entry);
            return true;
          });
      behind.sync();
    }
  }

  private static long change(Drill drill, int format) throws IOException {
    drill.lab().command("hide", "*.crew" + format + ".earth.", "--island=earth").ok();
    return drill.add(EARTH, "in" + format + ".earth.");
  }

  private static void install(Drill drill, Path launcher, int format, List<String> nodes)
      throws Exception {
    for (String node : nodes) {
      drill.kill(node);
      drill.lab().lab().start(node, launcher);
    }
    for (String node : nodes) {
      eventually(() -> assertThat(drill.format(node)).isEqualTo(format));
      drill.await(node, "ns.earth.", "ok");
    }
  }

  /** Returns the list that the operator sees first. */
  private static String resume(Drill drill) throws Exception {
    drill.start(EARTH);
    drill.awaitAlarm(EARTH, "awaits-resume");
    String list = drill.lab().command("resume", "--island=earth").ok();
    drill.lab().command("resume", "--all", "--island=earth").ok();
    assertThat(drill.alarms(EARTH)).doesNotContain("suffix-closed");
    assertThat(drill.format(EARTH)).isEqualTo(NEWEST_FORMAT);
    return list;
  }
}
