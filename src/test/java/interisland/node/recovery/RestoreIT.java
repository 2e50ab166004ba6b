package interisland.node.recovery;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.store.Folders;
import interisland.dns.Serials;
import interisland.tools.client.ApiException;
import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** New epochs: from a backup, from a lone survivor, and from nothing. */
class RestoreIT {
  private static final String[] EARTH = {"earth-1", "earth-2", "earth-3"};

  @Test
  void anOriginIsRestoredAndItsReplicaAdoptsIt() throws Exception {
    try (Drill drill = Drill.up("restore-origin", 3, 1)) {
      drill.add("earth-1", "before.earth.");
      drill.await("tharsis-1", "films.library.earth.", "ok");
      Path backup = drill.file("earth.backup");
      drill.lab().command("backup", backup, "--island=earth").ok();
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(backup)))
          .isEqualTo("rw-------");
      long lost = drill.add("earth-2", "lost.earth.");
      drill.await("tharsis-1", "lost.earth.", "ok");

      assertThat(Shell.interisland("restore", backup, drill.config("earth-1")).err())
          .contains("in use");
      drill.kill(EARTH);
      assertThat(Shell.interisland("restore", backup, drill.config("earth-1")).err())
          .contains("--replace");
      Folders.delete(drill.data("earth-2"));
      Folders.delete(drill.data("earth-3"));
      String choice = "--serial=library.earth.=4000000000";
      JsonNode first =
          Shell.interisland(
                  "restore", backup, drill.config("earth-1"), "--replace", choice, "--json")
              .json();
      Shell.interisland(
              "restore",
              backup,
              drill.config("earth-2"),
              choice,
              "--epoch",
              first.path("epoch").asLong())
          .ok();
      Shell.interisland("vouch", drill.config("earth-2")).ok();
      drill.lab().restart(EARTH);
      drill.lab().resume("earth");

      for (String node : EARTH) {
        assertThat(drill.outcome(node, "before.earth.")).isEqualTo("ok");
        assertThat(drill.outcome(node, "lost.earth.")).isEqualTo("nxdomain");
        assertThat(drill.lookUp(node, "films.library.earth.").path("serial").asLong())
            .isEqualTo(4000000000L);
      }
      long fresh = drill.add("earth-3", "after.earth.");
      assertThat(Serials.isNewer((int) fresh, (int) lost + 1_000_000)).isTrue();

