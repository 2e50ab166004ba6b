package interisland.node.recovery;

import static interisland.cluster.log.ReplicatedMachine.NEWEST_FORMAT;
import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.Folders;
import interisland.cluster.folder.Checkpoint;
import interisland.cluster.member.Poison;
import interisland.tools.lab.Release;
import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import interisland.zone.file.Base;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An island of 0.5.0 takes this package, while its neighbour stays as it is. */
class UpgradeFrom05IT {
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void nodeByNodeUnderLoadWithKills(int size) throws Exception {
    List<String> nodes = IntStream.rangeClosed(1, size).mapToObj(i -> "earth-" + i).toList();
    try (Drill drill = released("from-05-" + size, size)) {
      List<String> saved;
      List<String> tickets = new ArrayList<>();
      Path old = drill.file("old-folder");
      try (Load load = new Load(drill, nodes)) {
        saved = load.saved();
        for (String node : nodes.reversed()) {
          load.awaitProgress();
          assertThat(drill.format(nodes.getLast())).isEqualTo(Release.FORMAT_5.format());
          eventually(() -> tickets.add(ticket(drill, node)));
          drill.kill(node);
          if (node.equals("earth-3")) {
            Folders.copy(drill.data(node), old);
          }
          drill.start(node);
          drill.await(node, "absent.earth.", "nxdomain");
        }
        eventually(
            () ->
                assertThat(drill.lab().lab().log("earth-1"))
                    .content()
                    .contains("the program of format " + NEWEST_FORMAT + " takes over"));
        drill.kill("earth-1");
        drill.start("earth-1");
        awaitSwitch(drill, nodes);
        load.awaitProgress();
        if (size == 3) {
          drill.kill("earth-3");
          Folders.delete(drill.data("earth-3"));
          Folders.copy(old, drill.data("earth-3"));
          drill.start("earth-3");
          awaitSwitch(drill, nodes);
        }
      }
      for (String node : nodes) {
        drill.await(node, saved.getLast(), "ok");
        assertThat(drill.lab().lab().log(node)).content().doesNotContain("astray");
      }
      for (String name : saved) {
        assertThat(drill.outcome("earth-1", name)).as(name).isEqualTo("ok");
      }
      for (String id : tickets) {
        eventually(
            () ->
                assertThat(
                        drill
                            .client("earth-1")
                            .get("/v1/tickets/" + id)
                            .body()
                            .path("status")
                            .asString())
                    .isEqualTo("nxdomain"));
      }
      drill.await("tharsis-1", saved.getLast(), "ok");
      drill.add("tharsis-1", "back.tharsis.");
      drill.await("earth-1", "back.tharsis.", "ok");
      assertThat(drill.format("tharsis-1")).isEqualTo(Release.FORMAT_5.format());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSalvageHasEachProgramApplyItsOwnPartOfTheLog(boolean switched) throws Exception {
    try (Drill drill = released("salvage-05-" + switched, 1)) {
      List<String> saved = new ArrayList<>(List.of("before.earth."));
      drill.add("earth-1", saved.getLast());
      assertThat(drill.lab().command("upgrade", "--island", "earth").err())
          .contains("lacks this package");
      drill.kill("earth-1");
      if (switched) {
        drill.start("earth-1");
        awaitSwitch(drill, List.of("earth-1"));
        saved.add("after.earth.");
        drill.add("earth-1", saved.getLast());
        drill.kill("earth-1");
        Folders.list(drill.data("earth-1").resolve("checkpoints")).stream()
            .filter(each -> Checkpoint.read(each).format() == NEWEST_FORMAT)
            .forEach(Folders::delete);
      }
      Shell.interisland("salvage", drill.config("earth-1"), "--accept-loss").ok();
      drill.start("earth-1");
      eventually(() -> drill.lab().command("resume", "--all", "--island", "earth").ok());
      saved.forEach(name -> drill.await("earth-1", name, "ok"));
      assertThat(drill.format("earth-1")).isEqualTo(NEWEST_FORMAT);
    }
  }

  @Test
  void aSkipThatWouldCostLaterUpdatesIsRefusedAndASalvageKeepsThem() throws Exception {
    try (Drill drill = released("skip-05", 1)) {
      Path data = drill.data("earth-1");
      Path config = drill.config("earth-1");
      drill.kill("earth-1");
      Folders.copy(data, drill.file("before"));
      drill.lab().lab().start("earth-1", Release.FORMAT_5.launcher());
      drill.await("earth-1", "absent.earth.", "nxdomain");
      drill.add("earth-1", "afterwards.earth.");
      drill.kill("earth-1");
      Files.move(data, drill.file("after"));
      Files.move(drill.file("before"), data);
      long position = Poison.appendBeforeCopy(data, drill.file("after"), "afterwards");

      assertThat(Shell.interisland("skip", config, position).err())
          .contains("would also drop", "highest term");
      Shell.interisland("skip", config, position, "--force").ok();
      assertThat(Shell.interisland("skip", config, position + 1, "--force").err())
          .contains("has one for entry " + position);
      Shell.interisland("skip", config, position, "--force").ok();
      var preview = Shell.interisland("salvage", config);
      assertThat(preview.out()).containsPattern("of term [1-9]");
      assertThat(preview.err()).contains("highest term");
      Shell.interisland("salvage", config, "--accept-loss").ok();
      drill.start("earth-1");
      eventually(() -> drill.lab().command("resume", "--all", "--island", "earth").ok());
      drill.await("earth-1", "afterwards.earth.", "ok");
    }
  }

  @Test
  void aRestoreKeepsTheHidesOfAFolderThatHasNotSwitched() throws Exception {
    try (Drill drill = released("replace-05", 1)) {
      Path backup = drill.file("earth.backup");
      drill.lab().command("backup", backup, "--island=earth").ok();
      drill.kill("tharsis-1");
      drill.lab().command("hide", "*.crew.earth.", "--island=earth").ok();
      drill.kill("earth-1");

      Shell.interisland("restore", backup, drill.config("earth-1"), "--replace").ok();
      drill.start("earth-1");
      drill.awaitAlarm("earth-1", "awaits-resume");

      assertThat(drill.lab().command("resume", "--island=earth").ok())
          .contains("Hidden from other islands: *.crew.earth.");
    }
  }

  @Test
  void backupsAreSupersededAtAGatewayThatHasNotBeenUpgraded() throws Exception {
    try (Drill drill = released("supersede-05", 1)) {
      Path file = drill.file("backup.zip");
      assertThat(drill.lab().command("backup", file, "--supersede", "--island=earth").ok())
          .contains("All earlier backups are void");
    }
  }

  @Test
  void aNumberedExportIsLoadedAtAGatewayThatHasNotBeenUpgraded() throws Exception {
    try (Drill drill = released("export-05", 1)) {
      String export = drill.lab().command("zone", "export", "earth.", "--island=earth").ok();
      assertThat(export.lines().skip(1).findFirst().orElseThrow()).startsWith(Base.COPY_MARK);
      Path file = Files.writeString(drill.file("edited"), export + "new.earth. 60 A 10.0.0.1\n");
      drill.lab().command("zone", "load", file, "--island=earth").ok();
      assertThat(drill.outcome("earth-1", "new.earth.")).isEqualTo("ok");
    }
  }

  @Test
  void anIslandStillOn04IsNotSwitchedWhileItsPackagesDiffer() throws Exception {
    Release.LAST.require();
    Release.LAST_IN_FORMAT_5.require();
    String scenario = "[islands.earth]\nnodes=3\nsuffixes=['earth.']\nzones=['ZONES/earth.zone']\n";
    try (Drill drill = new Drill(RunningLab.upUnswitched("mixed-packages", scenario))) {
      drill.kill("earth-3");
      drill.lab().lab().start("earth-3", Release.FORMAT_5.launcher());
      drill.await("earth-3", "absent.earth.", "nxdomain");
      for (String node : List.of("earth-1", "earth-3")) {
        eventually(
            () ->
                assertThat(drill.lab().command("upgrade", "--island", node).err())
                    .contains("packages"));
        assertThat(drill.format(node)).isEqualTo(Release.LAST.format());
      }
    }
  }

  private static Drill released(String name, int size) throws IOException {
    Release.LAST_OF_5.require();
    Shell.interisland("last-0.5", "--version").ok();
    Drill drill =
        new Drill(RunningLab.upWith(Release.FORMAT_5.launcher(), name, Drill.pair(size, 1)));
    drill.await("earth-1", "absent.tharsis.", "nxdomain");
    return drill;
  }

  private static String ticket(Drill drill, String node) throws IOException {
    String question = "/v1/lookup?type=A&confirm=true&name=asked-at-" + node + ".tharsis.";
    String id = drill.client(node).get(question).body().path("ticket").asString("");
    assertThat(id).isNotEmpty();
    return id;
  }

  private static void awaitSwitch(Drill drill, List<String> nodes) {
    for (String node : nodes) {
      eventually(() -> assertThat(drill.format(node)).isEqualTo(NEWEST_FORMAT));
      drill.await(node, "absent.earth.", "nxdomain");
    }
    for (String node : nodes) {
      eventually(() -> assertThat(drill.alarms(node)).isEqualTo("[]"));
    }
  }
}
