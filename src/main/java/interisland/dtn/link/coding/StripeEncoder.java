package interisland.dtn.link.coding;

import static java.util.Objects.requireNonNull;

import interisland.dtn.link.frame.Frame;
import interisland.dtn.link.frame.Sizes;
import java.util.BitSet;

/**
 * The sending half of a rateless code over a whole {@link Span}. The span is dealt into stripes,
 * which take turns, and each repair is a random sum within one. A cut of any length, anywhere,
 * costs every stripe alike, so it is made good by little more than it took.
 */
public final class StripeEncoder {

  /** Other stripes make the receiver start again, so their number changes reluctantly. */
  private static final int MIN_STRIPE = 16;

  /**
   * The last stripe takes this much longer than the first to get as many repairs. So they are
   * decoded one after another, and a relay passes on the first while it hears the rest.
   */
  private static final double STAGGER = 0.7;

  /**
   * The first repairs cover only the oldest symbols, and each reaches at least so many further. So
   * the receiver applies the start of a backlog while the rest is repaired.
   */
  private static final int MIN_STRIDE = 10;

  /** About how fast a gateway applies a backlog. On a thin link, the repairs keep up with that. */
  private static final long APPLIED_BITS_PER_S = 20_000_000;

  private final int session;
  private final Span span;
  private int shift;
  private long turn;

  /** No repair has covered the symbols from this one on. */
  private long front;

  public StripeEncoder(int session, Span span) {
    this.session = session;
    this.span = span;
  }

  /**
   * The span must not be empty, nor have gaps.
   *
   * @param staggered whether there is time to make good some symbols ahead of the others
   */
  public Frame.Spare repair(boolean staggered, long bitsPerSecond) {
    long size = span.size();
    while (size > (long) Sizes.MAX_STRIPE << shift) {
      shift++;
    }
    while (shift > 0 && size < (long) MIN_STRIPE << shift) {
      shift--;
    }
    long stride = Math.max(MIN_STRIDE, APPLIED_BITS_PER_S / bitsPerSecond);
    long reached = Math.max(front + stride, span.start() + ((long) MIN_STRIPE << shift));
    front = staggered ? Math.min(span.end(), reached) : span.end();
    while (staggered && front == span.end() && isSkipped()) {
      turn++;
    }
    long start = span.start() + Math.floorMod(turn - span.start(), 1 << shift);
    int count = (int) Math.ceilDiv(front - start, 1 << shift);
    int seed = (int) (turn++ >> shift) & Frame.Spare.MAX_SEED;
    BitSet terms = Frame.Repair.terms(start >> shift, count, seed);
    Sum sum = new Sum();
    terms.stream().forEach(term -> sum.add(requireNonNull(span.get(start + (term << shift)))));
    return new Frame.Spare(session, start, shift, count, seed, sum.lengths(), sum.padded());
  }

  /** An earlier sender may have repaired the oldest symbols, so none comes before the others. */
  public void coverAll() {
    front = span.end();
  }

  private boolean isSkipped() {
    long round = turn >> shift;
    double weight = 1 / (1 + STAGGER * (turn - (round << shift)) / (1 << shift));
    return (long) ((round + 1) * weight) == (long) (round * weight);
  }
}
