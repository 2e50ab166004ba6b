package interisland.node.recovery;

import static interisland.cluster.log.ReplicatedMachine.NEWEST_FORMAT;
import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Islands of each earlier release become islands of this build. */
class UpgradeIT {
  private static final List<String> NODES = List.of("earth-1", "earth-2", "earth-3");

  @ParameterizedTest
  @EnumSource(Release.class)
  void nodeByNodeAndBackUntilTheLast(Release release) throws Exception {
    Path earlier = release.launcher();
    String scenario = "[islands.earth]\nnodes=3\nsuffixes=['earth.']\nzones=['ZONES/earth.zone']\n";
    try (Drill drill = new Drill(RunningLab.upWith(earlier, "upgrade", scenario))) {
      List<String> saved;
      try (Load load = new Load(drill, NODES)) {
        saved = load.saved();
        load.awaitProgress();
        swap(drill, load, "earth-1", Shell.LAUNCHER);
        swap(drill, load, "earth-2", Shell.LAUNCHER);
        swap(drill, load, "earth-3", earlier);
        swap(drill, load, "earth-1", earlier);
        swap(drill, load, "earth-3", Shell.LAUNCHER);
        assertThat(format(drill, "earth-2")).isEqualTo(release.format);
        swap(drill, load, "earth-1", Shell.LAUNCHER);
        for (String node : NODES) {
          eventually(() -> assertThat(format(drill, node)).isEqualTo(NEWEST_FORMAT));
          assertThat(drill.alarms(node)).isEqualTo("[]");
        }
        load.awaitProgress();

        drill.kill("earth-2");
        drill.lab().lab().start("earth-2", earlier);
        eventually(
            () ->
                assertThat(drill.lab().lab().log("earth-2"))
                    .content()
                    .contains("the data is in format " + NEWEST_FORMAT));
        assertThatThrownBy(() -> drill.lookUp("earth-2", "earth.")).isInstanceOf(IOException.class);
        drill.kill("earth-2");
        drill.lab().restart("earth-2");
        load.awaitProgress();
      }
      for (String name : saved) {
        assertThat(drill.outcome("earth-2", name)).as(name).isEqualTo("ok");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "FORMAT_2, earth-1",
    "FORMAT_2, tharsis-1",
    "FORMAT_3, earth-1",
    "FORMAT_3, tharsis-1"
  })
  void whatWaitsForTheLinkArrivesWhicheverIslandIsUpgradedFirst(Release release, String first)
      throws Exception {
    Path earlier = release.launcher();
    try (Drill drill = new Drill(RunningLab.upWith(earlier, "upgrade-pair", Drill.pair(1, 1)))) {
      drill.await("tharsis-1", "films.library.earth.", "ok");
      int round = 0;
      for (String node : List.of(first, first.equals("earth-1") ? "tharsis-1" : "earth-1")) {
        String label = "round" + ++round;
        drill.lab().command("lab", "link", "down", "earth", "tharsis").ok();
        drill.add("earth-1", label + ".earth.");
        drill.add("earth-1", label + ".library.earth.");
        drill.add("tharsis-1", label + ".tharsis.");
        String ticket =
            drill.lookUp("tharsis-1", label + ".library.earth.").path("ticket").asString();
        drill.kill(node);
        drill.lab().restart(node);
        eventually(() -> assertThat(format(drill, node)).isEqualTo(NEWEST_FORMAT));
        drill.lab().command("lab", "link", "up", "earth", "tharsis").ok();

        drill.await("tharsis-1", label + ".earth.", "ok");
        drill.await("earth-1", label + ".tharsis.", "ok");
        eventually(
            () ->
                assertThat(drill.client("tharsis-1").get("/v1/tickets/" + ticket).body().toString())
                    .contains("10.9.9.9"));
        long serial = drill.add("earth-1", label + "-later.library.earth.");
        eventually(
            () ->
                assertThat(
                        drill.lookUp("tharsis-1", "films.library.earth.").path("serial").asLong())
                    .isEqualTo(serial));
        for (String each : List.of("earth-1", "tharsis-1")) {
          eventually(() -> assertThat(drill.alarms(each)).isEqualTo("[]"));
        }
      }
    }
  }

  private static void swap(Drill drill, Load load, String node, Path launcher) throws Exception {
    drill.kill(node);
    load.awaitProgress();
    drill.lab().lab().start(node, launcher);
    drill.await(node, "load0.absent.earth.", "nxdomain");
    // A gateway learns of its peers' alarms a moment after they have ended.
    for (String each : NODES) {
      eventually(() -> assertThat(drill.alarms(each)).doesNotContain("gateway-down"));
    }
    load.awaitProgress();
  }

  private static int format(Drill drill, String node) throws IOException {
    return drill.status(node).path("cluster").path("format").asInt();
  }
}
