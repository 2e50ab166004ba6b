package interisland.server;

import java.util.function.IntConsumer;

/**
 * How many workers are dealt queries. A light load all goes to the first, whose rounds of the fence
 * then cover more queries each, and leave the other processors alone. That worker owns this.
 */
final class Crew {
  static final long PERIOD_NANOS = 20_000_000;

  /** In a period, so 30,000 a second. */
  static final int MOST_FOR_ONE = 600;

  static final long LINGER_NANOS = 1_000_000_000;

  private final int workers;
  private final IntConsumer dealTo;
  private int working;
  private long periodStart;
  private int queries;
  private long heavyAt;

  /** All work at first. {@code dealTo} has the port's queries dealt to the first so many. */
  Crew(int workers, IntConsumer dealTo, long now) {
    this.workers = workers;
    this.dealTo = dealTo;
    working = workers;
    periodStart = now;
    heavyAt = now;
  }

  /** Hears of each batch that the first worker takes. If it is full, more may be waiting. */
  void took(int batch, boolean full, long now) {
    if (now - periodStart >= PERIOD_NANOS) {
      periodStart = now;
      queries = 0;
    }
    queries += batch * working;
    if (full || queries > MOST_FOR_ONE) {
      heavyAt = now;
    }
    int wanted = now - heavyAt < LINGER_NANOS ? workers : 1;
    if (wanted != working) {
      working = wanted;
      dealTo.accept(wanted);
    }
  }
}
