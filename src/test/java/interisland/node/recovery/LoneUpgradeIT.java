package interisland.node.recovery;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.lab.Release;
import interisland.tools.lab.Shell;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An island takes this package, while its neighbour stays as it is and is still heard. */
abstract class LoneUpgradeIT extends SelfSwitchIT {
  LoneUpgradeIT(Release release) {
    super(release);
  }

  @Override
  void reachNeighbour(Drill drill) throws Exception {
    assertThat(drill.format("tharsis-1")).isEqualTo(release.format());
    drill.add("earth-1", "heard.earth.");
    drill.await("tharsis-1", "heard.earth.", "ok");
  }

  @Test
  void aGatewayThatWaitsListsItsDiscardsForBothPackagesAndCanGoBack() throws Exception {
    try (Drill drill = released("going-back", 2)) {
      drill.kill("earth-1");
      drill.lab().restart("earth-1");
      assertThat(drill.status("earth-1").path("version").asString())
          .isEqualTo("0." + release.format() + ".1");
      for (Path program : List.of(Shell.LAUNCHER, release.launcher())) {
        Shell.run(program, "discarded", "list", "--dir", drill.file(""), "--island=earth-1").ok();
      }
      eventually(() -> drill.add("earth-1", "meanwhile.earth."));

      drill.kill("earth-1");
      drill.lab().lab().start("earth-1", release.launcher());

      drill.await("earth-1", "meanwhile.earth.", "ok");
      assertThat(drill.status("earth-1").path("version").asString())
          .isEqualTo("0." + release.format() + ".0");
    }
  }
}
