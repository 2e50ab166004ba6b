package interisland.zone;

import interisland.base.codec.ByteStrings;
import interisland.base.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An immutable set of byte strings in unsigned order: a page of a B+ tree, which shares all but a
 * path with its next version. Unlike a library set, it has no object for each key, and a search
 * allocates nothing. Pages shrink and go, but never merge.
 */
final class SortedKeys {
  static final SortedKeys EMPTY = page(List.of(), List.of());

  private static final int PAGE_KEYS = 32;

  /** The keys, end to end. Above the leaves, each is the first key of a child. */
  private final byte[] bytes;

  /** Where each key starts, and then where the last one ends. */
  private final int[] starts;

  private final SortedKeys[] children;

  private SortedKeys(byte[] bytes, int[] starts, SortedKeys[] children) {
    this.bytes = bytes;
    this.starts = starts;
    this.children = children;
  }

  private static SortedKeys page(List<byte[]> keys, List<SortedKeys> children) {
    ByteWriter out = new ByteWriter();
    int[] starts = new int[keys.size() + 1];
    for (int i = 0; i < keys.size(); i++) {
      starts[i + 1] = out.raw(keys.get(i)).size();
    }
    return new SortedKeys(out.toBytes(), starts, children.toArray(SortedKeys[]::new));
  }

  /** Sorts the list, whose keys must all differ. */
  static SortedKeys of(List<byte[]> keys) {
    ByteStrings.sort(keys);
    return root(pages(keys, List.of()));
  }

  SortedKeys with(byte[] key) {
    return root(change(key, true));
  }

  SortedKeys without(byte[] key) {
    return root(change(key, false));
  }

  /** A search for the last key that is not after a given one, which can pause at each step. */
  static final class Search {
    /** Stands for the size of a page that has not been read yet. */
    private static final int UNREAD = Integer.MAX_VALUE;

    private final byte[] key;
    private int length;
    private SortedKeys page = EMPTY;

    /** The page's keys before this one are not after the given key. */
    private int low;

    /** The page's keys from this one on are after the given key. */
    private int high;

    /** Keeps the compiler from dropping the reads. */
    @SuppressWarnings("UnusedVariable")
    private int fetched;

    /** The array holds the given key, and in the end the one that was found. */
    Search(byte[] key) {
      this.key = key;
    }

    void start(SortedKeys root, int keyLength) {
      length = keyLength;
      page = root;
      low = 0;
      high = root.size();
    }

    /** Reads the memory that the next comparison needs. Call it before each. */
    void fetch() {
      if (low < high) {
        high = Math.min(high, page.size());
        fetched = page.bytes[page.starts[(low + high) >>> 1]] + page.children.length;
      }
    }

    /** Makes one comparison, unless the search has ended, and says whether more are needed. */
    boolean compare() {
      if (low == high) {
        return false;
      }
      int middle = (low + high) >>> 1;
      // All bits are set if the middle key is after. A branch here would be guessed wrong half the
      // time.
      int after = -page.compare(middle, key, length) >> 31;
      low += (middle + 1 - low) & ~after;
      high += (middle - high) & after;
      if (low == high && low > 0 && !page.isLeaf()) {
        page = page.children[low - 1];
        low = 0;
        high = UNREAD;
      }
      return low < high;
    }

    /** Ends the search, and returns the found key's length, or 0 if there is none. */
    int finish() {
      do {
        fetch();
      } while (compare());
      SortedKeys leaf = page;
      page = EMPTY;
      if (low == 0) {
        return 0;
      }
      int found = leaf.starts[low] - leaf.starts[low - 1];
      System.arraycopy(leaf.bytes, leaf.starts[low - 1], key, 0, found);
      return found;
    }
  }

