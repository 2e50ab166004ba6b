package interisland.zone.delta;

import java.util.Arrays;

/**
 * The model of a column of labels. They are too short for zstd's matches, so each bit is foretold
 * from none to three of the bytes before it, and the forecasts are mixed by weights that it learns.
 */
final class LabelModel {
  private static final int ORDERS = 4;
  private static final int PLACE_BITS = 17;

  /** Chances are in 4,096ths, and their log odds in 256ths. */
  private static final int ONE = 4096;

  private static final int MAX_ODDS = 2047;
  private static final int[] LOG_ODDS = new int[ONE];
  private static final int[] CHANCES = new int[2 * MAX_ODDS + 1];
  private static final int WEIGHT_BITS = 16;
  private static final int LEARNING_SHIFT = 11;

  /** A forecast has a weight of its own for having seen 0, 1, 2 or more bits. */
  private static final int CONFIDENCES = 4;

  static {
    Arrays.setAll(LOG_ODDS, at -> (int) (256 * StrictMath.log((at + 0.5) / (ONE - at - 0.5))));
    Arrays.setAll(
        CHANCES,
        at -> Math.clamp((int) (ONE / (1 + StrictMath.exp((MAX_ODDS - at) / 256.0))), 1, ONE - 1));
  }

  private final RangeCoder coder;
  private final int[] odds = new int[1 << PLACE_BITS];
  private final long[] weights = new long[ORDERS * CONFIDENCES];
  private final int[] places = new int[ORDERS];
  private final int[] chosen = new int[ORDERS];
  private final int[] forecasts = new int[ORDERS];

  private LabelModel(RangeCoder coder) {
    this.coder = coder;
    Arrays.fill(weights, (1 << WEIGHT_BITS) / 3);
  }

  static byte[] write(byte[] column) {
    RangeCoder out = RangeCoder.writer();
    new LabelModel(out).code(column);
    return out.finish();
  }

  static byte[] read(byte[] packed, int length) {
    byte[] column = new byte[length];
    new LabelModel(RangeCoder.reader(packed)).code(column);
    return column;
  }

  private void code(byte[] column) {
    int before = 0;
    for (int at = 0; at < column.length; at++) {
      int bits = 1;
      for (int mask = 0x80; mask > 0; mask >>= 1) {
        bits = 2 * bits + (bit((column[at] & mask) != 0, before, bits) ? 1 : 0);
      }
      column[at] = (byte) bits;
      before = (before << Byte.SIZE) | (bits & 0xff);
    }
  }

  /**
   * @param bits a one, and then the byte's bits so far
   */
  private boolean bit(boolean value, int before, int bits) {
    long sum = 0;
    for (int order = 0; order < ORDERS; order++) {
      int context = ((before & ~(-1 << (Byte.SIZE * order))) << Byte.SIZE) | bits;
      places[order] = (context * 0x9e3779b1 + order * 0x3c6ef372) >>> (Integer.SIZE - PLACE_BITS);
      int entry = odds[places[order]];
      forecasts[order] = LOG_ODDS[RangeCoder.chance(entry) / (RangeCoder.CERTAIN / ONE)];
      chosen[order] = order * CONFIDENCES + Math.min(CONFIDENCES - 1, RangeCoder.seen(entry));
      sum += weights[chosen[order]] * forecasts[order];
    }
    int chance = CHANCES[Math.clamp(sum >> WEIGHT_BITS, -MAX_ODDS, MAX_ODDS) + MAX_ODDS];
    boolean bit = coder.bit(value, chance * (RangeCoder.CERTAIN / ONE));
    int error = (bit ? ONE : 0) - chance;
    for (int order = 0; order < ORDERS; order++) {
      weights[chosen[order]] +=
          (forecasts[order] * error + (1 << (LEARNING_SHIFT - 1))) >> LEARNING_SHIFT;
      odds[places[order]] = RangeCoder.after(odds[places[order]], bit);
    }
    return bit;
  }
}
