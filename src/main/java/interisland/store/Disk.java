package interisland.store;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A node's data folder. Reach its files through {@link #root}, which may be a simulated file
 * system.
 */
public interface Disk {
  Path root();

  /** Opens or creates a store whose synced writes survive a crash. */
  Store open(Path folder);

  /**
   * Opens a scratch store in {@code working}, replacing any there: empty, or a copy of a saved one.
   */
  Store openCopy(@Nullable Path saved, Path working);

  long freeBytes();
}
