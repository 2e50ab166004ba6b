package interisland.serve.dns;

/** Works out the {@link Pressure} from the workers' batches. Any thread may call. */
final class PressureGauge {
  /** The load is heavy once the workers spend this much of their time on answering. */
  private static final int HEAVY_PERCENT = 30;

  /** Clients that wait for their replies can fill the workers' time with nothing being shed. */
  private static final int SATURATED_PERCENT = 80;

  private final int workers;
  private long readAt;
  private long busyNanos;
  private long sheddingNanos;

  PressureGauge(int workers, long now) {
    this.workers = workers;
    readAt = now;
  }

  /** Hears what a batch took to answer, and whether queries were being shed at the time. */
  synchronized void answered(long nanos, boolean shedding) {
    busyNanos += nanos;
    sheddingNanos += shedding ? nanos : 0;
  }

  /** The pressure since the last call. */
  synchronized Pressure read(long now) {
    long percent = 100 * busyNanos / Math.max(1, (now - readAt) * workers);
    boolean mostlyShedding = 2 * sheddingNanos > busyNanos;
    readAt = now;
    busyNanos = 0;
    sheddingNanos = 0;
    if (percent < HEAVY_PERCENT) {
      return Pressure.LIGHT;
    }
    return mostlyShedding || percent >= SATURATED_PERCENT ? Pressure.OVERLOAD : Pressure.HEAVY;
  }
}
