package interisland.replication.partial.ask;

import interisland.federation.plan.Routes;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Shares {@link Forecast}s among the names of one request, and among those that have yet to leave.
 * It keeps the times for two lengths of the queue, and gives any length between them its share of
 * the difference. Any thread may call.
 */
final class SharedForecasts {
  private static final int SLOTS = 4093;

  /** Two times are close if they differ by less than the wait divided by this. */
  private static final int CLOSE_DIVISOR = 32;

  /** A span whose times are not close is narrowed by this factor. */
  private static final int FINE_DIVISOR = 32;

  /**
   * A pair of times is used for the wait divided by this, and for at least {@link #LEAST_AGE_MS}.
   */
  private static final int AGE_DIVISOR = 256;

  private static final long LEAST_AGE_MS = 250;
  private static final long UNSENT_AGE_MS = 2000;

  /**
   * What a pair of times is for.
   *
   * @param sentAt 0 for a name that has yet to leave
   */
  private record Span(String origin, long sentAt, long since, long shortest, long width) {}

  /** The times for a span's two lengths. If unknown, the first is 0 and the second the highest. */
  private record Pair(Span span, Routes routes, long madeAt, long early, long late) {
    @SuppressWarnings("ReferenceEquality") // a change of the plan makes new routes
    boolean suits(Span wanted, Routes present, long now) {
      // A name that has yet to leave may be about to miss a contact.
      long ageMs =
          Math.min((early - now) / AGE_DIVISOR, span.sentAt == 0 ? UNSENT_AGE_MS : Long.MAX_VALUE);
      return routes == present
          && Math.abs(now - madeAt) < Math.max(LEAST_AGE_MS, ageMs)
          && span.equals(wanted);
    }
  }

  private final AtomicReferenceArray<@Nullable Pair> pairs = new AtomicReferenceArray<>(SLOTS);
  private final String self;

  SharedForecasts(String self) {
    this.self = self;
  }

  /**
   * About what {@link Forecast#back} gives. {@code sentAt} is 0 for a name that has yet to leave.
   */
  OptionalLong back(Routes routes, String origin, Forecast.Queue queue, long sentAt, long now) {
    long width = Long.highestOneBit(queue.names());
    Pair pair = pair(routes, span(origin, queue, sentAt, width), queue, now);
    if (!isClose(pair, now)) {
      pair =
          pair(routes, span(origin, queue, sentAt, Math.ceilDiv(width, FINE_DIVISOR)), queue, now);
    }
    double share = (double) (queue.names() - pair.span.shortest) / pair.span.width;
    return pair.early == 0
        ? OptionalLong.empty()
        : OptionalLong.of(
            pair.early + Math.round(isClose(pair, now) ? share * (pair.late - pair.early) : 0));
  }

  /**
   * Whether the two times are close enough to interpolate. If not, a contact may end between them.
   */
  private static boolean isClose(Pair pair, long now) {
    return pair.late - pair.early < (pair.early - now) / CLOSE_DIVISOR;
  }

  private static Span span(String origin, Forecast.Queue queue, long sentAt, long width) {
    return new Span(origin, sentAt, queue.since(), queue.names() / width * width, width);
  }

  private Pair pair(Routes routes, Span span, Forecast.Queue queue, long now) {
    int slot = Math.floorMod(span.hashCode(), SLOTS);
    Pair pair = pairs.get(slot);
    if (pair == null || !pair.suits(span, routes, now)) {
      long from = span.sentAt == 0 ? now : span.sentAt;
      long early =
          Forecast.back(routes, self, span.origin, queue.of(span.shortest), from, now).orElse(0);
      long late =
          Forecast.back(routes, self, span.origin, queue.of(span.shortest + span.width), from, now)
              .orElse(0);
      pair = new Pair(span, routes, now, early, late == 0 ? Long.MAX_VALUE : late);
      pairs.set(slot, pair);
    }
    return pair;
  }
}
