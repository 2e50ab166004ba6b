package interisland.base.health;

import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A histogram of waits, whose bounds double from 0.125 ms to 8 s. Any thread may use it. */
public final class Latencies {
  private static final long FIRST_NANOS = 125_000;
  private static final int BUCKETS = 18;

  private final LongAdder[] counts =
      Stream.generate(LongAdder::new).limit(BUCKETS).toArray(LongAdder[]::new);
  private final LongAdder nanos = new LongAdder();

  /** Notes that this many requests each took this long. */
  public void add(long eachNanos, int count) {
    long steps = Math.max(0, eachNanos - 1) / FIRST_NANOS;
    counts[Math.min(BUCKETS - 1, Long.SIZE - Long.numberOfLeadingZeros(steps))].add(count);
    nanos.add(eachNanos * count);
  }

  /** The upper bound of each bucket, in seconds. */
  public static double[] bounds() {
    return IntStream.range(0, BUCKETS)
        .mapToDouble(i -> i == BUCKETS - 1 ? Double.POSITIVE_INFINITY : (FIRST_NANOS << i) / 1e9)
        .toArray();
  }

  public long[] counts() {
    return Stream.of(counts).mapToLong(LongAdder::sum).toArray();
  }

  public double seconds() {
    return (double) nanos.sum() / 1e9;
  }
}
