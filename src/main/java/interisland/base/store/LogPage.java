package interisland.base.store;

import interisland.base.codec.ByteReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The row of one page of an {@link IndexedLog}: {@link Items}, one for each slot. An item is a
 * count of hashes, the top five bytes of each, and the record. A record that was removed before its
 * page was full is left out, and its slot is blank.
 */
final class LogPage {
  private static final int HASH_BYTES = (Long.SIZE - IndexRun.PLACE_BITS) / Byte.SIZE;

  /** A bit for each blank slot. */
  final long blank;

  /** Whether the {@link Neighbours} have been told of its records. */
  boolean noted;

  private final byte[] row;

  /** For each slot, where its item starts and ends. */
  private final int[] bounds;

  LogPage(byte[] row, int slots) {
    this.row = row;
    bounds = new int[2 * slots];
    long blanks = 0;
    ByteReader in = new ByteReader(row);
    for (int slot = 0; slot < slots; slot++) {
      int start = in.skip(in.count(in.remaining()));
      bounds[2 * slot] = start;
      bounds[2 * slot + 1] = in.position();
      blanks |= recordStart(row, start) == in.position() ? 1L << slot : 0;
    }
    blank = blanks;
  }

  static byte[] item(byte[] record, long[] hashes) {
    byte[] item = new byte[1 + hashes.length * HASH_BYTES + record.length];
    int at = 0;
    item[at++] = (byte) hashes.length;
    for (long hash : hashes) {
      for (int shift = Long.SIZE - Byte.SIZE; shift >= IndexRun.PLACE_BITS; shift -= Byte.SIZE) {
        item[at++] = (byte) (hash >>> shift);
      }
    }
    System.arraycopy(record, 0, item, at, record.length);
    return item;
  }

  static byte[] blanked(byte[] item) {
    return Arrays.copyOf(item, recordStart(item, 0));
  }

  /** Null if the item is blank. */
  static byte @Nullable [] recordOf(byte[] item) {
    int start = recordStart(item, 0);
    return start == item.length ? null : Arrays.copyOfRange(item, start, item.length);
  }

  private static int recordStart(byte[] bytes, int item) {
    return item + 1 + Byte.toUnsignedInt(bytes[item]) * HASH_BYTES;
  }

  /** Null if the slot is blank. */
  byte @Nullable [] record(int slot) {
    return (blank >>> slot & 1) != 0
        ? null
        : Arrays.copyOfRange(row, recordStart(row, bounds[2 * slot]), bounds[2 * slot + 1]);
  }

  int slots() {
    return bounds.length / 2;
  }

  int hashes(int slot) {
    return Byte.toUnsignedInt(row[bounds[2 * slot]]);
  }

  /** One of a slot's hashes, with zeros for the bits that the index does not keep. */
  long hash(int slot, int index) {
    int at = bounds[2 * slot] + 1 + index * HASH_BYTES;
    long hash = 0;
    for (int i = 0; i < HASH_BYTES; i++) {
      hash = hash << Byte.SIZE | Byte.toUnsignedLong(row[at + i]);
    }
    return hash << IndexRun.PLACE_BITS;
  }
}
