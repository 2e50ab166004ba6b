package interisland.tools.cli;

import interisland.base.store.Folders;
import interisland.base.store.RocksDisk;
import interisland.federation.trust.Curves;
import interisland.node.gateway.Raising;
import interisland.node.recovery.BackupFile;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code interisland raise-backup}, which a later version's {@code restore} runs. */
@Command(
    name = "raise-backup",
    hidden = true,
    description = "Unpack a backup of any version up to 0.4 as a checkpoint of format 4.")
final class RaiseBackupCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "BACKUP")
  private Path backup = Path.of("");

  @Parameters(index = "1", paramLabel = "FOLDER", description = "It must not exist yet.")
  private Path folder = Path.of("");

  @Override
  public Integer call() throws IOException {
    Path output = folder.toAbsolutePath();
    if (Files.exists(output)) {
      throw new FileAlreadyExistsException(output.toString());
    }
    Path work = output.resolveSibling(output.getFileName() + ".work");
    Folders.delete(work);
    try (RocksDisk scratch = new RocksDisk(work)) {
      Path unpacked = work.resolve("unpacked");
      Path raised = work.resolve("raised");
      BackupFile.Label label = BackupFile.unpack(backup, unpacked);
      Raising.toNewestFormat(
          label.island(), scratch, unpacked, raised, label.takenAt(), Curves.REAL);
      Folders.move(raised, output);
    } finally {
      Folders.delete(work);
    }
    return 0;
  }
}
