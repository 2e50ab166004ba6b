package interisland.tools.cli;

import interisland.node.recovery.BackupFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code interisland open-backup}, which a later version's {@code restore} runs on an old one. */
@Command(
    name = "open-backup",
    hidden = true,
    description = "Write a backup's checkpoint into a new folder, converted if it is of 0.4.")
final class OpenBackupCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "BACKUP")
  private Path backup = Path.of("");

  @Parameters(index = "1", paramLabel = "OUT")
  private Path out = Path.of("");

  @Override
  public Integer call() throws IOException {
    BackupFile.open(backup, out);
    return 0;
  }
}
