package interisland.simulation;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs a range of seeds on several threads, or tells the story of one. See bin/simulate. */
public final class Campaign {
  private final Map<String, Long> totals = new LinkedHashMap<>();
  private final NavigableMap<Long, Violation> failures = new TreeMap<>();

  /** Arguments: the first seed, how many, and on how many threads; or one seed. */
  public static void main(String[] arguments) {
    long first = Long.parseLong(arguments[0]);
    if (arguments.length == 1) {
      System.exit(tell(first) ? 0 : 1);
    }
    long started = System.nanoTime();
    Campaign campaign = new Campaign();
    campaign.run(
        first, Long.parseLong(arguments[1]), Integer.parseInt(arguments[2]), System.out::println);
    System.out.println(
        campaign.totals + " in " + (System.nanoTime() - started) / 1_000_000_000 + " s");
    System.out.println(
        "failed: "
            + campaign.failures.values().stream()
                .collect(
                    Collectors.groupingBy(
                        each -> each.invariant, TreeMap::new, Collectors.counting())));
    System.exit(campaign.failures.isEmpty() ? 0 : 1);
  }

  private static boolean tell(long seed) {
    Trial trial = new Trial(seed, System.out::println);
    try {
      System.out.println(trial.play());
      return true;
    } catch (Violation violation) {
      violation.printStackTrace(System.out);
      System.out.println(trial.describe());
      return false;
    }
  }

  /** Reports each failure with its seed. */
  void run(long first, long count, int threads, Consumer<String> report) {
    AtomicLong next = new AtomicLong(first);
    Runnable worker =
        () -> {
          for (long seed; (seed = next.getAndIncrement()) < first + count; ) {
            try {
              add(new Trial(seed, _ -> {}).play());
            } catch (Violation violation) {
              fail(seed, violation, report);
            } catch (RuntimeException e) {
              fail(seed, new Violation(e), report);
            }
          }
        };
    Stream.generate(() -> CompletableFuture.runAsync(worker, task -> new Thread(task).start()))
        .limit(threads)
        .toList()
        .forEach(CompletableFuture::join);
  }

  /** The sum over the seeds that passed. */
  synchronized long total(String what) {
    return totals.getOrDefault(what, 0L);
  }

  private synchronized void fail(long seed, Violation violation, Consumer<String> report) {
    failures.put(seed, violation);
    report.accept("seed " + seed + " " + violation.getMessage());
  }

  private synchronized void add(Trial.Tally tally) {
    totals.merge("passed", 1L, Long::sum);
    totals.merge("seconds", tally.millis() / 1000, Long::sum);
    totals.merge("faults", tally.faults(), Long::sum);
    totals.merge("answers", tally.answers(), Long::sum);
    totals.merge("stale", tally.stale(), Long::sum);
    totals.merge("timed", tally.timed(), Long::sum);
    totals.merge("updates", tally.updates(), Long::sum);
    totals.merge("tickets", tally.tickets(), Long::sum);
    totals.merge("requests", tally.requests(), Long::sum);
    totals.merge("relayed", tally.relayed(), Long::sum);
    totals.merge("enclosures", tally.sharedPayloads(), Long::sum);
  }
}
