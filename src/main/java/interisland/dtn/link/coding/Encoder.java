package interisland.dtn.link.coding;

import interisland.dtn.link.frame.Frame;
import interisland.dtn.link.frame.Sizes;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;

/**
 * The sending half of a sliding-window erasure code: each repair is a random sum of the latest
 * symbols. Any n repairs, and two more on average, make up for any n symbols lost among those they
 * cover, so a long burst needs no blocks that wait to fill.
 */
public final class Encoder {

  /** A symbol that this many repairs have covered has had its chance. */
  private static final int MAX_COVER = 768;

  /** The receiver remembers symbols for longer than this. */
  public static final long MAX_AGE_MS = 300_000;

  private record Symbol(byte[] bytes, long repairsBefore, long addedAt) {}

  private final int session;
  private final Deque<Symbol> window = new ArrayDeque<>();
  private long start;
  private long repairs;

  public Encoder(int session, long start) {
    this.session = session;
    this.start = start;
  }

  public void add(byte[] symbol, long now) {
    window.add(new Symbol(symbol, repairs, now));
    retireBelow(end() - Sizes.MAX_WINDOW);
  }

  public long start() {
    return start;
  }

  public long end() {
    return start + window.size();
  }

  /** How many symbols a repair would cover now. */
  public int size(long now) {
    while (!window.isEmpty()
        && (repairs - window.getFirst().repairsBefore() >= MAX_COVER
            || now - window.getFirst().addedAt() > MAX_AGE_MS)) {
      retireBelow(start + 1);
    }
    return window.size();
  }

  /** How long the oldest symbol has been in the window, or 0. */
  public long ageMs(long now) {
    return window.isEmpty() ? 0 : Math.abs(now - window.getFirst().addedAt());
  }

  public void retireBelow(long sequence) {
    for (; start < sequence && !window.isEmpty(); start++) {
      window.removeFirst();
    }
  }

  /** The window must not be empty. */
  public Frame.Repair repair() {
    return repairBelow(end());
  }

  /** Leaves out the symbols from this one on. At least one must be left. */
  public Frame.Repair repairBelow(long sequence) {
    int count = (int) (sequence - start);
    int seed = (int) (repairs++ & 0xffff);
    BitSet terms = Frame.Repair.terms(start, count, seed);
    Sum sum = new Sum();
    int offset = 0;
    for (Symbol symbol : window) {
      if (terms.get(offset++)) {
        sum.add(symbol.bytes());
      }
    }
    return new Frame.Repair(session, start, count, seed, sum.lengths(), sum.padded());
  }
}
