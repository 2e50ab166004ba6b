package interisland.node.convert;

import interisland.base.store.Folders;
import interisland.cluster.folder.FormatMark;
import java.nio.file.Path;
import java.util.List;

/** The last program of version 0.4, which comes with this one and opens formats 1 to 4. */
public final class LastRelease {
  /** Where a gateway or a relay of 0.4 keeps its state. */
  private static final List<String> STATE = List.of("checkpoints", "log", "next", "parcels");

  private LastRelease() {}

  /** Whether a data folder holds state that has not been switched. */
  public static boolean owns(Path data) {
    return FormatMark.read(data).isEmpty()
        && STATE.stream().anyMatch(part -> !Folders.list(data.resolve(part)).isEmpty());
  }
}
