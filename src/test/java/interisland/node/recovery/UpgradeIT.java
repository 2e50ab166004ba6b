package interisland.node.recovery;

import static interisland.cluster.log.ReplicatedMachine.NEWEST_FORMAT;
import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.tools.lab.Release;
import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An island of an earlier release takes this package node by node, and is then switched. */
abstract class UpgradeIT {
  private static final List<String> NODES = List.of("earth-1", "earth-2", "earth-3");

  private final Release release;

  /** Each release has a class of its own, so that they can run side by side. */
  UpgradeIT(Release release) {
    this.release = release;
  }

  @Test
  void nodeByNodeAndBackUntilTheSwitch() throws Exception {
    Release.LAST.require();
    Path earlier = release.launcher();
    String scenario = "[islands.earth]\nnodes=3\nsuffixes=['earth.']\nzones=['ZONES/earth.zone']\n";
    try (Drill drill = new Drill(RunningLab.upWith(earlier, "upgrade-" + release, scenario))) {
      List<String> saved;
      try (Load load = new Load(drill, NODES)) {
        saved = load.saved();
        load.awaitProgress();
        swap(drill, load, "earth-1", Shell.LAUNCHER);
        swap(drill, load, "earth-2", Shell.LAUNCHER);
        swap(drill, load, "earth-3", earlier);
        swap(drill, load, "earth-1", earlier);
        swap(drill, load, "earth-3", Shell.LAUNCHER);
        assertThat(drill.lab().command("upgrade", "--island", "earth-2").status()).isOne();
        assertThat(drill.format("earth-2")).isEqualTo(release.format());
        swap(drill, load, "earth-1", Shell.LAUNCHER);
        for (String node : NODES) {
          eventually(() -> assertThat(drill.format(node)).isEqualTo(Release.LAST.format()));
        }
        load.awaitProgress();

        drill.lab().command("upgrade").ok();
        for (String node : NODES) {
          eventually(() -> assertThat(drill.format(node)).isEqualTo(NEWEST_FORMAT));
          eventually(() -> assertThat(drill.alarms(node)).isEqualTo("[]"));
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
}
