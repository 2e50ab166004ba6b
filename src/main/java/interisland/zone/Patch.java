package interisland.zone;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.dns.Wire;
import java.util.Arrays;

/**
 * Stands among {@link WrittenEntries} for a large entry that has changed in one place. Without it,
 * a set that grows by a record at a time would write its whole length to disk for each.
 *
 * <p>A patch is the entry's key, the flag {@link Node#PATCH}, how many bytes stay at the start and
 * at the end of the entry before it (4 bytes each), and the bytes between those.
 */
final class Patch {
  /** A smaller entry is always noted whole. */
  static final int MIN_ENTRY_BYTES = 4 << 10;

  /**
   * A patch has at least this share of its entry. Redoing it copies the whole entry, and a
   * checkpoint falls due by the size of what is to be redone.
   */
  private static final int LEAST_SHARE_DIVISOR = 32;

  private Patch() {}

  /** The patch from one entry to the next, or {@code after} itself if a patch is of no use. */
  static Node between(byte[] before, Node after) {
    byte[] bytes = after.bytes();
    int size = after.recordsTo();
    int mostKept = Math.min(before.length, size - size / LEAST_SHARE_DIVISOR);
    int head = Arrays.mismatch(before, 0, mostKept, bytes, 0, mostKept);
    head = head < 0 ? mostKept : head;
    int tail = 0;
    // Halving steps, so that the comparing is done in long runs.
    for (int step = Integer.highestOneBit(mostKept); step > 0; step /= 2) {
      int more = tail + step;
      if (head + more <= mostKept
          && Arrays.equals(
              before,
              before.length - more,
              before.length - tail,
              bytes,
              size - more,
              size - tail)) {
        tail = more;
      }
    }
    ByteWriter out =
        new ByteWriter().raw(bytes, 0, 1 + after.keyLength()).u8(Node.PATCH).u32(head).u32(tail);
    if (head + tail <= out.size() || size - head - tail > ZoneEditor.MAX_CHANGE_BYTES) {
      return after;
    }
    out.raw(bytes, head, size - head - tail);
    Node patch = new Node();
    System.arraycopy(out.array(), 0, patch.reserve(out.size()), 0, out.size());
    return patch;
  }

  static boolean isAt(byte[] entries, int start) {
    return entries[flagsAt(entries, start)] == Node.PATCH;
  }

  /** Turns the entry before a patch into the one after it, which the caller is to parse. */
  static void apply(byte[] entries, int start, int length, Node entry) {
    int at = flagsAt(entries, start) + 1;
    int head = Wire.u32(entries, at);
    int tail = Wire.u32(entries, at + Integer.BYTES);
    int from = at + 2 * Integer.BYTES;
    int middle = start + length - from;
    int before = entry.recordsTo();
    if (head + tail > before) {
      throw new MalformedException("a patch does not fit its entry");
    }
    byte[] bytes = entry.extend(head + middle + tail - before);
    System.arraycopy(bytes, before - tail, bytes, head + middle, tail);
    System.arraycopy(entries, from, bytes, head, middle);
  }

  private static int flagsAt(byte[] entries, int start) {
    return start + 1 + (entries[start] & 0xff);
  }
}
