package interisland.node.recovery;

import static interisland.cluster.log.ReplicatedMachine.NEWEST_FORMAT;
import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.Folders;
import interisland.cluster.folder.Checkpoint;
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

/** An island of a release that switches with no order takes this package, before its neighbour. */
abstract class SelfSwitchIT {
  final Release release;

  SelfSwitchIT(Release release) {
    this.release = release;
  }

  /** Earth has switched and Tharsis has not. Returns once the two are meant to hear each other. */
  abstract void reachNeighbour(Drill drill) throws Exception;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void nodeByNodeUnderLoadWithKills(int size) throws Exception {
    List<String> nodes = IntStream.rangeClosed(1, size).mapToObj(i -> "earth-" + i).toList();
    try (Drill drill = released("load-" + size, size)) {
      List<String> saved;
      List<String> tickets = new ArrayList<>();
      Path old = drill.file("old-folder");
      try (Load load = new Load(drill, nodes)) {
        saved = load.saved();
        for (String node : nodes.reversed()) {
          load.awaitProgress();
          assertThat(drill.format(nodes.getLast())).isEqualTo(release.format());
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
      reachNeighbour(drill);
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
      eventually(
          () -> assertThat(history(drill, "tharsis-1")).isEqualTo(history(drill, "earth-1")));
      for (String node : nodes) {
        eventually(() -> assertThat(drill.alarms(node)).isEqualTo("[]"));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSalvageHasEachProgramApplyItsOwnPartOfTheLog(boolean switched) throws Exception {
    try (Drill drill = released("salvage-" + switched, 1)) {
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
  void aRestoreKeepsTheHidesOfAFolderThatHasNotSwitched() throws Exception {
    try (Drill drill = released("replace", 1)) {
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
    try (Drill drill = released("supersede", 1)) {
      Path file = drill.file("backup.zip");
      assertThat(drill.lab().command("backup", file, "--supersede", "--island=earth").ok())
          .contains("All earlier backups are void");
    }
  }

  @Test
  void aNumberedExportIsLoadedAtAGatewayThatHasNotBeenUpgraded() throws Exception {
    try (Drill drill = released("export", 1)) {
      String export = drill.lab().command("zone", "export", "earth.", "--island=earth").ok();
      assertThat(export.lines().skip(1).findFirst().orElseThrow()).startsWith(Base.COPY_MARK);
      Path file = Files.writeString(drill.file("edited"), export + "new.earth. 60 A 10.0.0.1\n");
      drill.lab().command("zone", "load", file, "--island=earth").ok();
      assertThat(drill.outcome("earth-1", "new.earth.")).isEqualTo("ok");
    }
  }

  @Test
  void theCommandsOfBothPackagesWorkAtAnIslandThatWaits() throws Exception {
    try (Drill drill = released("waiting", 2)) {
      drill.kill("earth-1");
      drill.lab().restart("earth-1");
      assertThat(drill.format("earth-1")).isEqualTo(release.format());
      for (Path program : List.of(Shell.LAUNCHER, release.launcher())) {
        for (List<String> command : List.of(List.of("orders"), List.of("hide", "crew.earth."))) {
          Shell.run(program, command, "--dir", drill.file(""), "--island=earth-1").ok();
        }
      }
    }
  }

  Drill released(String name, int size) throws IOException {
    return released(release, name, size);
  }

  static Drill released(Release release, String name, int size) throws IOException {
    Release.LAST_OF_7.require();
    Shell.interisland("last-0.5", "--version").ok();
    Shell.interisland("last-0.6", "--version").ok();
    Shell.interisland("last-0.7", "--version").ok();
    String lab = name + "-from-format-" + release.format();
    Drill drill = new Drill(RunningLab.upWith(release.launcher(), lab, Drill.pair(size, 1)));
    drill.await("earth-1", "absent.tharsis.", "nxdomain");
    return drill;
  }

  /** How many of the transactions of Earth's zone a gateway keeps, and the last one's serial. */
  private static List<Long> history(Drill drill, String node) throws IOException {
    var history = drill.client(node).get("/v1/admin/history?zone=earth.").body();
    return List.of(history.path("kept").asLong(), history.path("serial").asLong());
  }

  private static String ticket(Drill drill, String node) throws IOException {
    String question = "/v1/lookup?type=A&confirm=true&name=asked-at-" + node + ".tharsis.";
    String id = drill.client(node).get(question).body().path("ticket").asString("");
    assertThat(id).isNotEmpty();
    return id;
  }

  static void awaitSwitch(Drill drill, List<String> nodes) {
    for (String node : nodes) {
      eventually(() -> assertThat(drill.format(node)).isEqualTo(NEWEST_FORMAT));
      drill.await(node, "absent.earth.", "nxdomain");
    }
  }
}
