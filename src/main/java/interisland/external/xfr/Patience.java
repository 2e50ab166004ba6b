package interisland.external.xfr;

import interisland.dns.Name;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells a primary that turns one kind of transfer away for the moment, as a busy one does, from one
 * that never gives it. Going on without that transfer skips serials or trusts them unseen, so only
 * the second may cause it. Any thread may call.
 */
final class Patience {
  /** Checks back off from a second, so this many take about four minutes. */
  static final int CHECKS = 8;

  /** Each NOTIFY makes a check, so a busy primary would use them up in seconds. */
  static final Duration LEAST = Duration.ofMinutes(2);

  /** The checks that have waited since a zone last got such a transfer. */
  private record Wait(long sinceNanos, int checks) {}

  private final Map<Name, Wait> waited = new HashMap<>();

  /** Whether a check is to end with this failure, and be tried again. */
  synchronized boolean waitsOut(Name apex, Throwable failure, long nanos) {
    if (!DnsClient.mayPass(failure)) {
      return false;
    }
    Wait wait = waited.getOrDefault(apex, new Wait(nanos, 0));
    waited.put(apex, new Wait(wait.sinceNanos, Math.min(wait.checks + 1, CHECKS)));
    return wait.checks < CHECKS || nanos - wait.sinceNanos < LEAST.toNanos();
  }

  /** The primary gave the transfer, or the zone is no longer followed. */
  synchronized void forget(Name apex) {
    waited.remove(apex);
  }
}
