package interisland.serve.dns;

import interisland.ticket.Host;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the addresses that miss faster than a whole site would. Serving one as fast as it asks
 * would take all of the state loop, and soon all the names that the island may hold. Any thread may
 * call.
 */
final class Floods {
  static final long PERIOD_NANOS = 500_000_000;
  static final int MAX_PER_PERIOD = 16_000;

  /** Of a flood's misses, one in this many goes on, so the hosts behind a resolver still get in. */
  static final int THINNING = 100;

  /** Addresses share these by hash, so that forged ones cost no memory. */
  private static final int METERS = 1021;

  private final Meter[] meters = Stream.generate(Meter::new).limit(METERS).toArray(Meter[]::new);

  private final long salt;

  /** No host may know the salt, or it could hide behind another address of its own. */
  Floods(long salt) {
    this.salt = salt;
  }

  /** Counts a miss. */
  boolean admits(Host client, long nanos) {
    return meters[Math.floorMod(client.hash(salt), METERS)].admits(
        client, Math.floorDiv(nanos, PERIOD_NANOS));
  }

  /** Counts the first address of each period, or one that is flooding, and holds back no other. */
  private static final class Meter {
    private @Nullable Host address;
    private long period;
    private int misses;
    private boolean flooding;

    synchronized boolean admits(Host client, long now) {
      if (now > period || address == null) {
        flooding = now == period + 1 && misses > MAX_PER_PERIOD;
        address = flooding ? address : client;
        period = now;
        misses = 0;
      }
      if (!client.equals(address)) {
        return true;
      }
      flooding |= ++misses > MAX_PER_PERIOD;
      return !flooding || misses % THINNING == 0;
    }
  }
}
