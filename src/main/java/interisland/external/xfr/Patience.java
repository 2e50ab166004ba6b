package interisland.external.xfr;

import interisland.dns.Name;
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

  /** How many checks have waited since each zone last got such a transfer. */
  private final Map<Name, Integer> waited = new HashMap<>();

  /** Whether a check is to end with this failure, and be tried again. */
  synchronized boolean waitsOut(Name apex, Throwable failure) {
    return DnsClient.mayPass(failure)
        && waited.merge(apex, 1, (checks, _) -> Math.min(checks, CHECKS) + 1) <= CHECKS;
  }

  /** The primary gave the transfer, or the zone is no longer followed. */
  synchronized void forget(Name apex) {
    waited.remove(apex);
  }
}
