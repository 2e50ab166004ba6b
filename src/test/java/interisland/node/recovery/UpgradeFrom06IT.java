package interisland.node.recovery;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.lab.Release;
import interisland.tools.lab.Shell;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An island of 0.6.0 takes this package, while its neighbour stays as it is. */
class UpgradeFrom06IT extends SelfSwitchIT {
  UpgradeFrom06IT() {
    super(Release.FORMAT_6);
  }

  @Override
  void reachNeighbour(Drill drill) throws Exception {
    assertThat(drill.format("tharsis-1")).isEqualTo(Release.FORMAT_6.format());
    drill.add("earth-1", "heard.earth.");
    drill.await("tharsis-1", "heard.earth.", "ok");
  }

  @Test
  void aGatewayThatWaitsListsItsDiscardsForBothPackagesAndCanGoBack() throws Exception {
    try (Drill drill = released("going-back", 2)) {
      drill.kill("earth-1");
      drill.lab().restart("earth-1");
      assertThat(drill.status("earth-1").path("version").asString()).isEqualTo("0.6.1");
      for (Path program : List.of(Shell.LAUNCHER, Release.FORMAT_6.launcher())) {
        Shell.run(program, "discarded", "list", "--dir", drill.file(""), "--island=earth-1").ok();
      }
      eventually(() -> drill.add("earth-1", "meanwhile.earth."));

      drill.kill("earth-1");
      drill.lab().lab().start("earth-1", Release.FORMAT_6.launcher());

      drill.await("earth-1", "meanwhile.earth.", "ok");
      assertThat(drill.status("earth-1").path("version").asString()).isEqualTo("0.6.0");
    }
  }
}
