package interisland.node.recovery;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** An island of a build that reads only format 1 becomes one of this build, under load. */
@EnabledIfSystemProperty(named = "earlier", matches = ".+")
class UpgradeIT {
  private static final List<String> NODES = List.of("earth-1", "earth-2", "earth-3");

  private final Path earlier = Path.of(System.getProperty("earlier", ""));

  @Test
  void nodeByNodeAndBackUntilTheLast() throws Exception {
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
        assertThat(format(drill, "earth-2")).isEqualTo(1);
        swap(drill, load, "earth-1", Shell.LAUNCHER);
        for (String node : NODES) {
          eventually(() -> assertThat(format(drill, node)).isEqualTo(2));
          assertThat(drill.alarms(node)).isEqualTo("[]");
        }
        load.awaitProgress();

        drill.kill("earth-2");
        Shell.Result refused = Shell.run(earlier, "node", drill.config("earth-2"));
        assertThat(refused.status()).isNotZero();
        assertThat(refused.out() + refused.err()).contains("the data is in format 2");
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
    load.awaitProgress();
  }

  private static int format(Drill drill, String node) throws IOException {
    return drill.status(node).path("cluster").path("format").asInt();
  }
}
