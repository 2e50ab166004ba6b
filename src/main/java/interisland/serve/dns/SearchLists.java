package interisland.serve.dns;

import interisland.ticket.Host;
import interisland.zone.lookup.Query;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;

/**
 * Remembers which names have just failed for which hosts. A host's resolver next tries such a name
 * with its search domain appended, and a wildcard there would send it to another machine. The table
 * has a fixed size, and a new failure may replace an older one. Any thread may call.
 */
final class SearchLists {
  private static final int SLOTS = 1 << 16;
  private static final int USUAL_MS = 2000;

  /**
   * A host whose first server is dead waits up to 5 s before each of up to five tries. It then
   * takes as long over the longer name, so a failure counts for longer if it has been repeating.
   */
  private static final int LONGEST_WAIT_MS = 5000;

  private static final int LONGEST_SPAN_MS = 4 * LONGEST_WAIT_MS;

  /** An entry has 24 bits of its hash, 8 for how long the failure has repeated, and its time. */
  private static final long TAG = -1L << 40;

  private static final int SPAN_UNIT_MS = 100;

  private final AtomicLongArray entries = new AtomicLongArray(SLOTS);
  private final LongSupplier nanos;

  SearchLists(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /** Notes that a host is being told SERVFAIL. */
  void failed(Query query, Host host) {
    long hash = host.hash(query.hash());
    int now = millis();
    long last = entries.getOpaque(slot(hash));
    long gap = ageOf(last, hash, now);
    long span =
        gap > LONGEST_WAIT_MS + USUAL_MS ? 0 : Math.min(spanOf(last) + gap, LONGEST_SPAN_MS);
    entries.set(
        slot(hash), (hash & TAG) | ((span / SPAN_UNIT_MS) << 32) | Integer.toUnsignedLong(now));
  }

  /** Whether the name begins with one of two labels or more that has just failed for this host. */
  boolean followsFailure(Query query, Host host) {
    int now = millis();
    return query.anyLeadingName(
        name -> {
          long hash = host.hash(name);
          long entry = entries.get(slot(hash));
          long span = spanOf(entry);
          return ageOf(entry, hash, now) <= USUAL_MS + span + Math.min(span, LONGEST_WAIT_MS);
        });
  }

  private static long spanOf(long entry) {
    return (entry >>> 32 & 0xff) * SPAN_UNIT_MS;
  }

  /** Another thread may have noted a time just after ours. */
  private static long ageOf(long entry, long hash, int now) {
    return entry != 0 && (entry & TAG) == (hash & TAG)
        ? Math.abs((long) (now - (int) entry))
        : Long.MAX_VALUE;
  }

  private int millis() {
    return (int) (nanos.getAsLong() / 1_000_000);
  }

  private static int slot(long hash) {
    return (int) hash & (SLOTS - 1);
  }
}
