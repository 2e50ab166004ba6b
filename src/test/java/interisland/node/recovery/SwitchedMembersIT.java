package interisland.node.recovery;

import static interisland.cluster.log.ReplicatedMachine.NEWEST_FORMAT;
import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.Folders;
import interisland.tools.lab.Release;
import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Whatever its folder holds, a member comes to run the program that its island runs. */
class SwitchedMembersIT {
  private static final List<String> NODES = List.of("earth-1", "earth-2", "earth-3");

  @Test
  void anEmptyMemberAndOneThatMissedTheSwitchFollowTheirPeers() throws Exception {
    Release.LAST.require();
    String scenario = "[islands.earth]\nnodes=3\nsuffixes=['earth.']\nzones=['ZONES/earth.zone']\n";
    try (Drill drill = new Drill(RunningLab.upUnswitched("switched-members", scenario))) {
      drill.add("earth-1", "before.earth.");
      comeBack(drill, "earth-3", null, "before.earth.", Release.LAST.format());

      // This version's commands work on the old island, and on its folders.
      Path backup = drill.file("backup");
      drill.lab().command("backup", backup).ok();
      assertThat(BackupFile.check(backup).isFromBeforeSwitch()).isTrue();
      assertThat(drill.lab().command("status", "--version").ok()).contains("0.8");
      drill.kill("earth-2");
      assertThat(Shell.interisland("form", drill.config("earth-2")).ok())
          .contains("Nothing was changed");
      Shell.interisland("vouch", drill.config("earth-2")).ok();
      assertThat(Shell.interisland("salvage", drill.config("earth-2")).out()).contains("earth.");
      Path old = drill.file("old");
      Folders.copy(drill.data("earth-2"), old);
      drill.lab().restart("earth-2");

      Object pids = drill.lab().lab().pids();
      eventually(() -> drill.lab().command("upgrade").ok());
      for (String node : NODES) {
        eventually(() -> assertThat(drill.format(node)).isEqualTo(NEWEST_FORMAT));
      }
      assertThat(drill.lab().lab().pids()).isEqualTo(pids);
      drill.lab().command("upgrade").ok();
      drill.add("earth-1", "after.earth.");

      comeBack(drill, "earth-2", old, "after.earth.", NEWEST_FORMAT);
      comeBack(drill, "earth-3", null, "after.earth.", NEWEST_FORMAT);
      drill.kill("earth-1");
      eventually(() -> drill.add("earth-2", "last.earth."));
      assertThat(drill.outcome("earth-3", "last.earth.")).isEqualTo("ok");
    }
  }

  /** Starts a member on a copy of a folder, or on none. */
  private static void comeBack(Drill drill, String node, Path folder, String name, int format)
      throws Exception {
    drill.kill(node);
    Folders.delete(drill.data(node));
    if (folder != null) {
      Folders.copy(folder, drill.data(node));
    }
    drill.lab().restart(node);
    assertThat(drill.outcome(node, name)).isEqualTo("ok");
    assertThat(drill.format(node)).isEqualTo(format);
  }
}
