package interisland.cluster.log;

import static interisland.cluster.log.ReplicatedMachine.NEWEST_FORMAT;

import java.util.function.IntConsumer;

/**
 * The programs in a node's package, by the formats that they run.
 *
 * @param own this program's
 * @param newest the latest program's
 * @param handOver has the program of a format take this process's place
 */
public record Programs(int own, int newest, IntConsumer handOver) {
  /** For a node that has no other program. */
  public static final Programs NO_OTHERS =
      new Programs(
          NEWEST_FORMAT,
          NEWEST_FORMAT,
          format -> {
            throw new IllegalStateException("there is no program for format " + format);
          });
}
