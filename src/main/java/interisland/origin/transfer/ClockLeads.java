package interisland.origin.transfer;

import java.net.InetAddress;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * How far ahead clients' clocks are known to be. A time of signing that has yet to come proves a
 * lead, and no delay can feign one. The exchange's loop owns this.
 */
final class ClockLeads {
  /** A clock that is no further ahead than this is taken to be right. */
  static final long LEAST_MS = 1000;

  private static final int MOST_CLIENTS = 4096;

  /** A clock that is set right looks slow for this long. */
  private static final long KEPT_NANOS = 3_600_000_000_000L;

  private record Lead(long ms, long shownAt) {}

  private final SequencedMap<InetAddress, Lead> leads = new LinkedHashMap<>();

  /** Notes a request that came so long after its time of signing, and gives its client's lead. */
  long leadMs(InetAddress client, long lagMs, long nowNanos) {
    Lead known = leads.get(client);
    long lead = known == null || nowNanos - known.shownAt > KEPT_NANOS ? 0 : known.ms;
    // Times of signing are rounded down, so one that is within a second bears the lead out.
    if (-lagMs > LEAST_MS && -lagMs > lead - LEAST_MS) {
      lead = Math.max(lead, -lagMs);
      leads.putLast(client, new Lead(lead, nowNanos));
      if (leads.size() > MOST_CLIENTS) {
        leads.pollFirstEntry();
      }
    }
    return lead;
  }
}
