package interisland.cluster.log;

import static interisland.cluster.log.ReplicatedMachine.NEWEST_FORMAT;

import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;

/**
 * The programs in a node's package, by the formats that they run.
 *
 * @param own this program's
 * @param newest the latest program's
 * @param newestTakesPeers whether the latest program would accept the peers that this one hears
 * @param handOver has the program of a format take this process's place
 */
public record Programs(
    int own, int newest, BooleanSupplier newestTakesPeers, IntConsumer handOver) {
  /** For a node that has no other program. */
  public static final Programs NO_OTHERS =
      new Programs(
          NEWEST_FORMAT,
          NEWEST_FORMAT,
          () -> true,
          format -> {
            throw new IllegalStateException("there is no program for format " + format);
          });

  /** A format that no program of the package knows is left for the machine to refuse. */
  public boolean isAnothers(int format) {
    return format != own && format <= newest;
  }
}
