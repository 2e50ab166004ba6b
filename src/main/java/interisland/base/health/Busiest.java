package interisland.base.health;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * What has come up most often in the last five to ten minutes, in fixed memory (after Misra and
 * Gries). A count is too low by at most a 128th of the total. Any thread may use it.
 */
public final class Busiest<T> {
  public record Entry(String name, long count) {}

  private static final int KEPT = 256;
  private static final int SHOWN = 10;
  private static final long PERIOD_NANOS = Duration.ofMinutes(5).toNanos();

  private final Function<T, String> naming;
  private Map<T, Long> current = new HashMap<>();
  private Map<T, Long> previous = Map.of();
  private long period;

  public Busiest(Function<T, String> naming) {
    this.naming = naming;
  }

  public synchronized void add(T thing, long count, long nanos) {
    advance(nanos);
    current.merge(thing, count, Long::sum);
    if (current.size() > KEPT) {
      long median = current.values().stream().mapToLong(n -> n).sorted().toArray()[KEPT / 2];
      current.values().removeIf(n -> n <= median);
      current.replaceAll((_, n) -> n - median);
    }
  }

  public synchronized List<Entry> top(long nanos) {
    advance(nanos);
    Map<T, Long> both = new HashMap<>(previous);
    current.forEach((thing, count) -> both.merge(thing, count, Long::sum));
    return both.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .limit(SHOWN)
        .map(entry -> new Entry(naming.apply(entry.getKey()), entry.getValue()))
        .toList();
  }

  /**
   * Moves on to the present period. Threads read the clock a little apart, so it may seem to go
   * back.
   */
  private void advance(long nanos) {
    long now = Math.floorDiv(nanos, PERIOD_NANOS);
    if (now != period && now != period - 1) {
      previous = now == period + 1 ? current : Map.of();
      current = new HashMap<>();
      period = now;
    }
  }
}
