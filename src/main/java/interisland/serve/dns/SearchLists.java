package interisland.serve.dns;

import interisland.ticket.Host;
import interisland.zone.lookup.Query;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;

/**
 * Remembers which names have just failed for which hosts. A host's resolver next tries such a name
 * with its search domain appended, and a wildcard there would send it to another machine.
 *
 * <p>Most hosts do so at once. One whose first servers are dead waits before each try, but tries
 * the longer name as often as it tried the shorter. So the longer name is withheld for two seconds,
 * and after that until it has failed as often. The table has a fixed size, and a new entry replaces
 * an old one. Any thread may call.
 */
final class SearchLists {
  private static final int SLOTS = 1 << 16;

  /** An entry may be in any of so many neighbouring slots. */
  private static final int WAYS = 4;

  private static final int USUAL_MS = 2000;

  /** glibc waits at least a second for a reply, which needs some of that to get there. */
  private static final long SHORTEST_WAIT_NANOS = 900_000_000;

  /** glibc waits at most 50 s for two dead servers before it asks the third. */
  private static final int LONGEST_WAIT_MS = 60_000;

  /** glibc makes at most five tries, and a program may ask for three types. */
  private static final int MOST_TRIES = 15;

  /** An entry has 28 bits of its hash, 4 for its count of tries, and the time of the last. */
  private static final long TAG = -1L << 36;

  private final AtomicLongArray entries = new AtomicLongArray(SLOTS);
  private final LongSupplier nanos;

  SearchLists(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /**
   * Notes a query that the data does not answer at once: it misses, is held, or is refused. A
   * resolver goes on to its search list after silence too.
   */
  void failed(Query query, Host host) {
    count(host.hash(query.hash()), millis(), LONGEST_WAIT_MS, 1);
  }

  /** Notes that a query which {@link #failed} has counted gets its failure only now. */
  void failedLate(Query query, Host host) {
    count(host.hash(query.hash()), millis(), LONGEST_WAIT_MS, 0);
  }

  /** Notes that a name has turned out not to exist, so that the search list is right to go on. */
  void denied(Query query, Host host) {
    long hash = host.hash(query.hash());
    entries.updateAndGet(slotFor(hash, millis()), entry -> isOf(entry, hash) ? 0 : entry);
  }

  /**
   * Takes back the try of a query that has been answered after all, unless its host may have given
   * up by now. Other tries stand, since their hosts may be on their way to the longer name.
   */
  void answered(Query query, Host host, long waitedNanos) {
    if (waitedNanos < SHORTEST_WAIT_NANOS) {
      long hash = host.hash(query.hash());
      entries.updateAndGet(
          slotFor(hash, millis()), entry -> isOf(entry, hash) ? lessOneTry(entry) : entry);
    }
  }

  private static long lessOneTry(long entry) {
    return tries(entry) <= 1 ? 0 : entry(entry, tries(entry) - 1, (int) entry);
  }

  /**
   * Notes that a host is being told that this name is an alias of a longer one, with that hash. A
   * cache then asks for the target, and means it. A pair with no tries stands for that.
   */
  void led(Query query, long target, Host host) {
    long shorter = host.hash(query.hash());
    if (find(shorter) != 0) {
      long pair = pair(shorter, target, host);
      int now = millis();
      entries.set(slotFor(pair, now), entry(pair, 0, now));
    }
  }

  private static long pair(long shorter, long longerName, Host host) {
    return host.hash(shorter + longerName);
  }

  /**
   * Whether a search list may have made this name from one of two labels or more that has failed
   * for this host.
   */
  boolean followsFailure(Query query, Host host) {
    return follows(query, host, false);
  }

  /** As {@link #followsFailure}, for a caller that then fails the query. That counts as a try. */
  boolean withholds(Query query, Host host) {
    return follows(query, host, true);
  }

  private boolean follows(Query query, Host host, boolean counts) {
    int now = millis();
    return query.anyLeadingName(
        name -> {
          long shorter = host.hash(name);
          long failure = find(shorter);
          if (failure == 0) {
            return false;
          }
          long pair = pair(shorter, query.hash(), host);
          long withheld = find(pair);
          if (tries(withheld) == 0 && age(withheld, now) <= LONGEST_WAIT_MS) {
            return false;
          }
          long since = age(failure, now);
          long waited = Math.min(since, age(withheld, now));
          int tries = age(withheld, now) <= since ? tries(withheld) : 0;
          boolean follows =
              since <= USUAL_MS || (tries < tries(failure) && waited <= LONGEST_WAIT_MS);
          if (follows && counts) {
            count(pair, now, since, 1);
          }
          return follows;
        });
  }

  /** Adds tries, to those before it if the last of them is no older than this. */
  private void count(long hash, int now, long withinMs, int more) {
    int slot;
    long old;
    int before;
    do {
      slot = slotFor(hash, now);
      old = entries.get(slot);
      before = isOf(old, hash) && age(old, now) <= withinMs ? tries(old) : 0;
    } while (!entries.compareAndSet(slot, old, entry(hash, Math.max(1, before + more), now)));
  }

  /** The slot that has this hash, or else the one with the oldest entry. */
  private int slotFor(long hash, int now) {
    int oldest = firstSlot(hash);
    for (int slot = oldest, end = slot + WAYS; slot < end; slot++) {
      long entry = entries.get(slot);
      if (isOf(entry, hash)) {
        return slot;
      }
      if (age(entry, now) > age(entries.get(oldest), now)) {
        oldest = slot;
      }
    }
    return oldest;
  }

  /** The entry of this hash, or 0. */
  private long find(long hash) {
    for (int slot = firstSlot(hash), end = slot + WAYS; slot < end; slot++) {
      long entry = entries.get(slot);
      if (isOf(entry, hash)) {
        return entry;
      }
    }
    return 0;
  }

  private static long entry(long hash, int tries, int time) {
    return (hash & TAG) | (long) Math.min(tries, MOST_TRIES) << 32 | Integer.toUnsignedLong(time);
  }

  private static boolean isOf(long entry, long hash) {
    return entry != 0 && (entry & TAG) == (hash & TAG);
  }

  private static int tries(long entry) {
    return (int) (entry >>> 32) & MOST_TRIES;
  }

  /** Another thread may have noted a time just after ours. */
  private static long age(long entry, int now) {
    return entry == 0 ? Long.MAX_VALUE : Math.abs((long) (now - (int) entry));
  }

  private int millis() {
    return (int) (nanos.getAsLong() / 1_000_000);
  }

  private static int firstSlot(long hash) {
    return (int) hash & (SLOTS - WAYS);
  }
}
