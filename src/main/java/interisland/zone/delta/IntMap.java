package interisland.zone.delta;

/** A map from integers to positive integers, with no object for an entry. */
final class IntMap {
  static final int CACHE_LINE_BYTES = 64;

  private static final int SPREAD = 0x9e3779b1;

  /** Up to so many slots are kept nearly empty, so that a search seldom takes a second look. */
  private static final int SMALL = 4096;

  /** Each holds a key above its value, or 0. */
  private long[] slots = new long[8];

  private int size;

  /** Gives 0 for a key that has no value. */
  int get(int key) {
    return (int) slots[find(key)];
  }

  void put(int key, int value) {
    int at = find(key);
    size += slots[at] == 0 ? 1 : 0;
    slots[at] = (long) key << Integer.SIZE | value;
    if (size > (slots.length < SMALL ? slots.length / 8 : slots.length / 2)) {
      grow();
    }
  }

  /** Reads the whole map into the processor's cache. The result means nothing. */
  int fetch() {
    int sum = 0;
    for (int at = 0; at < slots.length; at += CACHE_LINE_BYTES / Long.BYTES) {
      sum += (int) slots[at];
    }
    return sum;
  }

  private int find(int key) {
    int mask = slots.length - 1;
    int at = (key * SPREAD) >>> Integer.numberOfLeadingZeros(mask);
    while (slots[at] != 0 && (int) (slots[at] >> Integer.SIZE) != key) {
      at = (at + 1) & mask;
    }
    return at;
  }

  private void grow() {
    long[] old = slots;
    slots = new long[2 * old.length];
    for (long entry : old) {
      if (entry != 0) {
        slots[find((int) (entry >> Integer.SIZE))] = entry;
      }
    }
  }
}
