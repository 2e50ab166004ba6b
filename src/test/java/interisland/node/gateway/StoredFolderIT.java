package interisland.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.node.recovery.BackupFile;
import interisland.tools.lab.RunningLab;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The checkpoint and the log of an earlier build's gateway are both in its switched state. */
class StoredFolderIT {
  @ParameterizedTest
  @MethodSource("interisland.node.gateway.Samples#all")
  void theSwitchKeepsZonesHistoryAndTickets(Path sample, @TempDir Path stored) throws Exception {
    Samples.unpack(sample, stored);
    try (RunningLab lab = StoredLab.stopped("stored-folder", stored)) {
      StoredLab.swapIn(lab, "tharsis-1", stored.resolve("data"));
      lab.command("lab", "start", "emulator").ok();
      lab.restart("tharsis-1");
      lab.command("upgrade", "--island=tharsis").ok();
      lab.awaitAnswering("tharsis-1");

      Path backup = stored.resolve("switched");
      lab.command("backup", backup, "--island=tharsis").ok();
      assertThat(BackupFile.check(backup).isFromBeforeSwitch()).isFalse();
      StoredFormatsTest.checkBackup(backup, stored, List.of("checkpoint", "log"), 3);
    }
  }
}
