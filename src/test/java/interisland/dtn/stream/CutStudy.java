package interisland.dtn.stream;

import static interisland.dtn.stream.Conjunction.LIGHT_TIME;

import interisland.node.config.Scenario.Noise;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;

/**
 * Measures catch-up after a {@link Cut} in simulated time, and prints CSV. Its arguments are the
 * number of seeds, the spare share, and then cases such as {@code cut:30:5:50}: the setting, its
 * seconds, the loss in percent on each hop, and the length of its bursts. The property {@code
 * first} picks other seeds.
 */
final class CutStudy {
  private record Result(
      double seconds, double earliest, long needed, long plain, long spare, double cpu) {
    double ratio() {
      return seconds / earliest;
    }
  }

  /** So many runs go on until all is confirmed, and count the repair that came too late to help. */
  private static final int WHOLE_RUNS = 1;

  private static final double TARGET = 1.5;

  private CutStudy() {}

  public static void main(String[] arguments) {
    int seeds = Integer.parseInt(arguments[0]);
    double share = Double.parseDouble(arguments[1]);
    System.out.println(
        "setting,seconds,loss_percent,burst,runs,within_1.5,earliest_s,median_s,max_s,"
            + "median_ratio,p95_ratio,needed_mb,plain_mb,spare_mb,cpu_s");
    for (String each : List.of(arguments).subList(2, arguments.length)) {
      String[] parts = each.split(":", -1);
      Noise noise =
          Conjunction.loss(Double.parseDouble(parts[2]) / 100, Integer.parseInt(parts[3]));
      List<Result> results =
          LongStream.range(0, seeds)
              .parallel()
              .mapToObj(
                  number -> {
                    long seed = 1000L * each.hashCode() + Long.getLong("first", 0) + number;
                    Supplier<Cut> cuts =
                        () -> new Cut(parts[0], Long.parseLong(parts[1]), noise, seed);
                    return number < WHOLE_RUNS
                        ? run(cuts.get(), share, true)
                        : hurried(cuts, share);
                  })
              .toList();
      List<Result> whole = results.subList(0, Math.min(seeds, WHOLE_RUNS));
      System.out.printf(
          Locale.ROOT,
          "%s,%d,%d,%.0f,%.0f,%.0f,%.2f,%.2f,%.1f,%.1f,%.1f,%.1f%n",
          String.join(",", parts),
          seeds,
          results.stream().filter(result -> result.ratio() <= TARGET).count(),
          percentile(50, results, Result::earliest),
          percentile(50, results, Result::seconds),
          percentile(100, results, Result::seconds),
          percentile(50, results, Result::ratio),
          percentile(95, results, Result::ratio),
          percentile(50, results, result -> result.needed() / 1e6),
          percentile(50, whole, result -> result.plain() / 1e6),
          percentile(50, whole, result -> result.spare() / 1e6),
          percentile(50, whole, Result::cpu));
    }
  }

  /** What leaves after the target's time cannot help a run that meets it, and so is left out. */
  private static Result hurried(Supplier<Cut> cuts, double share) {
    Cut cut = cuts.get();
    long enough = Conjunction.OPENS + (long) (TARGET * cut.earliest() * Space.SECOND);
    cut.run.space.scheduler.newHost().schedule(enough, () -> cut.run.space.spareShare = 0);
    Result result = run(cut, share, false);
    return result.ratio() <= TARGET || share == 0 ? result : run(cuts.get(), share, false);
  }

  private static Result run(Cut cut, double share, boolean whole) {
    cut.run.space.spareShare = share;
    long began = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    double seconds = cut.run.catchUp();
    cut.run.space.run(whole ? 3 * LIGHT_TIME : 0);
    return new Result(
        seconds,
        cut.earliest(),
        cut.bytesUntil(seconds),
        cut.far().bytes,
        cut.far().spareBytes,
        (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - began) / 1e9);
  }

  private static double percentile(int rank, List<Result> results, ToDoubleFunction<Result> of) {
    double[] sorted = results.stream().mapToDouble(of).sorted().toArray();
    return sorted[Math.ceilDiv(sorted.length * rank, 100) - 1];
  }
}
