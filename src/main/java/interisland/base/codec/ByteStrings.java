package interisland.base.codec;

import java.util.Arrays;
import java.util.List;

/** Sorts many byte strings. A comparison sort would wait for memory at almost every step. */
public final class ByteStrings {
  private static final int FEW = 64;

  private ByteStrings() {}

  /** Sorts into unsigned, lexicographic order. */
  public static void sort(List<byte[]> strings) {
    byte[][] all = strings.toArray(byte[][]::new);
    sort(all, 0, all.length, 0);
    for (int i = 0; i < all.length; i++) {
      strings.set(i, all[i]);
    }
  }

  /** Sorts strings that share their first {@code agreed} bytes, by the next four as a number. */
  private static void sort(byte[][] all, int from, int to, int agreed) {
    if (to - from <= FEW || all[from].length <= agreed) {
      Arrays.sort(all, from, to, Arrays::compareUnsigned);
      return;
    }
    byte[][] before = Arrays.copyOfRange(all, from, to);
    long[] order = new long[before.length];
    Arrays.setAll(
        order, i -> (long) (word(before[i], agreed) ^ Integer.MIN_VALUE) << Integer.SIZE | i);
    Arrays.sort(order);
    for (int i = 0, start = 0; i < order.length; i++) {
      all[from + i] = before[(int) order[i]];
      if (i + 1 == order.length || order[i + 1] >> Integer.SIZE != order[i] >> Integer.SIZE) {
        sort(all, from + start, from + i + 1, agreed + Integer.BYTES);
        start = i + 1;
      }
    }
  }

  /** Four bytes of a string as a number. Zeros stand for what lies past its end. */
  private static int word(byte[] string, int from) {
    int word = 0;
    for (int at = from; at < from + Integer.BYTES; at++) {
      word = word << Byte.SIZE | (at < string.length ? string[at] & 0xff : 0);
    }
    return word;
  }
}
