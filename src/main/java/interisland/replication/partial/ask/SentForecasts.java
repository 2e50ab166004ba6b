package interisland.replication.partial.ask;

import interisland.federation.plan.Routes;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Shares {@link Forecast}s among the names of one request, for the hosts that ask for them later.
 * It keeps the times for two lengths of the queue, one twice the other. If those times are close,
 * any length between them is given its share of the difference. Any thread may call.
 */
final class SentForecasts {
  private static final int SLOTS = 4093;

  /** Two times are close if they differ by less than this part of the wait. */
  private static final int CLOSE_DIVISOR = 32;

  /** A pair of times is used for this part of the wait. */
  private static final int AGE_DIVISOR = 128;

  /**
   * The times for a queue of so many names, and of twice as many. Both are 0 if either is unknown.
   */
  private record Pair(
      Routes routes,
      String origin,
      long sentAt,
      long since,
      long names,
      long madeAt,
      long early,
      long late) {
    @SuppressWarnings("ReferenceEquality") // a change of the plan makes new routes
    boolean isFor(Routes itsRoutes, String itsOrigin, long itsSentAt, Forecast.Queue queue) {
      return routes == itsRoutes
          && sentAt == itsSentAt
          && since == queue.since()
          && names == Long.highestOneBit(queue.names())
          && origin.equals(itsOrigin);
    }
  }

  private final AtomicReferenceArray<@Nullable Pair> pairs = new AtomicReferenceArray<>(SLOTS);

  /** About what {@link Forecast#back} gives, or nothing if that must be asked. */
  OptionalLong back(
      Routes routes, String self, String origin, Forecast.Queue queue, long sentAt, long now) {
    long names = Long.highestOneBit(queue.names());
    int slot = Math.floorMod(sentAt + 31 * queue.since() + names, SLOTS);
    Pair pair = pairs.get(slot);
    if (pair == null
        || !pair.isFor(routes, origin, sentAt, queue)
        || Math.abs(now - pair.madeAt) > Math.max(0, pair.early - now) / AGE_DIVISOR) {
      long early = Forecast.back(routes, self, origin, queue.of(names), sentAt, now).orElse(0);
      long late = Forecast.back(routes, self, origin, queue.of(2 * names), sentAt, now).orElse(0);
      pair =
          new Pair(
              routes,
              origin,
              sentAt,
              queue.since(),
              names,
              now,
              Math.min(early, late),
              early == 0 ? 0 : late);
      pairs.set(slot, pair);
    }
    long spread = pair.late - pair.early;
    return spread < (pair.early - now) / CLOSE_DIVISOR
        ? OptionalLong.of(pair.early + spread * (queue.names() - names) / names)
        : OptionalLong.empty();
  }
}
