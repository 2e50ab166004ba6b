package interisland.dtn.stream;

import static interisland.dtn.stream.Conjunction.DAILY;
import static interisland.dtn.stream.Conjunction.LIGHT_TIME;
import static interisland.dtn.stream.Conjunction.OPENS;
import static interisland.dtn.stream.Conjunction.RATE;
import static interisland.dtn.stream.Conjunction.loss;

import interisland.base.time.Scheduler;
import interisland.node.config.Scenario.Noise;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;

/**
 * Measures catch-up against loss in simulated time, and prints CSV. Its arguments are the number of
 * seeds and then cases such as {@code plain:5:50}: the setting, the loss in percent on each hop,
 * and the length of its bursts.
 */
final class LossStudy {
  private record Result(double seconds, double applied, long bytes) {}

  private LossStudy() {}

  public static void main(String[] arguments) {
    int seeds = Integer.parseInt(arguments[0]);
    System.out.println(
        "setting,loss_percent,burst,runs,median_s,p99_s,max_s,within_75_s,max_mb,median_applied_s,max_applied_s");
    for (String each : List.of(arguments).subList(1, arguments.length)) {
      String[] parts = each.split(":", -1);
      Noise noise = loss(Double.parseDouble(parts[1]) / 100, Integer.parseInt(parts[2]));
      List<Result> results =
          LongStream.range(1000, 1000 + seeds)
              .parallel()
              .mapToObj(seed -> run(parts[0], noise, seed))
              .sorted(Comparator.comparingDouble(Result::seconds))
              .toList();
      double[] applied = results.stream().mapToDouble(Result::applied).sorted().toArray();
      System.out.printf(
          Locale.ROOT,
          "%s,%d,%.1f,%.1f,%.1f,%d,%.2f,%.1f,%.1f%n",
          String.join(",", parts),
          seeds,
          results.get(seeds / 2).seconds(),
          results.get(Math.ceilDiv(seeds * 99, 100) - 1).seconds(),
          results.getLast().seconds(),
          results.stream().filter(result -> result.seconds() <= 75).count(),
          (double) results.stream().mapToLong(Result::bytes).max().orElseThrow() / 1e6,
          applied[seeds / 2],
          applied[seeds - 1]);
    }
  }

  private static Result run(String setting, Noise noise, long seed) {
    Space.Hours hours =
        setting.equals("short")
            ? new Space.Hours(OPENS, OPENS + 40 * Space.SECOND, Space.HOUR)
            : DAILY;
    long back = setting.equals("thin") ? 2000 : RATE;
    Space space =
        new Space(seed, 1)
            .oneWay("earth", "orbiter", hours, RATE, LIGHT_TIME, noise)
            .oneWay("orbiter", "earth", DAILY, back, LIGHT_TIME, noise)
            .oneWay("orbiter", "mars", DAILY, RATE, 10, noise)
            .oneWay("mars", "orbiter", DAILY, back, 10, noise);
    Conjunction run = new Conjunction(space, setting.equals("failover") ? 3 : 1);
    Scheduler.Host faults = space.scheduler.newHost();
    long midway = OPENS + space.random.nextLong(10 * Space.SECOND, 55 * Space.SECOND);
    switch (setting) {
      case "failover" -> {
        faults.schedule(midway, run.earth::killLeader);
        faults.schedule(midway + LIGHT_TIME + 5 * Space.SECOND, run.mars::killLeader);
      }
      case "outage" -> {
        faults.schedule(midway, () -> space.setDown("earth", "orbiter", true));
        faults.schedule(midway + 10 * Space.MINUTE, () -> space.setDown("earth", "orbiter", false));
      }
      case "plain", "short", "thin" -> {}
      default -> throw new IllegalArgumentException("no such setting: " + setting);
    }
    double seconds = run.catchUp();
    space.run(3 * LIGHT_TIME); // counts the repair that is still to come, needed or not
    long far = run.farBytes() + space.direction("orbiter", "earth").bytes;
    return new Result(
        seconds,
        run.applied(),
        Math.max(far, run.nearBytes() + space.direction("mars", "orbiter").bytes));
  }
}
