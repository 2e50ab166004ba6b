package interisland.node.convert;

import interisland.base.store.Folders;
import interisland.cluster.folder.FormatMark;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The last program of version 0.4, which comes with this one and opens formats 1 to 4. */
public final class LastRelease {
  /** The header by which its {@code /healthz} makes itself known. */
  public static final String HEADER = "Interisland-Format";

  /** Where a gateway or a relay of 0.4 keeps its state. */
  private static final List<String> STATE = List.of("checkpoints", "log", "next", "parcels");

  private LastRelease() {}

  /** Whether a data folder holds state that has not been switched. */
  public static boolean owns(Path data) {
    return FormatMark.read(data).isEmpty()
        && STATE.stream().anyMatch(part -> !Folders.list(data.resolve(part)).isEmpty());
  }

  /**
   * Leaves the state of a backup of formats 1 to 4 in a new folder, as a checkpoint of this
   * version.
   */
  public static void convertBackup(Path backup, String island, Path out) throws IOException {
    Path raised = Path.of(out + ".raised");
    List<Path> scratch = List.of(raised, Path.of(raised + ".work"));
    scratch.forEach(Folders::delete);
    try {
      Launcher.LAST_0_4.run("raise-backup", backup.toAbsolutePath().toString(), raised.toString());
      Converter.island(island, raised, out);
    } finally {
      scratch.forEach(Folders::delete);
    }
  }
}
