package interisland.node.convert;

import interisland.base.health.Refusal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Orders a relay that runs the {@link LastRelease} to switch. A relay takes no orders over the
 * network, so the order and a refusal are files in its data folder.
 */
public final class RelayOrder {
  private static final Duration PAUSE = Duration.ofMillis(100);

  /** A relay looks for the order every second, and its conversion takes about as long. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private RelayOrder() {}

  /** Returns once the relay has switched, and says whether there was anything to do. */
  public static boolean carryOut(String relay, Path data) throws IOException, InterruptedException {
    if (!Files.isWritable(data)) {
      throw new Refusal(
          Refusal.Reason.FORBIDDEN,
          "cannot write in " + data + "; start the relay, and run this as its user or as root");
    }
    if (!LastRelease.owns(data)) {
      return false;
    }
    Path order = data.resolve("upgrade");
    Path refusal = data.resolve("upgrade-refused");
    Files.deleteIfExists(refusal);
    Files.write(order, new byte[0]);
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (LastRelease.owns(data)) {
      if (Files.exists(refusal)) {
        throw new Refusal(
            Refusal.Reason.CONFLICT, relay + " has not switched: " + Files.readString(refusal));
      }
      if (System.nanoTime() - deadline > 0) {
        Files.deleteIfExists(order);
        throw new Refusal(
            Refusal.Reason.UNAVAILABLE,
            relay + " has not taken the order. Start it from this package, and try again");
      }
      Thread.sleep(PAUSE);
    }
    return true;
  }
}