      drill.awaitAlarm("tharsis-1", "new-epoch");
      assertThat(
              drill
                  .lab()
                  .command("lookup", "new.library.earth.", "--explain", "--island=tharsis")
                  .ok())
          .contains("Run `interisland adopt earth`");
      eventually(
          () ->
              assertThat(
                      drill.lab().command("adopt", "earth", "--dry-run", "--island=tharsis").ok())
                  .contains("1 transaction(s) after serial " + (lost - 1)));
      assertThat(drill.lab().command("adopt", "earth", "--island=tharsis").err())
          .contains("nothing was adopted", "--accept-loss");
      assertThat(drill.lookUp("tharsis-1", "lost.earth.").path("serial").asLong()).isEqualTo(lost);
      assertThat(drill.outcome("tharsis-1", "lost.earth.")).isEqualTo("ok");
      assertThat(drill.outcome("tharsis-1", "films.library.earth.")).isEqualTo("ok");
      adopt(drill, "tharsis", "earth");
      drill.await("tharsis-1", "after.earth.", "ok");
      assertThat(drill.outcome("tharsis-1", "lost.earth.")).isEqualTo("nxdomain");
      // By RFC 1982 the operator's 4000000000 comes before 1.
      drill.awaitAlarm("tharsis-1", "older-serial");
      assertThat(drill.outcome("tharsis-1", "films.library.earth.")).isEqualTo("pending");
      drill.lab().command("rewind", "library.earth.", "--island=tharsis").ok();
      eventually(
          () ->
              assertThat(drill.lookUp("tharsis-1", "films.library.earth.").path("serial").asLong(0))
                  .isEqualTo(4000000000L));
      drill.add("earth-1", "later.earth.");
      drill.await("tharsis-1", "later.earth.", "ok");
      eventually(() -> assertThat(drill.alarms("tharsis-1")).isEqualTo("[]"));
      loadDiscardedZoneAtEarth(drill);
      drill.await("tharsis-1", "lost.earth.", "ok");
    }
  }

  private static void loadDiscardedZoneAtEarth(Drill drill) throws Exception {
    RunningLab lab = drill.lab();
    String id =
        lab.command("discarded", "list", "--island=tharsis")
            .ok()
            .lines()
            .filter(line -> line.contains(" earth. "))
            .findFirst()
            .orElseThrow()
            .split(" ", 2)[0];
    Path file =
        Files.writeString(
            drill.file("discarded.zone"),
            lab.command("discarded", "export", id, "--island=tharsis").ok());
    lab.command("zone", "load", file.toString(), "--force", "--island=earth").ok();
    lab.command("discarded", "remove", id, "--island=tharsis").ok();
    assertThat(lab.command("discarded", "export", id, "--island=tharsis").err())
        .contains("no discarded replica");
  }

  @Test
  void aRestoredIslandWithholdsItsReplicasUntilTheyAreCurrent() throws Exception {
    try (Drill drill = Drill.up("restore-replica", 1, 1)) {
      drill.await("tharsis-1", "films.library.earth.", "ok");
      drill.lab().lab().setLinkDown("earth", "tharsis", true);
      String kept = ticket(drill, "a.library.earth.");
      Path backup = drill.file("tharsis.backup");
      drill.lab().command("backup", backup, "--island=tharsis").ok();
      String lost = ticket(drill, "b.library.earth.");
      drill.lab().lab().setLinkDown("earth", "tharsis", false);
      long shown = drill.add("earth-1", "shown.earth.");
      drill.await("tharsis-1", "shown.earth.", "ok");

      drill.lab().lab().setLinkDown("earth", "tharsis", true);
      drill.kill("tharsis-1");
      Shell.interisland("restore", backup, drill.config("tharsis-1"), "--replace").ok();
      drill.lab().restart("tharsis-1");
      drill.lab().resume("tharsis");
      assertThat(drill.outcome("tharsis-1", "clinic.tharsis.")).isEqualTo("ok");
      assertThat(ticket(drill, "b.library.earth.")).isNotEqualTo(lost);
      assertThatThrownBy(() -> drill.client("tharsis-1").get("/v1/tickets/" + lost))
          .isInstanceOf(ApiException.class);
      List<String> tickets =
          List.of(kept, ticket(drill, "shown.earth."), ticket(drill, "films.library.earth."));

      drill.lab().lab().setLinkDown("earth", "tharsis", false);
      for (String ticket : tickets) {
        eventually(
            () ->
                assertThat(drill.client("tharsis-1").get("/v1/tickets/" + ticket).status())
                    .isEqualTo(200));
      }
      assertThat(drill.lookUp("tharsis-1", "shown.earth.").path("serial").asLong())
          .isEqualTo(shown);
      drill.add("earth-1", "later.earth.");
      drill.await("tharsis-1", "later.earth.", "ok");
    }
  }

  @Test
  void aBackupFromBeforeAKeyRotationIsTakenBackAsTheManualSays() throws Exception {
    try (Drill drill = Drill.up("restore-old-key", 1, 1)) {
      RunningLab lab = drill.lab();
      Path backup = drill.file("tharsis.backup");
      lab.command("backup", backup, "--island=tharsis").ok();
      for (String island : List.of("--island=tharsis", "--island=earth")) {
        lab.command("keys", "rotate", island).ok();
        eventually(() -> lab.command("keys", "retire", island).ok());
      }
      for (String island : List.of("--island=tharsis", "--island=earth")) {
        eventually(
            () ->
                assertThat(lab.command("party", "list", "--json", island).json())
                    .allMatch(party -> party.path("keys").size() == 1));
      }

      drill.kill("tharsis-1");
      Shell.interisland("restore", backup, drill.config("tharsis-1"), "--replace").ok();
      lab.restart("tharsis-1");
      lab.resume("tharsis");
      drill.add("tharsis-1", "restored.tharsis.");
      drill.add("earth-1", "meanwhile.earth.");
      drill.awaitAlarm("earth-1", "bad-bundles");

      Path entry =
          Files.writeString(
              drill.file("party.toml"),
              lab.command("party", "export", "tharsis", "--island=tharsis").ok());
      lab.command("party", "add", entry, "--replace-keys", "--island=earth").ok();
      Path all =
          Files.writeString(
              drill.file("export.toml"), lab.command("party", "export", "--island=earth").ok());
      lab.command("party", "add", all, "--replace-keys", "--local", "--island=tharsis").ok();
      drill.awaitAlarm("earth-1", "new-epoch");
      adopt(drill, "earth", "tharsis");
      drill.await("earth-1", "restored.tharsis.", "ok");
      drill.await("tharsis-1", "meanwhile.earth.", "ok");
    }
  }

  @Test
  void aLoneSurvivorCarriesOnOnlyWhenTold() throws Exception {
    try (Drill drill = Drill.up("salvage", 3, 1)) {
      long kept = drill.add("earth-3", "kept.earth.");
      drill.kill("earth-3");
      long lost = drill.add("earth-1", "lost.earth.");
      drill.await("tharsis-1", "lost.earth.", "ok");
      drill.kill("earth-1", "earth-2");

      Shell.Result asked = Shell.interisland("salvage", drill.config("earth-3"));
      assertThat(asked.status()).isEqualTo(1);
      assertThat(asked.out()).contains("may be lost").containsPattern("\nearth\\. +" + kept);
      Shell.interisland("salvage", drill.config("earth-3"), "--accept-loss").ok();
      drill.lab().restart("earth-3");
      assertThat(drill.outcome("earth-3", "kept.earth.")).isEqualTo("pending");
      drill.lab().command("resume", "earth.", "--island=earth-3").ok();
      assertThat(drill.outcome("earth-3", "kept.earth.")).isEqualTo("ok");
      assertThat(Serials.isNewer((int) drill.add("earth-3", "after.earth."), (int) lost)).isTrue();

      for (String node : List.of("earth-1", "earth-2")) {
        Folders.delete(drill.data(node));
        drill.start(node);
        drill.awaitAlarm(node, "not-a-member");
        drill.lab().command("member", "add", node, drill.peerAddress(node), "--island=earth").ok();
        drill.await(node, "after.earth.", "ok");
      }
      drill.kill("earth-3");
      drill.awaitAlarm("tharsis-1", "new-epoch");
      adopt(drill, "tharsis", "earth");
      drill.await("tharsis-1", "after.earth.", "ok");
      drill.await("earth-1", "clinic.tharsis.", "ok");
    }
  }

  @Test
  void anIslandRebuiltFromNothingSubscribesAgain() throws Exception {
    try (Drill drill = Drill.up("rebuilt", 1, 1)) {
      drill.add("earth-1", "first.earth.");
      drill.await("tharsis-1", "first.earth.", "ok");
      drill.await("tharsis-1", "films.library.earth.", "ok");
      drill.kill("tharsis-1");
      Folders.delete(drill.data("tharsis-1"));
      drill.add("earth-1", "second.earth.");
      Shell.interisland("form", drill.config("tharsis-1"), "--rebuilt").ok();
      drill.lab().restart("tharsis-1");
      drill.await("tharsis-1", "second.earth.", "pending");
      assertThat(drill.outcome("tharsis-1", "clinic.tharsis.")).isEqualTo("pending");
      drill.lab().resume("tharsis");
      drill.await("tharsis-1", "second.earth.", "ok");
      drill.await("tharsis-1", "films.library.earth.", "ok");
      // Only a whole replica knows that a name is absent without asking.
      Iterator<Integer> unasked = IntStream.range(0, 10_000).iterator();
      eventually(
          () ->
              assertThat(drill.outcome("tharsis-1", "n" + unasked.next() + ".earth."))
                  .isEqualTo("nxdomain"));

      drill.add("tharsis-1", "reborn.tharsis.");
      drill.awaitAlarm("earth-1", "new-epoch");
      adopt(drill, "earth", "tharsis");
      drill.await("earth-1", "reborn.tharsis.", "ok");
    }
  }

  /** The one rollback that an origin cannot notice, as its operator vouched for it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplicaThatMeetsAForkKeepsServingAndRaisesAnAlarm(boolean receipted) throws Exception {
    try (Drill drill = Drill.up("fork-" + receipted, 1, 1)) {
      drill.kill("earth-1");
      Folders.copy(drill.data("earth-1"), drill.file("old-copy"));
      drill.lab().restart("earth-1");
      drill.add("earth-1", "left.earth.");
      drill.await("tharsis-1", "left.earth.", "ok");
      drill.add("tharsis-1", "forgotten.tharsis.");
      drill.await("earth-1", "forgotten.tharsis.", "ok");
      // An acknowledgement that Earth has sent shows the rollback. Without one, only the feed does.
      if (receipted) {
        eventually(
            () ->
                assertThat(
                        drill
                            .status("tharsis-1")
                            .at("/post/destinations/0/unacknowledged_pieces")
                            .asString())
                    .isEqualTo("0"));
      }
      drill.kill("earth-1");
      Folders.delete(drill.data("earth-1"));
      Folders.move(drill.file("old-copy"), drill.data("earth-1"));
      Shell.interisland("vouch", drill.config("earth-1")).ok();
      drill.lab().restart("earth-1");
      drill.add("earth-1", "right.earth.");
      drill.add("earth-1", "further.earth.");

      eventually(() -> assertThat(drill.alarms("tharsis-1")).contains("forked-history"));
      drill.awaitAlarm("earth-1", "rolled-back");
      assertThat(drill.outcome("tharsis-1", "left.earth.")).isEqualTo("ok");
      assertThat(drill.outcome("tharsis-1", "further.earth.")).isEqualTo("nxdomain");
      adopt(drill, "tharsis", "earth");
      drill.await("tharsis-1", "further.earth.", "ok");
      assertThat(drill.outcome("tharsis-1", "left.earth.")).isEqualTo("nxdomain");
      drill.add("tharsis-1", "back.tharsis.");
      drill.await("earth-1", "back.tharsis.", "ok");
    }
  }

  private static void adopt(Drill drill, String island, String origin) {
    drill.lab().command("adopt", origin, "--accept-loss", "--island", island).ok();
  }

  private static String ticket(Drill drill, String name) throws IOException {
    JsonNode answer = drill.lookUp("tharsis-1", name);
    assertThat(answer.path("status").asString()).as(name).isEqualTo("pending");
    return answer.path("ticket").asString();
  }
}
