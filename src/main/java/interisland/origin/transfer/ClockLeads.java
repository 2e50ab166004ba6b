package interisland.origin.transfer;

import java.net.InetAddress;
import java.util.LinkedHashMap;
import java.util.OptionalLong;
import java.util.SequencedMap;

/**
 * How far ahead clients' clocks are known to be. A time of signing that has yet to come proves a
 * lead, and no delay can feign one. But a delay can hide a lead, so one is given up only when two
 * requests in a row speak against it. The exchange's loop owns this.
 */
final class ClockLeads {
  /** A clock that is no further ahead than this is taken to be right. */
  static final long LEAST_MS = 1000;

  /**
   * A right clock's request comes within this time. Those that a stall frees come closer together.
   */
  private static final long TIMELY_MS = 2000;

  /** No burst is taken to be delayed by just its clock's lead, if that is longer than this. */
  private static final long LONGEST_DELAY_MS = 30_000;

  private static final int MOST_CLIENTS = 4096;

  /** After this long, a lead that has not been shown again may have shrunk. */
  private static final long SURE_NANOS = 3_600_000_000_000L;

  /**
   * @param doubtedAt when the first of the latest requests spoke against it
   */
  private record Lead(long ms, long shownAt, OptionalLong doubtedAt) {}

  private final SequencedMap<InetAddress, Lead> leads = new LinkedHashMap<>();

  /** Notes a request that came so long after its time of signing, and gives its client's lead. */
  long leadMs(InetAddress client, long lagMs, long nowNanos) {
    Lead known = leads.get(client);
    long lead = known == null ? 0 : known.ms;
    // Times of signing are rounded down, so one that is within a second bears the lead out.
    if (known == null || -lagMs > Math.max(LEAST_MS, lead - LEAST_MS)) {
      return show(client, Math.max(lead, -lagMs), nowNanos);
    }
    boolean looksRight = lagMs >= -LEAST_MS && lagMs <= TIMELY_MS;
    if (!looksRight && nowNanos - known.shownAt <= SURE_NANOS) {
      leads.put(client, new Lead(lead, known.shownAt, OptionalLong.empty()));
      return lead;
    }
    long since = known.doubtedAt.orElse(nowNanos);
    if (nowNanos - since >= TIMELY_MS * 1_000_000
        || (known.doubtedAt.isPresent() && looksRight && lead > LONGEST_DELAY_MS)) {
      return show(client, -lagMs, nowNanos);
    }
    leads.put(client, new Lead(lead, known.shownAt, OptionalLong.of(since)));
    return lead;
  }

  private long show(InetAddress client, long leadMs, long nowNanos) {
    if (leadMs <= LEAST_MS) {
      leads.remove(client);
      return 0;
    }
    leads.putLast(client, new Lead(leadMs, nowNanos, OptionalLong.empty()));
    if (leads.size() > MOST_CLIENTS) {
      leads.pollFirstEntry();
    }
    return leadMs;
  }
}
