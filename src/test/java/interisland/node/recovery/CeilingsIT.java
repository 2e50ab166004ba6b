package interisland.node.recovery;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.Folders;
import interisland.node.config.NodeConfig;
import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** The operator's steps around a serial's ceiling, on real processes. */
class CeilingsIT {
  private static final long DATE = 2027010500;

  @Test
  void aJumpNeedsASupersedingBackupOnceThereIsABackupAndARestorePassesIt() throws Exception {
    try (Drill drill = Drill.alone("ceilings", 3)) {
      RunningLab lab = drill.lab();
      Path backup = drill.file("earth.backup");
      lab.command("zone", "add", farm(drill, 1)).ok();
      lab.command("zone", "load", farm(drill, 500_000_000)).ok();
      lab.command("backup", backup).ok();
      String remedy = "--serial=farm.earth.=" + DATE;
      assertThat(lab.command("zone", "load", farm(drill, DATE)).err())
          .contains("above its ceiling", "--supersede --serial farm.earth.=" + DATE);
      assertThat(lab.command("backup", backup, remedy).err()).contains("needs --supersede");
      assertThat(lab.command("backup", backup, "--supersede", "--serial=fram.earth.=1").err())
          .contains("fram.earth., which has no ceiling");

      drill.kill("earth-3");
      assertThat(lab.command("backup", backup, "--supersede", remedy).err())
          .contains("earth-3 did not answer");
      lab.restart("earth-3");
      assertThat(lab.command("backup", backup, "--supersede", remedy).ok())
          .contains("earlier backups are void");
      lab.command("zone", "load", farm(drill, DATE)).ok();

      drill.kill("earth-1", "earth-2", "earth-3");
      Shell.interisland(
              "restore",
              backup,
              drill.config("earth-1"),
              drill.config("earth-2"),
              drill.config("earth-3"),
              "--replace")
          .ok();
      lab.restart("earth-1", "earth-2", "earth-3");
      lab.resume("earth");
      assertThat(drill.add("earth-1", "barn.farm.earth.")).isGreaterThan(DATE);
      drill.awaitAlarm("earth-2", "serial-ceiling");
      lab.command("backup", backup, "--supersede").ok();
      eventually(() -> assertThat(drill.alarms("earth-2")).doesNotContain("serial-ceiling"));
    }
  }

  @Test
  void aVoidBackupIsRestoredOnlyAboveTheFoldersThatItReplaces() throws Exception {
    try (Drill drill = Drill.alone("void-backup", 3)) {
      RunningLab lab = drill.lab();
      Path backup = drill.file("void.backup");
      lab.command("zone", "add", farm(drill, 1)).ok();
      lab.command("backup", backup).ok();
      lab.command(
              "backup", drill.file("later.backup"), "--supersede", "--serial=farm.earth.=" + DATE)
          .ok();
      lab.command("zone", "load", farm(drill, DATE)).ok();
      var _ = drill.add("earth-1", "shed.farm.earth.");
      drill.kill("earth-1", "earth-2", "earth-3");

      assertThat(Shell.interisland("restore", backup, drill.config("earth-1"), "--replace").err())
          .as("the other members could not know of this folder")
          .contains("--serial farm.earth.=" + (DATE + 100_000_001));
      String epoch = "--epoch=" + NodeConfig.read(drill.config("earth-2")).clock().now();
      for (int attempt = 1; attempt <= 2; attempt++) {
        assertThat(
                Shell.interisland("restore", backup, drill.config("earth-2"), "--replace", epoch)
                    .err())
            .as("attempt %d", attempt)
            .contains("--serial farm.earth.=");
      }
      Shell.interisland(
              "restore",
              backup,
              drill.config("earth-1"),
              drill.config("earth-2"),
              drill.config("earth-3"),
              "--replace")
          .ok();

      lab.restart("earth-1", "earth-2", "earth-3");
      lab.resume("earth");
      assertThat(drill.add("earth-1", "barn.farm.earth.")).isGreaterThan(DATE + 1);
    }
  }

  @Test
  void aLoneGatewayIsNotRestoredIntoAnEarlierRestoresEpoch() throws Exception {
    try (Drill drill = Drill.alone("lone-epoch", 1)) {
      Path backup = drill.file("earth.backup");
      drill.lab().command("backup", backup).ok();
      drill.kill("earth-1");
      String said = Shell.interisland("restore", backup, drill.config("earth-1"), "--replace").ok();
      String epoch = said.replaceAll("(?s).*begins the epoch (\\d+).*", "$1");

      assertThat(
              Shell.interisland(
                      "restore", backup, drill.config("earth-1"), "--replace", "--epoch", epoch)
                  .err())
          .contains("leave out --epoch");

      Folders.delete(NodeConfig.read(drill.config("earth-1")).data());
      assertThat(
              Shell.interisland("form", drill.config("earth-1"), "--rebuilt", "--epoch", epoch)
                  .err())
          .contains("leave out --epoch");
    }
  }

  @Test
  void theLeapOfAZoneThatIsTakenOverAfterARestoreIsPrinted() throws Exception {
    try (Drill drill = Drill.alone("printed-leap", 1)) {
      RunningLab lab = drill.lab();
      Path backup = drill.file("earth.backup");
      lab.command("zone", "add", farm(drill, 1)).ok();
      try (var refusing = new Socket()) {
        refusing.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
        var _ =
            lab.command("primary", "add", "farm.earth.", "127.0.0.1:" + refusing.getLocalPort());
      }
      lab.command("backup", backup).ok();
      drill.kill("earth-1");
      Shell.interisland("restore", backup, drill.config("earth-1"), "--replace").ok();
      lab.restart("earth-1");

      assertThat(lab.command("primary", "remove", "farm.earth.").ok())
          .contains("its serial is now 10000");
    }
  }

  @Test
  void aZoneThatHasLeaptIsNotPutUnderAPrimaryThatGivesNoSerial() throws Exception {
    try (Drill drill = Drill.alone("unfit-primary", 1);
        var refusing = new Socket()) {
      RunningLab lab = drill.lab();
      Path backup = drill.file("earth.backup");
      lab.command("zone", "add", farm(drill, 1)).ok();
      lab.command("backup", backup).ok();
      drill.kill("earth-1");
      Shell.interisland("restore", backup, drill.config("earth-1"), "--replace").ok();
      lab.restart("earth-1");
      lab.resume("earth");
      refusing.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
      String primary = "127.0.0.1:" + refusing.getLocalPort();

      assertThat(lab.command("primary", "add", "farm.earth.", primary).err())
          .contains("stays this island's own zone");
      assertThat(lab.command("primary", "list").ok()).doesNotContain("farm.earth.");
    }
  }

  private static Path farm(Drill drill, long serial) throws IOException {
    return Files.writeString(
        drill.file("farm.zone"),
        "$ORIGIN farm.earth.\n$TTL 60\n@ SOA ns.earth. ops.earth. %d 600 60 3600 60\n@ NS ns.earth.\n"
            .formatted(serial));
  }
}
