package interisland.node.recovery;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.Folders;
import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No serial goes back when an island has lost its record of it, or a suffix moves (P2). */
class OlderSerialIT {
  private static final String BARN = "barn.farm.earth.";

  @Test
  void aZoneThatTheBackupLacksLeapsAsFarAsTheOthers() throws Exception {
    try (Drill drill = Drill.alone("restore-leap", 1)) {
      Path backup = drill.file("earth.backup");
      long before = serial(drill, "earth-1", "earth.");
      drill.lab().command("backup", backup).ok();
      drill.lab().command("zone", "add", farm(drill, 7)).ok();
      drill.add("earth-1", BARN);

      drill.kill("earth-1");
      List<Object> restore = List.of("restore", backup, drill.config("earth-1"), "--replace");
      assertThat(Shell.interisland(restore, "--leap=0").err()).contains("--leap must be");
      assertThat(Shell.interisland(restore, "--leap=2000000001").err()).contains("--leap must be");
      Shell.interisland(restore, "--leap=2000000000").ok();
      drill.lab().restart("earth-1");
      drill.lab().resume("earth");

      assertThat(serial(drill, "earth-1", "earth."))
          .isEqualTo((before + 2_000_000_000) % (1L << 32));
      assertThat(drill.lab().command("zone", "add", farm(drill, 7)).ok())
          .contains("serial 2000000007", "above the file's");
      drill.lab().command("zone", "remove", "farm.earth.").ok();
      drill.lab().command("zone", "add", farm(drill, 7), "--keep-serial").ok();
      assertThat(serial(drill, "earth-1", BARN)).isEqualTo(7);
    }
  }

  @Test
  void aRebuiltIslandLeapsAndIfItDoesNotItsReplicasRefuseItsSerials() throws Exception {
    try (Drill drill = Drill.up("rebuilt-serials", 1, 1)) {
      drill.add("earth-1", "first.earth.");
      long shown = drill.add("earth-1", "second.earth.");
      drill.await("tharsis-1", "second.earth.", "ok");

      rebuildEarth(drill, "--new");
      drill.awaitAlarm("earth-1", "formed-again");
      assertThat(drill.outcome("earth-1", "earth.")).isEqualTo("pending");
      drill.lab().command("rewind", "*.", "--island=earth").ok();
      drill.awaitAlarm("tharsis-1", "older-serial");
      String ticket = drill.lookUp("tharsis-1", "second.earth.").path("ticket").asString();
      drill.kill("tharsis-1");
      drill.lab().restart("tharsis-1");
      assertThat(drill.outcome("tharsis-1", "second.earth.")).isEqualTo("pending");

      rebuildEarth(drill, "--rebuilt");
      assertThat(serial(drill, "earth-1", "earth.")).isEqualTo(shown - 2 + 1_000_000_000);
      assertThat(
              drill
                  .lab()
                  .command(
                      "lookup", "--ticket", ticket, "--wait", "--timeout=90", "--island=tharsis")
                  .ok())
          .contains("serial " + (shown - 2 + 1_000_000_000));
      drill.await("earth-1", "clinic.tharsis.", "ok");
      eventually(() -> assertThat(drill.alarms("tharsis-1")).isEqualTo("[]"));
    }
  }

  @Test
  void aSuffixThatMovesKeepsItsSerialOrIsWithheld() throws Exception {
    try (Drill drill = Drill.up("moved-suffix", 1, 1)) {
      RunningLab lab = drill.lab();
      lab.command("zone", "add", farm(drill, 20), "--island=earth").ok();
      drill.await("tharsis-1", BARN, "nxdomain");
      eventually(
          () ->
              assertThat(drill.lookUp("tharsis-1", BARN).path("zone").asString())
                  .isEqualTo("farm.earth."));
      lab.command("zone", "remove", "farm.earth.", "--island=earth").ok();
      String entry = lab.command("party", "export", "tharsis", "--island=earth").ok();
      Path moved =
          Files.writeString(
              drill.file("party.toml"),
              entry.replace("[\"tharsis.\"]", "[\"tharsis.\", \"farm.earth.\"]"));
      lab.command("party", "add", moved, "--island=earth").ok();

      eventually(() -> lab.command("zone", "add", farm(drill, 5), "--island=tharsis").ok());
      assertThat(serial(drill, "tharsis-1", BARN)).isEqualTo(21);
      lab.command("zone", "remove", "farm.earth.", "--island=tharsis").ok();
      lab.command("zone", "add", farm(drill, 5), "--keep-serial", "--island=tharsis").ok();

      eventually(
          () -> {
            drill.lookUp("earth-1", BARN);
            assertThat(drill.alarms("earth-1")).contains("serial 5, but this island has shown 20");
          });
      assertThat(drill.outcome("earth-1", BARN)).isEqualTo("pending");
      lab.command("rewind", "*.", "--island=earth").ok();
      eventually(() -> assertThat(serial(drill, "earth-1", BARN)).isEqualTo(5));
    }
  }

  private static void rebuildEarth(Drill drill, String... options) throws Exception {
    drill.kill("earth-1");
    Folders.delete(drill.data("earth-1"));
    Shell.interisland("form", drill.config("earth-1"), List.of(options)).ok();
    drill.lab().restart("earth-1");
    drill.awaitAlarm("earth-1", "awaits-resume");
    drill.lab().resume("earth");
    drill.awaitAlarm("tharsis-1", "new-epoch");
    drill.lab().command("adopt", "earth", "--accept-loss", "--island=tharsis").ok();
  }

  private static long serial(Drill drill, String node, String name) throws IOException {
    return drill.lookUp(node, name).path("serial").asLong();
  }

  private static Path farm(Drill drill, int serial) throws IOException {
    return Files.writeString(
        drill.file("farm.zone"),
        "$ORIGIN farm.earth.\n$TTL 60\n@ SOA ns admin %d 3600 600 86400 60\n@ NS ns.earth.\n"
            .formatted(serial));
  }
}
