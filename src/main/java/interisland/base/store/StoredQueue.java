package interisland.base.store;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * A first-in, first-out queue under one prefix of a store. It reads only between its two ends, so
 * the tombstones of taken items cost it nothing. It caches those ends and its next items: keep one
 * object for a prefix, and make a new one after the store was replaced. The store's writer owns it.
 */
public final class StoredQueue {
  /** One scan costs as much as several reads, so only a queue this long is read ahead. */
  private static final int AHEAD_ITEMS = 128;

  private static final int AHEAD_BYTES = 16 << 10;

  private final Deque<byte[]> ahead = new ArrayDeque<>(0);
  private final Store store;
  private final byte[] prefix;
  private long head;
  private long tail;

  /** The size of the item that was last read. A scan for a few large ones would save nothing. */
  private int lastBytes;

  /** No other table's key may start with the prefix. */
  public StoredQueue(Store store, byte[] prefix) {
    this.store = store;
    this.prefix = prefix;
    byte[] ends = store.get(prefix);
    if (ends != null) {
      ByteReader in = new ByteReader(ends);
      head = in.varint();
      tail = in.varint();
    }
  }

  public boolean isEmpty() {
    return head == tail;
  }

  public long size() {
    return tail - head;
  }

  public void add(byte[] item) {
    store.put(key(tail++), item);
    saveEnds();
  }

  /** The oldest item, of a queue that has one. */
  public byte[] first() {
    if (ahead.isEmpty() && size() >= AHEAD_ITEMS && lastBytes < AHEAD_BYTES / 8) {
      int[] room = {AHEAD_BYTES};
      store.scan(
          key(head),
          key(head + AHEAD_ITEMS),
          (_, item) -> {
            ahead.add(item);
            room[0] -= item.length;
            return room[0] > 0;
          });
    }
    if (ahead.isEmpty()) {
      ahead.add(requireNonNull(store.get(key(head)), "the queue is empty"));
    }
    lastBytes = ahead.element().length;
    return ahead.element();
  }

  /** The item that has this many before it. */
  public byte[] get(long index) {
    return requireNonNull(store.get(key(head + index)), "the queue is shorter");
  }

  public void replaceFirst(byte[] item) {
    store.put(key(head), item);
    ahead.poll();
    ahead.push(item);
  }

  public void dropFirst() {
    store.delete(key(head++));
    ahead.poll();
    saveEnds();
  }

  public byte[] take() {
    byte[] item = first();
    dropFirst();
    return item;
  }

  public void clear() {
    if (!isEmpty()) {
      store.deletePrefix(prefix);
      ahead.clear();
      head = 0;
      tail = 0;
    }
  }

  private void saveEnds() {
    if (isEmpty()) {
      // As after a reload, so that every node uses the same keys.
      head = 0;
      tail = 0;
      store.delete(prefix);
    } else {
      store.put(prefix, new ByteWriter().varint(head).varint(tail).toBytes());
    }
  }

  private byte[] key(long index) {
    return new ByteWriter().raw(prefix).u64(index).toBytes();
  }
}
