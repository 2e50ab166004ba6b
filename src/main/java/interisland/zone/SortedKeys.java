package interisland.zone;

import interisland.base.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of byte strings in unsigned order: a page of a B+ tree, which shares all but a
 * path with its next version. Unlike a library set, it has no object for each key, and a search
 * allocates nothing. Pages shrink and go, but never merge.
 */
final class SortedKeys {
  static final SortedKeys EMPTY = new SortedKeys(List.of(), List.of());

  private static final int PAGE_KEYS = 32;

  /** The keys, end to end. Above the leaves, each is the first key of a child. */
  private final byte[] bytes;

  /** Where each key starts, and then where the last one ends. */
  private final int[] starts;

  private final SortedKeys[] children;

  private SortedKeys(List<byte[]> keys, List<SortedKeys> children) {
    ByteWriter out = new ByteWriter();
    starts = new int[keys.size() + 1];
    for (int i = 0; i < keys.size(); i++) {
      starts[i + 1] = out.raw(keys.get(i)).size();
    }
    bytes = out.toBytes();
    this.children = children.toArray(SortedKeys[]::new);
  }

  /** Sorts the list, whose keys must all differ. */
  static SortedKeys of(List<byte[]> keys) {
    keys.sort(Arrays::compareUnsigned);
    return root(pages(keys, List.of()));
  }

  SortedKeys with(byte[] key) {
    return root(change(key, true));
  }

  SortedKeys without(byte[] key) {
    return root(change(key, false));
  }

  /**
   * Copies the last key that is not after the given one, and returns its length, or 0 if there is
   * none. The two arrays may be the same.
   */
  int floor(byte[] key, int length, byte[] into) {
    SortedKeys page = this;
    int at = place(key, length);
    while (at >= 0 && !page.isLeaf()) {
      page = page.children[at];
      at = page.place(key, length);
    }
    if (at < 0) {
      return 0;
    }
    int found = page.starts[at + 1] - page.starts[at];
    System.arraycopy(page.bytes, page.starts[at], into, 0, found);
    return found;
  }

  byte @Nullable [] first() {
    return size() == 0 ? null : key(0);
  }

  /** The pages that take this one's place. */
  private List<SortedKeys> change(byte[] key, boolean present) {
    int at = place(key, key.length);
    if (!isLeaf()) {
      int child = Math.max(at, 0);
      List<SortedKeys> next = new ArrayList<>(Arrays.asList(children));
      next.addAll(child, next.remove(child).change(key, present));
      return parents(next);
    }
    List<byte[]> keys = new ArrayList<>(size() + 1);
    for (int i = 0; i < size(); i++) {
      keys.add(key(i));
    }
    if (at >= 0 && Arrays.equals(keys.get(at), key)) {
      keys.remove(at--);
    }
    if (present) {
      keys.add(at + 1, key);
    }
    return pages(keys, List.of());
  }

  /** The index of this page's last key that is not after the given one, or -1. */
  private int place(byte[] key, int length) {
    int low = 0;
    for (int high = size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (Arrays.compareUnsigned(bytes, starts[middle], starts[middle + 1], key, 0, length) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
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
          new SortedKeys(
              keys.subList(from, to), children.isEmpty() ? children : children.subList(from, to)));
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
