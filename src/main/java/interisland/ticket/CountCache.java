package interisland.ticket;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Remembers the counts of some hundred thousand addresses or inboxes, in one array of at most 16
 * MiB. The same owners come again and again among millions of other keys, and reading them back is
 * the store's slowest kind of read. It may forget any count at any time. Any thread may call.
 */
final class CountCache {
  static final long UNKNOWN = -1;
  static final int MAX_SLOTS = 1 << 19;

  /** A slot has the owner's length, the owner, and from here the count. */
  private static final int COUNT_AT = 24;

  private static final int SLOT_BYTES = COUNT_AT + Long.BYTES;

  /** How many slots, from that of its hash, an owner may be in. */
  private static final int REACH = 8;

  private final long salt;
  private int slots = 64;
  private ByteBuffer memory = ByteBuffer.allocate(slots * SLOT_BYTES);
  private int evictions;

  CountCache(long salt) {
    this.salt = salt;
  }

  synchronized long get(byte[] owner) {
    int at = find(owner);
    return holds(at, owner) ? memory.getLong(at + COUNT_AT) : UNKNOWN;
  }

  /** The owner is an address or an inbox. */
  synchronized void put(byte[] owner, long count) {
    int at = find(owner);
    boolean evicts = memory.get(at) != 0 && !holds(at, owner);
    memory.put(at, (byte) owner.length).put(at + 1, owner).putLong(at + COUNT_AT, count);
    if (evicts && slots < MAX_SLOTS && ++evictions > slots / 16) {
      grow();
    }
  }

  /** Doubles the cache and keeps its counts, as each would otherwise be read again. */
  private void grow() {
    byte[] old = memory.array();
    slots *= 2;
    memory = ByteBuffer.allocate(slots * SLOT_BYTES);
    evictions = 0;
    for (int at = 0; at < old.length; at += SLOT_BYTES) {
      if (old[at] != 0) {
        memory.put(find(Arrays.copyOfRange(old, at + 1, at + 1 + old[at])), old, at, SLOT_BYTES);
      }
    }
  }

  /** The owner's slot, or else a free one, or else the one that it is to take over. */
  private int find(byte[] owner) {
    long hash = Host.of(owner).hash(salt);
    for (int step = 0; step < REACH; step++) {
      int at = place(hash + step);
      if (memory.get(at) == 0 || holds(at, owner)) {
        return at;
      }
    }
    return place(hash);
  }

  private int place(long slot) {
    return ((int) slot & (slots - 1)) * SLOT_BYTES;
  }

  private boolean holds(int at, byte[] owner) {
    return Arrays.equals(memory.array(), at + 1, at + 1 + memory.get(at), owner, 0, owner.length);
  }
}
