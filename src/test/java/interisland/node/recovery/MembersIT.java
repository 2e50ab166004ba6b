package interisland.node.recovery;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.store.Folders;
import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Members change while clients update and look up. */
class MembersIT {
  @Test
  void removeAddAndReplaceUnderLoadLoseNothing() throws Exception {
    try (Drill drill = Drill.alone("members", 5)) {
      Load load = new Load(drill, List.of("earth-1", "earth-2", "earth-3", "earth-4", "earth-5"));
      List<String> members =
          new ArrayList<>(List.of("earth-1", "earth-2", "earth-3", "earth-4", "earth-5"));
      try (load) {
        load.awaitProgress();
        String leader = drill.status("earth-1").path("cluster").path("leader").asString();
        members.remove(leader);
        assertThat(member(drill, "remove", leader).ok()).contains(String.join(", ", members));
        String dead = members.removeFirst();
        drill.kill(leader, dead);
        assertThat(member(drill, "remove", dead).ok()).contains(String.join(", ", members));
        load.awaitProgress();

        Folders.delete(drill.data(leader));
        Folders.delete(drill.data(dead));
        Shell.Result absent = member(drill, "add", leader, drill.peerAddress(leader));
        assertThat(absent.status()).isEqualTo(1);
        assertThat(absent.err()).contains("is not running at");

        drill.start(leader, dead);
        drill.awaitAlarm(leader, "not-a-member");
        String old = members.removeFirst();
        member(drill, "replace", old, leader, drill.peerAddress(leader)).ok();
        drill.kill(old);
        load.awaitProgress();
        member(drill, "add", dead, drill.peerAddress(dead)).ok();
        load.awaitProgress();

        // Only the two newcomers and one founder are left.
        String last = members.removeFirst();
        member(drill, "remove", last).ok();
        drill.kill(last, members.getFirst());
        load.awaitProgress();
        assertThat(member(drill, "remove", dead).err()).contains("no running majority");
        assertThat(member(drill, "list").ok())
            .contains(leader, dead, "leader", "unreachable")
            .doesNotContain(old, last);
        members = List.of(leader, dead);
      }
      for (String node : members) {
        drill.await(node, load.saved().getLast(), "ok");
        for (String name : load.saved()) {
          assertThat(drill.outcome(node, name)).as(name).isEqualTo("ok");
        }
      }
    }
  }

  @Test
  void aSpareTakesOverAnIslandAndItsLinks() throws Exception {
    String scenario =
        """
        [islands.earth]
        nodes = 1
        suffixes = ["earth."]
        zones = ["ZONES/earth.zone"]
        [islands.tharsis]
        nodes = 1
        spares = 1
        replicate = ["earth."]
        """
            + RunningLab.contact("earth", "tharsis", 0, 86400, 0.01);
    try (Drill drill = new Drill(RunningLab.up("spare", scenario))) {
      drill.start("tharsis-2");
      String address = drill.peerAddress("tharsis-2");
      member(drill, "replace", "tharsis-1", "tharsis-2", address, "--island=tharsis").ok();
      drill.kill("tharsis-1");
      drill.add("earth-1", "new.earth.");
      drill.await("tharsis-2", "new.earth.", "ok");
    }
  }

  @Test
  void aMovedFolderWaitsUntilItIsVouchedFor() throws Exception {
    try (Drill drill = Drill.alone("vouch", 1)) {
      drill.add("earth-1", "kept.earth.");
      assertThat(Shell.interisland("vouch", drill.config("earth-1")).err()).contains("in use");
      assertThat(member(drill, "remove", "earth-1").status()).isEqualTo(1);
      assertThat(member(drill, "add", "earth-2", "nowhere").err()).contains("nowhere");
      for (String path : List.of(RecoveryRoutes.MEMBERS, RecoveryRoutes.BACKUP)) {
        assertThatThrownBy(() -> drill.client("earth-1").withToken("wrong").get(path))
            .hasMessageContaining("token");
      }
      drill.kill("earth-1");
      Folders.move(drill.data("earth-1"), drill.file("old-disk"));
      Folders.copy(drill.file("old-disk"), drill.data("earth-1"));
      drill.start("earth-1");
      drill.awaitAlarm("earth-1", "untrusted-folder");
      drill.kill("earth-1");
      Shell.interisland("vouch", drill.config("earth-1")).ok();
      drill.start("earth-1");
      drill.await("earth-1", "kept.earth.", "ok");
      eventually(() -> assertThat(drill.alarms("earth-1")).isEqualTo("[]"));
    }
  }

  private static Shell.Result member(Drill drill, Object... words) {
    return drill.lab().command("member", List.of(words));
  }
}
