package interisland.zone.delta;

import interisland.base.codec.ByteReader;
import interisland.base.codec.MalformedException;
import interisland.dns.Name;
import interisland.zone.Prefetcher;
import java.util.function.Function;

/**
 * Reads a segment's references to held names a batch ahead of the rest, which needs no state, so
 * that the table can fetch a whole batch's memory at once.
 */
final class Tags {
  static final int BYTES = Name.TAG_BITS / Byte.SIZE;

  private static final int BATCH = Prefetcher.WRITER_NAMES;

  private static final class Batch {
    final int[] tags = new int[BATCH];
    int count;
    int taken;

    boolean isSpent() {
      return taken == count;
    }

    void begin(Held held, int filled) {
      if (filled == 0) {
        throw new MalformedException("a segment has too few references");
      }
      count = filled;
      taken = 0;
      held.expect(tags, count);
    }
  }

  private final ByteReader counts;
  private final ByteReader high;
  private final ByteReader middle;
  private final ByteReader low;
  private final ByteReader anchorTags;
  private final Batch owners = new Batch();
  private final Batch anchors = new Batch();
  private int leftInTransaction;
  private int lastTag;

  /** Takes a reader of its own for each column. */
  Tags(Function<Column, ByteReader> columns) {
    counts = columns.apply(Column.HELD_OWNERS);
    high = columns.apply(Column.TAG_HIGH);
    middle = columns.apply(Column.TAG_MIDDLE);
    low = columns.apply(Column.TAG_LOW);
    anchorTags = columns.apply(Column.ANCHOR_TAG);
  }

  int nextOwner(Held held) {
    if (owners.isSpent()) {
      int filled = 0;
      while (filled < BATCH && high.remaining() > 0) {
        while (leftInTransaction == 0) {
          leftInTransaction = counts.count(ScriptReader.MAX_EDITS);
          lastTag = 0;
        }
        leftInTransaction--;
        lastTag += high.u8() << 16 | middle.u8() << 8 | low.u8();
        if (lastTag >>> Name.TAG_BITS != 0) {
          throw new MalformedException("a reference is out of range");
        }
        owners.tags[filled++] = lastTag;
      }
      owners.begin(held, filled);
    }
    return owners.tags[owners.taken++];
  }

  int nextAnchor(Held held) {
    if (anchors.isSpent()) {
      int filled = 0;
      while (filled < BATCH && anchorTags.remaining() > 0) {
        anchors.tags[filled++] = anchorTags.u8() << 16 | anchorTags.u16();
      }
      anchors.begin(held, filled);
    }
    return anchors.tags[anchors.taken++];
  }
}
