package interisland.ticket;

import java.util.List;
import java.util.concurrent.locks.StampedLock;

/**
 * An exact table of counts by address or inbox, in one array, so that a search reads one line of
 * memory. An inbox of a secret is a hash, so its first 16 bytes are enough. One thread changes it,
 * and any may read.
 */
final class OwnerCounts {
  /** A slot has the owner's two words, and then its count above its length. A free one has 0. */
  private static final int WORDS = 3;

  private static final int HOST_BYTES = 2 * Long.BYTES;
  private static final int LENGTH_BITS = 5;
  private static final long LENGTH = (1 << LENGTH_BITS) - 1;

  private final long salt;
  private final StampedLock lock = new StampedLock();
  private long[] words = new long[16 * WORDS];
  private int size;

  @SuppressWarnings("UnusedVariable") // the compiler would otherwise drop the reads
  private long prefetched;

  OwnerCounts(long salt) {
    this.salt = salt;
  }

  /** The count, or {@link CountCache#UNKNOWN}. It seldom waits for the writer. */
  long get(byte[] owner) {
    Host host = Host.of(owner);
    long stamp = lock.tryOptimisticRead();
    long count = read(host, owner.length);
    if (lock.validate(stamp)) {
      return count;
    }
    stamp = lock.readLock();
    count = read(host, owner.length);
    lock.unlockRead(stamp);
    return count;
  }

  /** Reads the slots of these requests' addresses together. Only the writer may call. */
  void prefetch(List<TicketRequest> requests) {
    int[] homes = new int[requests.size()];
    for (int i = 0; i < homes.length; i++) {
      homes[i] = home(words, Host.of(requests.get(i).address()));
    }
    for (int home : homes) {
      prefetched += words[home + 2];
    }
  }

  private long read(Host host, int length) {
    long[] table = words;
    long word = table[find(table, host, length) + 2];
    return word == 0 ? CountCache.UNKNOWN : word >>> LENGTH_BITS;
  }

  /** The count that {@link #add} has made, or 0. Only the writer may call. */
  long of(Host host) {
    return words[find(words, host, HOST_BYTES) + 2] >>> LENGTH_BITS;
  }

  /** Changes a count, which takes no room while it is 0. */
  void add(Host host, int change) {
    long count = of(host) + change;
    if (count == 0) {
      remove(host, HOST_BYTES);
    } else {
      put(host, HOST_BYTES, count);
    }
  }

  void put(byte[] owner, long count) {
    put(Host.of(owner), owner.length, count);
  }

  private void put(Host host, int length, long count) {
    if (2 * (size + 1) * WORDS > words.length) {
      grow();
    }
    int at = find(words, host, length);
    size += words[at + 2] == 0 ? 1 : 0;
    long stamp = lock.writeLock();
    words[at] = host.high();
    words[at + 1] = host.low();
    words[at + 2] = count << LENGTH_BITS | length;
    lock.unlockWrite(stamp);
  }

  /** The owner must be there. */
  void remove(byte[] owner) {
    remove(Host.of(owner), owner.length);
  }

  /** Later owners move up, so that no search ends at the gap too soon. */
  private void remove(Host host, int length) {
    int gap = find(words, host, length);
    long stamp = lock.writeLock();
    for (int at = next(words, gap); words[at + 2] != 0; at = next(words, at)) {
      int home = home(words, new Host(words[at], words[at + 1]));
      if (Math.floorMod(at - home, words.length) >= Math.floorMod(at - gap, words.length)) {
        System.arraycopy(words, at, words, gap, WORDS);
        gap = at;
      }
    }
    words[gap + 2] = 0;
    lock.unlockWrite(stamp);
    size--;
  }

  private void grow() {
    long[] larger = new long[2 * words.length];
    for (int at = 0; at < words.length; at += WORDS) {
      if (words[at + 2] != 0) {
        int to = find(larger, new Host(words[at], words[at + 1]), (int) (words[at + 2] & LENGTH));
        System.arraycopy(words, at, larger, to, WORDS);
      }
    }
    long stamp = lock.writeLock();
    words = larger;
    lock.unlockWrite(stamp);
  }

  /** The owner's slot, or the free one that it would take. Half of the slots are always free. */
  private int find(long[] table, Host host, int length) {
    int at = home(table, host);
    while (table[at + 2] != 0
        && (table[at + 1] != host.low()
            || table[at] != host.high()
            || (table[at + 2] & LENGTH) != length)) {
      at = next(table, at);
    }
    return at;
  }

  private int home(long[] table, Host host) {
    return ((int) host.hash(salt) & (table.length / WORDS - 1)) * WORDS;
  }

  private static int next(long[] table, int at) {
    return at + WORDS == table.length ? 0 : at + WORDS;
  }
}
