package interisland.serve.dns;

import interisland.ticket.Host;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Counts the misses that await their tickets, and has room for only as many as would get theirs in
 * time. Refusing the rest at once costs little more than a lookup, so an overloaded gateway goes on
 * giving tickets on time. See journal/overload-of-misses.md. Any thread may call.
 */
final class WaitingMisses {
  /** As many may wait as ended in the last stretch of this length. */
  static final long WAIT_NANOS = 100_000_000;

  /** This many may always wait, since a quiet stretch says nothing of how quickly a burst goes. */
  static final int BURST = 2048;

  /** The most misses that ever wait, which bounds the memory. */
  private static final int MOST = 16_384;

  /** So many refusals in a stretch are sent by UDP. Each costs about a fifth of a ticket. */
  static final int TOLD = 500;

  /** Past those, so many go to each address, so only one that floods is left without a reply. */
  static final int TOLD_EACH = 16;

  /** Addresses share these by hash. Few share one with a flood, and they are refused with it. */
  private static final int SLOTS = 1 << 14;

  // A lookup worker takes no lock that the ticket loop holds, or all its lookups could wait for it.
  private final AtomicIntegerArray byAddress = new AtomicIntegerArray(SLOTS);

  /** Each is its stretch times {@link #TOLD_EACH}, plus the refusals that were sent in it. */
  private final AtomicLongArray told = new AtomicLongArray(SLOTS);

  private final AtomicInteger addresses = new AtomicInteger();
  private final long salt;
  private final AtomicInteger waiting = new AtomicInteger();
  private final AtomicInteger endedNow = new AtomicInteger();
  private final AtomicInteger refusedNow = new AtomicInteger();
  private final AtomicLong stretch = new AtomicLong();
  private volatile int endedBefore;

  /** No host may know the salt, or it could share the slot of another. */
  WaitingMisses(long salt) {
    this.salt = salt;
  }

  /** When the room is used up, only an address with less than an equal share may add a miss. */
  boolean hasRoom(Host client, long nanos) {
    advance(nanos);
    int all = waiting.get();
    if (all < BURST) {
      return true;
    }
    int room = Math.max(BURST, endedBefore);
    int own = byAddress.get(slot(client));
    return own < BURST && all < MOST && (all < room || own < room / Math.max(1, addresses.get()));
  }

  /**
   * Counts a datagram for which there was no room, and says whether to tell its host. Telling them
   * all would take the processor from the tickets.
   */
  boolean isWorthRefusing(Host client) {
    if (refusedNow.get() < TOLD && refusedNow.incrementAndGet() <= TOLD) {
      return true;
    }
    int slot = slot(client);
    long none = stretch.get() * TOLD_EACH;
    long sent = told.get(slot) - none;
    if (sent == TOLD_EACH) {
      return false;
    }
    told.set(slot, none + 1 + (sent > 0 && sent < TOLD_EACH ? sent : 0));
    return true;
  }

  void began(Host client) {
    waiting.incrementAndGet();
    if (byAddress.getAndIncrement(slot(client)) == 0) {
      addresses.incrementAndGet();
    }
  }

  void ended(Host client, long nanos) {
    advance(nanos);
    endedNow.incrementAndGet();
    waiting.decrementAndGet();
    if (byAddress.decrementAndGet(slot(client)) == 0) {
      addresses.decrementAndGet();
    }
  }

  private int slot(Host client) {
    return (int) client.hash(salt) & (SLOTS - 1);
  }

  private void advance(long nanos) {
    long now = Math.floorDiv(nanos, WAIT_NANOS);
    long last = stretch.get();
    // Another thread may have read its clock a moment later, and got here first.
    if (now != last && now != last - 1 && stretch.compareAndSet(last, now)) {
      int ended = endedNow.getAndSet(0);
      refusedNow.set(0);
      endedBefore = now == last + 1 ? ended : 0;
    }
  }
}
