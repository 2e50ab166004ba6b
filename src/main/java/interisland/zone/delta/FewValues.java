package interisland.zone.delta;

import interisland.base.codec.ByteWriter;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * The model of a column that holds few different bytes. Most of them are worth a bit or less, and
 * zstd spends a whole bit on each at the least.
 */
final class FewValues {
  private static final int MOST = 32;

  /** The column's different bytes, the commonest first. */
  private final byte[] values;

  /** Whether each byte's odds depend on the one before it. */
  private final boolean chained;

  private FewValues(byte[] values, boolean chained) {
    this.values = values;
    this.chained = chained;
  }

  /** The models that can code this column. */
  static FewValues[] candidates(byte[] column) {
    int[] counts = new int[256];
    for (byte value : column) {
      counts[value & 0xff]++;
    }
    ByteWriter found = new ByteWriter();
    IntStream.range(0, counts.length)
        .filter(value -> counts[value] > 0)
        .boxed()
        .sorted(Comparator.comparingInt(value -> -counts[value]))
        .forEach(found::u8);
    byte[] values = found.toBytes();
    return values.length == 0 || values.length > MOST
        ? new FewValues[0]
        : new FewValues[] {new FewValues(values, false), new FewValues(values, true)};
  }

  byte[] write(byte[] column) {
    RangeCoder out = RangeCoder.writer();
    var _ = out.uniform((values.length - 1) * 2 + (chained ? 1 : 0), 2 * MOST);
    int[] ranks = new int[256];
    for (int rank = 0; rank < values.length; rank++) {
      ranks[out.uniform(values[rank] & 0xff, ranks.length)] = rank;
    }
    int[] odds = newOdds();
    int rank = 0;
    for (byte value : column) {
      rank = code(out, odds, rank, ranks[value & 0xff]);
    }
    return out.finish();
  }

  static byte[] read(byte[] packed, int length) {
    RangeCoder in = RangeCoder.reader(packed);
    int header = in.uniform(0, 2 * MOST);
    byte[] values = new byte[header / 2 + 1];
    for (int rank = 0; rank < values.length; rank++) {
      values[rank] = (byte) in.uniform(0, 256);
    }
    FewValues model = new FewValues(values, header % 2 == 1);
    int[] odds = model.newOdds();
    byte[] column = new byte[length];
    for (int at = 0, rank = 0; at < length; at++) {
      rank = model.code(in, odds, rank, 0);
      column[at] = values[rank];
    }
    return column;
  }

  private int[] newOdds() {
    return new int[values.length * (chained ? values.length : 1)];
  }

  private int code(RangeCoder coder, int[] odds, int previous, int rank) {
    int count = values.length;
    return coder.unary(rank, count - 1, odds, chained ? previous * count : 0, count);
  }
}
