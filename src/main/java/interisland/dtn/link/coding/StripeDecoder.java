package interisland.dtn.link.coding;

import interisland.dtn.link.frame.Frame;
import interisland.dtn.link.frame.Ranges;
import interisland.dtn.link.frame.Sizes;
import java.util.HashMap;
import java.util.Map;

/**
 * The receiving half of the code of {@link StripeEncoder}. A stripe has a {@link Decoder} only
 * while it lacks a symbol.
 */
public final class StripeDecoder {
  public final Span span = new Span();
  private final SoftSymbols earlier = new SoftSymbols();
  private final Map<Long, Decoder> stripes = new HashMap<>();
  private final Decoder.Recovered recovered;
  private int shift;

  public StripeDecoder(Decoder.Recovered recovered) {
    this.recovered = recovered;
  }

  public void source(long sequence, byte[] symbol) {
    span.add(sequence, symbol);
    earlier.dropBelow(sequence + 1 - Sizes.MAX_SYMBOLS);
    if (sequence < span.start()) {
      earlier.add(sequence, symbol);
    }
    Decoder stripe = stripes.isEmpty() ? null : stripes.get(stripeOf(sequence));
    if (stripe != null) {
      stripe.source(sequence >> shift, symbol);
    }
  }

  /**
   * Takes one spare repair.
   *
   * @param done the symbols that are not wanted, whether or not they are remembered
   */
  public void repair(Frame.Spare spare, Ranges done) {
    if (spare.count() == 1) {
      recovered.accept(spare.start(), spare.sum());
      return;
    }
    if (spare.shift() != shift) {
      shift = spare.shift();
      stripes.clear();
    }
    long stripe = stripeOf(spare.start());
    if (lacksAny(spare, done)) {
      stripes.computeIfAbsent(stripe, this::begin).repair(spare.inStripe());
    } else {
      stripes.remove(stripe);
    }
  }

  public void dropBelow(long sequence) {
    span.dropBelow(sequence);
    earlier.dropBelow(sequence);
  }

  public boolean isDecoding() {
    return !stripes.isEmpty();
  }

  /** How many symbols and equations the stripes hold, apart from those of the span. */
  public int besideSpan() {
    return stripes.values().stream().mapToInt(this::besideSpan).sum();
  }

  private int besideSpan(Decoder stripe) {
    return stripe.equations() + stripe.knownBelow(span.start() >> shift);
  }

  /** Gives up whole stripes, so that the others can still be finished. */
  public void keep(int inSpan, int besideSpan) {
    for (long at = span.start(); at < span.end() - inSpan; at++) {
      earlier.add(at, span.get(at));
    }
    span.keepLast(inSpan);
    int left = besideSpan;
    for (var each = stripes.values().iterator(); each.hasNext(); ) {
      int held = besideSpan(each.next());
      if (held > left) {
        each.remove();
      } else {
        left -= held;
      }
    }
  }

  private boolean lacksAny(Frame.Spare spare, Ranges done) {
    long at = done.firstAbsent(Math.max(spare.start(), earlier.start()));
    while (at <= spare.last()) {
      if (stripeOf(at - spare.start()) == 0 && span.get(at) == null && earlier.get(at) == null) {
        return true;
      }
      at = done.firstAbsent(at + 1 + stripeOf(spare.start() - at - 1));
    }
    return false;
  }

  private Decoder begin(long stripe) {
    Decoder decoder =
        new Decoder(
            (place, symbol) -> recovered.accept(place << shift | stripe, symbol),
            place -> earlier.get(place << shift | stripe));
    for (long at = span.start() + stripeOf(stripe - span.start());
        at < span.end();
        at += 1 << shift) {
      byte[] symbol = span.get(at);
      if (symbol != null) {
        decoder.source(at >> shift, symbol);
      }
    }
    return decoder;
  }

  private long stripeOf(long sequence) {
    return sequence & ((1 << shift) - 1);
  }
}
