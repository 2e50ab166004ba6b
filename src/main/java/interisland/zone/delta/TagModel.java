package interisland.zone.delta;

import interisland.base.codec.ByteReader;
import interisland.base.codec.MalformedException;
import interisland.dns.Name;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * The model of a segment's references to held names. A tag is random, but a busy name's comes
 * again, and a transaction's tags are sorted, so the steps between them have a likely size.
 */
final class TagModel {
  static final Set<Column> COLUMNS =
      EnumSet.of(Column.TAG_HIGH, Column.TAG_MIDDLE, Column.TAG_LOW, Column.ANCHOR_TAG);

  private static final int TAGS = 1 << Name.TAG_BITS;

  /** Odds differ by how many of a transaction's tags are left, up to so many. */
  private static final int LEFT = 8;

  private static final int PLACES = 12;

  private final RangeCoder coder;
  private final int[] repeatOdds = new int[LEFT];
  private final int[] placeOdds = new int[Integer.SIZE];
  private final int[] stepOdds = new int[LEFT * PLACES];

  /** The different tags so far. Busy names tend to be early. */
  private final int[] seen;

  /** A writer's index of {@link #seen}. */
  private final Map<Integer, Integer> places = new HashMap<>();

  private int count;

  private TagModel(RangeCoder coder, int tags) {
    this.coder = coder;
    this.seen = new int[tags];
  }

  /**
   * Writes the {@link #COLUMNS}, or reads into them. Throws {@link MalformedException} if they do
   * not agree with each other and with {@link Column#HELD_OWNERS}.
   */
  static void code(RangeCoder coder, Function<Column, byte[]> columns) {
    byte[] high = columns.apply(Column.TAG_HIGH);
    byte[] middle = columns.apply(Column.TAG_MIDDLE);
    byte[] low = columns.apply(Column.TAG_LOW);
    byte[] anchors = columns.apply(Column.ANCHOR_TAG);
    require(
        middle.length == high.length
            && low.length == high.length
            && anchors.length % Tags.BYTES == 0);
    ByteReader counts = new ByteReader(columns.apply(Column.HELD_OWNERS));
    TagModel model = new TagModel(coder, high.length);
    for (int at = 0; at < high.length; ) {
      for (int left = counts.count(high.length - at), last = 0; left > 0; left--, at++) {
        int step = model.tag(last + join(high[at], middle[at], low[at]), last, left) - last;
        high[at] = (byte) (step >> 16);
        middle[at] = (byte) (step >> 8);
        low[at] = (byte) step;
        last += step;
      }
    }
    model = new TagModel(coder, anchors.length / Tags.BYTES);
    for (int at = 0; at < anchors.length; at += Tags.BYTES) {
      int tag = model.tag(join(anchors[at], anchors[at + 1], anchors[at + 2]), 0, 1);
      anchors[at] = (byte) (tag >> 16);
      anchors[at + 1] = (byte) (tag >> 8);
      anchors[at + 2] = (byte) tag;
    }
  }

  /** Codes the lowest of so many tags, of which none is below the floor. */
  private int tag(int tag, int floor, int left) {
    require(tag < TAGS);
    int context = Math.min(left, LEFT) - 1;
    int place = coder.isReading() ? count : places.computeIfAbsent(tag, _ -> count);
    if (count > 0 && coder.bit(place < count, repeatOdds, context)) {
      int repeated = seen[place(place)];
      require(repeated >= floor);
      return repeated;
    }
    int room = TAGS - floor;
    int unit = Math.ceilDiv(room, 2 * left - 1);
    int units =
        coder.unary((tag - floor) / unit, (room - 1) / unit, stepOdds, context * PLACES, PLACES);
    int from = floor + units * unit;
    seen[count] = from + coder.uniform(tag - from, Math.min(unit, TAGS - from));
    return seen[count++];
  }

  /** Codes how many binary digits fewer a place has than the last, and then those digits. */
  private int place(int place) {
    int most = log2(count);
    int digits = most - coder.unary(most - log2(place + 1), most, placeOdds, 0, placeOdds.length);
    int first = (1 << digits) - 1;
    return first + coder.uniform(place - first, Math.min(1 << digits, count - first));
  }

  private static int log2(int number) {
    return Integer.SIZE - 1 - Integer.numberOfLeadingZeros(number);
  }

  private static int join(byte high, byte middle, byte low) {
    return (high & 0xff) << 16 | (middle & 0xff) << 8 | (low & 0xff);
  }

  private static void require(boolean holds) {
    if (!holds) {
      throw new MalformedException("a segment's references do not fit together");
    }
  }
}
