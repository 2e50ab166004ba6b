package interisland.dtn.link;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;

/**
 * The sending half of a rateless code over a whole {@link Span}. The span is dealt into stripes,
 * which take turns, and each repair is a random sum within one. A cut of any length, anywhere,
 * costs every stripe alike, so it is made good by little more than it took.
 */
final class StripeEncoder {
  /** Bounds the work of one repair. */
  static final int MAX_STRIPE = 1024;

  /** Other stripes make the receiver start again, so their number changes reluctantly. */
  private static final int MIN_STRIPE = 16;

  /**
   * The last stripe takes this much longer than the first to get as many repairs. So they are
   * decoded one after another, and a relay passes on the first while it hears the rest.
   */
  private static final double STAGGER = 0.7;

  private final int session;
  private final Span span;
  private int shift;
  private long turn;

  StripeEncoder(int session, Span span) {
    this.session = session;
    this.span = span;
  }

  /** The span must not be empty, nor have gaps. */
  Frame.Spare repair(boolean staggered) {
    long size = span.size();
    while (size > (long) MAX_STRIPE << shift) {
      shift++;
    }
    while (shift > 0 && size < (long) MIN_STRIPE << shift) {
      shift--;
    }
    while (staggered && isSkipped()) {
      turn++;
    }
    long start = span.start() + Math.floorMod(turn - span.start(), 1 << shift);
    int count = (int) Math.ceilDiv(span.end() - start, 1 << shift);
    int seed = (int) (turn++ >> shift) & Frame.Spare.MAX_SEED;
    BitSet terms = Frame.Repair.terms(start >> shift, count, seed);
    Sum sum = new Sum();
    terms.stream().forEach(term -> sum.add(requireNonNull(span.get(start + (term << shift)))));
    return new Frame.Spare(session, start, shift, count, seed, sum.lengths(), sum.padded());
  }

  private boolean isSkipped() {
    long round = turn >> shift;
    double weight = 1 / (1 + STAGGER * (turn - (round << shift)) / (1 << shift));
    return (long) ((round + 1) * weight) == (long) (round * weight);
  }
}
