package interisland.cluster.state;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The only way to read zones for a client. Any thread may call. */
public interface Views {
  /** The longest that a new view waits for a gateway that trails. */
  Duration LONGEST_LAG = Duration.ofSeconds(3);

  /**
   * A view, at or above a position, that may be shown for a request that has already arrived: no
   * older than any shown before it, on any node. Fails as UNAVAILABLE without a majority.
   */
  CompletableFuture<View> readAtLeast(long position);

  default CompletableFuture<View> read() {
    return readAtLeast(0);
  }

  /** The newest view built here. It is not for clients until {@link #readAtLeast} reaches it. */
  View latest();

  /** Whether a read would succeed now, as far as this node knows. */
  boolean mayAnswer();
}