  /** The pages that take this one's place. */
  private List<SortedKeys> change(byte[] key, boolean present) {
    int at = place(key, key.length);
    if (!isLeaf()) {
      int child = Math.max(at, 0);
      return replace(child, children[child].change(key, present));
    }
    if (present == (at >= 0 && hasAt(at, key, key.length))) {
      return List.of(this);
    }
    SortedKeys next = present ? inserted(at + 1, key) : removed(at);
    return next.size() > 0 && next.size() <= PAGE_KEYS
        ? List.of(next)
        : pages(IntStream.range(0, next.size()).mapToObj(next::key).toList(), List.of());
  }

  /**
   * Puts pages in a child's place. Most changes keep the child's first key, and this page's keys
   * are then shared.
   */
  private List<SortedKeys> replace(int child, List<SortedKeys> pages) {
    if (pages.size() == 1 && hasAt(child, pages.getFirst().bytes, pages.getFirst().starts[1])) {
      SortedKeys[] next = children.clone();
      next[child] = pages.getFirst();
      return List.of(new SortedKeys(bytes, starts, next));
    }
    List<SortedKeys> next = new ArrayList<>(Arrays.asList(children));
    next.remove(child);
    next.addAll(child, pages);
    return parents(next);
  }

  private SortedKeys inserted(int at, byte[] key) {
    byte[] next = Arrays.copyOf(bytes, bytes.length + key.length);
    System.arraycopy(key, 0, next, starts[at], key.length);
    System.arraycopy(bytes, starts[at], next, starts[at] + key.length, bytes.length - starts[at]);
    int[] places = Arrays.copyOf(starts, starts.length + 1);
    for (int i = at; i < starts.length; i++) {
      places[i + 1] = starts[i] + key.length;
    }
    return new SortedKeys(next, places, children);
  }

  private SortedKeys removed(int at) {
    int length = starts[at + 1] - starts[at];
    byte[] next = Arrays.copyOf(bytes, bytes.length - length);
    System.arraycopy(bytes, starts[at + 1], next, starts[at], next.length - starts[at]);
    int[] places = Arrays.copyOf(starts, starts.length - 1);
    for (int i = at; i < places.length; i++) {
      places[i] = starts[i + 1] - length;
    }
    return new SortedKeys(next, places, children);
  }

  private boolean hasAt(int index, byte[] key, int length) {
    return Arrays.equals(bytes, starts[index], starts[index + 1], key, 0, length);
  }

  /** The index of this page's last key that is not after the given one, or -1. */
  private int place(byte[] key, int length) {
    int low = 0;
    for (int high = size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (compare(middle, key, length) > 0) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low - 1;
  }

  private int compare(int index, byte[] key, int length) {
    return Arrays.compareUnsigned(bytes, starts[index], starts[index + 1], key, 0, length);
  }

  private static SortedKeys root(List<SortedKeys> pages) {
    if (pages.size() > 1) {
      return root(parents(pages));
    }
    SortedKeys root = pages.isEmpty() ? EMPTY : pages.getFirst();
    return root.children.length == 1 ? root(List.of(root.children)) : root;
  }

  private static List<SortedKeys> parents(List<SortedKeys> pages) {
    return pages(pages.stream().map(page -> page.key(0)).toList(), pages);
  }

  /** Deals keys evenly into as few pages as hold them. Leaves have no children. */
  private static List<SortedKeys> pages(List<byte[]> keys, List<SortedKeys> children) {
    List<SortedKeys> pages = new ArrayList<>();
    for (int from = 0, left = Math.ceilDiv(keys.size(), PAGE_KEYS); left > 0; left--) {
      int to = from + (keys.size() - from) / left;
      pages.add(
          page(keys.subList(from, to), children.isEmpty() ? children : children.subList(from, to)));
      from = to;
    }
    return pages;
  }

  private boolean isLeaf() {
    return children.length == 0;
  }

  private int size() {
    return starts.length - 1;
  }

  private byte[] key(int index) {
    return Arrays.copyOfRange(bytes, starts[index], starts[index + 1]);
  }
}
