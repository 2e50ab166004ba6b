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
   * A host whose first server is dead waits up to 5 s before each try, so its failure repeats after
   * such a gap. It then takes as long over each try of the longer name.
   */
  private static final int LEAST_GAP_MS = 500;

  private static final int LONGEST_GAP_MS = 6000;
  private static final int SLOW_MS = 12_000;

  /** An entry has the top of its hash, then this bit, and then the time in its low half. */
  private static final long SLOW = 1L << 32;

  private static final long TAG = -1L << 33;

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
    boolean slow = gap <= LONGEST_GAP_MS && (gap >= LEAST_GAP_MS || (last & SLOW) != 0);
    entries.set(slot(hash), (hash & TAG) | (slow ? SLOW : 0) | Integer.toUnsignedLong(now));
  }

  /** Whether the name begins with one of two labels or more that has just failed for this host. */
  boolean followsFailure(Query query, Host host) {
    int now = millis();
    return query.anyLeadingName(
        name -> {
          long hash = host.hash(name);
          long entry = entries.get(slot(hash));
          return ageOf(entry, hash, now) <= ((entry & SLOW) == 0 ? USUAL_MS : SLOW_MS);
        });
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
