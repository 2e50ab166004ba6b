package interisland.base.store;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A first-in, first-out queue of small items, many to a row. Unlike a {@link StoredQueue} it must
 * be flushed. Keep one object for a prefix, and make a new one after the store was replaced. The
 * store's writer owns it.
 */
public final class PagedQueue {
  private static final int PAGE_ITEMS = 64;
  private static final int MAX_UNSAVED_PAGES = 64;

  private final Store store;
  private final byte[] prefix;
  private long head;
  private long tail;
  private boolean changed;

  /** The items after the last full page. They are stored with the queue's ends. */
  private List<byte[]> open = new ArrayList<>();

  /** Full pages wait here for a flush, so that one which is taken before then is never written. */
  private final Map<Long, List<byte[]>> unsaved = new TreeMap<>();

  private long lastRead = -1;
  private List<byte[]> lastReadItems = List.of();

  /** No other table's key may start with the prefix. */
  public PagedQueue(Store store, byte[] prefix) {
    this.store = store;
    this.prefix = prefix;
    byte[] ends = store.get(prefix);
    if (ends != null) {
      ByteReader in = new ByteReader(ends);
      head = in.varint();
      tail = in.varint();
      open = Items.read(in);
    }
  }

  public boolean isEmpty() {
    return head == tail;
  }

  public long size() {
    return tail - head;
  }

  public void add(byte[] item) {
    changed = true;
    open.add(item);
    if (++tail % PAGE_ITEMS == 0) {
      unsaved.put(tail / PAGE_ITEMS - 1, open);
      open = new ArrayList<>(PAGE_ITEMS);
      if (unsaved.size() > MAX_UNSAVED_PAGES) {
        savePages();
      }
    }
  }

  /** The item that has this many before it. */
  public byte[] get(long index) {
    long number = head + Objects.checkIndex(index, size());
    return page(number / PAGE_ITEMS).get((int) (number % PAGE_ITEMS));
  }

  /**
   * Visits the items of a queue that has not changed since this object was made. Any thread may
   * call. It may pass over some if the store has been replaced.
   */
  public void forEachStored(Consumer<byte[]> visitor) {
    for (long page = head / PAGE_ITEMS; page <= tail / PAGE_ITEMS; page++) {
      byte[] row = page == tail / PAGE_ITEMS ? Items.join(open) : store.get(key(page));
      List<byte[]> items = row == null ? List.of() : Items.read(new ByteReader(row));
      for (long slot = Math.max(0, head - page * PAGE_ITEMS); slot < items.size(); slot++) {
        visitor.accept(items.get((int) slot));
      }
    }
  }

  private List<byte[]> page(long page) {
    if (page == tail / PAGE_ITEMS) {
      return open;
    }
    if (page != lastRead) {
      List<byte[]> items = unsaved.get(page);
      lastReadItems =
          items != null ? items : Items.read(new ByteReader(requireNonNull(store.get(key(page)))));
      lastRead = page;
    }
    return lastReadItems;
  }

  public byte[] take() {
    byte[] item = get(0);
    changed = true;
    if (++head % PAGE_ITEMS == 0 && unsaved.remove(head / PAGE_ITEMS - 1) == null) {
      store.delete(key(head / PAGE_ITEMS - 1));
    }
    if (isEmpty()) {
      startOver();
    }
    return item;
  }

  public void clear() {
    if (!isEmpty()) {
      store.deletePrefix(prefix);
      startOver();
    }
  }

  /** An empty queue has no row, so it must number its items as a new object would. */
  private void startOver() {
    head = 0;
    tail = 0;
    lastRead = -1;
    open.clear();
    unsaved.clear();
  }

  /** Writes what is only in memory. The rows are then the same however often it was called. */
  public void flush() {
    savePages();
    if (changed && isEmpty()) {
      store.delete(prefix);
    } else if (changed) {
      store.put(prefix, Items.write(new ByteWriter().varint(head).varint(tail), open));
    }
    changed = false;
  }

  private void savePages() {
    unsaved.forEach((page, items) -> store.put(key(page), Items.join(items)));
    unsaved.clear();
  }

  private byte[] key(long page) {
    return new ByteWriter().raw(prefix).u64(page).toBytes();
  }
}
