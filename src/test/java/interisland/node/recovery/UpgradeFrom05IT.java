package interisland.node.recovery;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.Folders;
import interisland.cluster.member.Poison;
import interisland.tools.lab.Release;
import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An island of 0.5.0 takes this package, and is cut off from its neighbour until that has too. */
class UpgradeFrom05IT extends SelfSwitchIT {
  UpgradeFrom05IT() {
    super(Release.FORMAT_5);
  }

  @Override
  void reachNeighbour(Drill drill) throws Exception {
    drill.add("earth-1", "unheard.earth.");
    drill.awaitAlarm("earth-1", "link-version");
    assertThat(drill.outcome("tharsis-1", "unheard.earth.")).isEqualTo("nxdomain");
    assertThat(drill.format("tharsis-1")).isEqualTo(Release.FORMAT_5.format());
    drill.kill("tharsis-1");
    drill.start("tharsis-1");
    awaitSwitch(drill, List.of("tharsis-1"));
  }

  @Test
  void aSkipThatWouldCostLaterUpdatesIsRefusedAndASalvageKeepsThem() throws Exception {
    try (Drill drill = released("skip", 1)) {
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
}
