package interisland.zone.delta;

import java.util.EnumSet;
import java.util.Set;
import java.util.function.Function;

/**
 * The model of which held names each transaction touches, and of how many records of which kind
 * each name loses and gains. A name tends to change as it did the last time.
 */
final class ShapeModel implements Model {
  static final Set<Column> COLUMNS =
      EnumSet.of(
          Column.HELD_OWNERS,
          Column.NEW_OWNERS,
          Column.TAG_HIGH,
          Column.TAG_MIDDLE,
          Column.TAG_LOW,
          Column.COUNTS,
          Column.KIND,
          Column.TYPE,
          Column.TTL);

  /** In a context, this stands for a new name in place of a held name's counts. */
  private static final int NEW_NAME = 256;

  private static final int MANY = 15;
  private static final int NO_KIND = 31;

  private final BusyTags tags = new BusyTags();
  private final Frequencies heldTable = new Frequencies(256);
  private final Frequencies newTable = new Frequencies(256);
  private final Frequencies countTable = new Frequencies(256);
  private final Frequencies kindTable = new Frequencies(256);
  private final Frequencies typeTable = new Frequencies(256);
  private final Frequencies ttlTable = new Frequencies(256);

  @Override
  public void code(RangeCoder coder, Function<Column, Field> columns) {
    Pass pass = new Pass(coder, columns);
    while (pass.heldOwners.remaining() > 0) {
      pass.transaction();
    }
  }

  /** One segment. It follows the order in which {@link ScriptWriter} writes. */
  private final class Pass {
    private final RangeCoder coder;
    private final Field heldOwners;
    private final Field newOwners;
    private final Field high;
    private final Field middle;
    private final Field low;
    private final Field counts;
    private final Field kinds;
    private final Field types;
    private final Field ttls;

    Pass(RangeCoder coder, Function<Column, Field> columns) {
      this.coder = coder;
      heldOwners = columns.apply(Column.HELD_OWNERS);
      newOwners = columns.apply(Column.NEW_OWNERS);
      high = columns.apply(Column.TAG_HIGH);
      middle = columns.apply(Column.TAG_MIDDLE);
      low = columns.apply(Column.TAG_LOW);
      counts = columns.apply(Column.COUNTS);
      kinds = columns.apply(Column.KIND);
      types = columns.apply(Column.TYPE);
      ttls = columns.apply(Column.TTL);
    }

    void transaction() {
      int held = number(heldOwners, heldTable, 0);
      int header = number(newOwners, newTable, Math.min(held, MANY));
      if (header % 2 == 1) {
        var _ = number(ttls, ttlTable, 1);
      }
      references(held);
      for (int at = 0; at < held; at++) {
        heldName(at, Math.min(held, MANY));
      }
      for (int left = header / 2; left > 0; left--) {
        int adds = number(counts, countTable, NEW_NAME + Math.min(held, MANY));
        var _ = additions(adds, NEW_NAME + Math.min(adds, MANY), 0);
      }
    }

    private void references(int count) {
      Field.require(count <= high.remaining());
      int[] set = tags.room(count);
      for (int at = 0, tag = 0; at < count && !coder.isReading(); at++) {
        tag += high.peek(at) << 16 | middle.peek(at) << 8 | low.peek(at);
        Field.require(tag < BusyTags.TAGS);
        set[at] = tag;
      }
      tags.code(coder, count);
      for (int at = 0, last = 0; at < count; last = tags.tag(at++)) {
        int step = tags.tag(at) - last;
        high.put(step >> 16);
        middle.put(step >> 8);
        low.put(step);
      }
    }

    /**
     * Codes one held name's edit. Its tag's note packs its last counts above the kind of its last
     * addition.
     */
    private void heldName(int at, int among) {
      int note = tags.note(at);
      int both = counts.code(coder, countTable.given(~(note << 4 | among)).given(0));
      int adds = both & 0xf;
      if (both == 0xff) {
        var _ = number(counts, countTable, 0);
        adds = number(counts, countTable, 1);
      }
      int kind = additions(adds, both, note & 0xff);
      tags.putBack(coder, at, both << 8 | (adds == 0 ? note & 0xff : 1 + (kind & 0x1f)), adds == 0);
    }

    /** Codes a name's additions, and returns the kind of the last. */
    private int additions(int count, int shape, int kindBefore) {
      int kind = NO_KIND;
      for (int left = count; left > 0; left--) {
        int context = (shape << 2 | Math.min(left, 3)) << 5 | (kind & 0x1f);
        kind = kinds.code(coder, kindTable.given(context << 6 | kindBefore).given(0));
        if ((kind & Guesses.OTHER_TYPE) != 0) {
          var _ = number(types, typeTable, (context >> 5) << 5 | (kind & 0x1c));
        }
        if ((kind & Guesses.OTHER_TTL) != 0) {
          var _ = number(ttls, ttlTable, 0);
        }
      }
      return kind;
    }

    /** Codes a varint byte by byte. Any that a script may hold fits an {@code int}. */
    private int number(Field field, Frequencies table, int context) {
      int value = 0;
      for (int shift = 0, last = 0; ; shift += 7) {
        last = field.code(coder, table.given(context << 8 | last).given(0));
        value |= (last & 0x7f) << shift;
        if (last < 0x80) {
          return value & Integer.MAX_VALUE;
        }
      }
    }
  }
}
