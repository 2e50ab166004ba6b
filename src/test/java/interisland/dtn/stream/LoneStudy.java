package interisland.dtn.stream;

import static interisland.dtn.stream.Space.Hours.ALWAYS;
import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;

import interisland.dtn.stream.Transport.Channel;
import interisland.node.config.Scenario.Fades;
import interisland.node.config.Scenario.Noise;
import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;

/**
 * Measures one request and its reply on a quiet link of 2 Mbit/s in simulated time, and prints CSV.
 * Its arguments are the number of seeds and then cases such as {@code 240:fade:20:0.3}: the light
 * time in seconds, {@code fade} or {@code burst}, the percentage lost each way, and the seconds of
 * a fade or the datagrams of a burst. Delays are the request's, beyond the light time.
 */
final class LoneStudy {
  /** A request, its reply, and an acknowledgement of each. */
  private static final int PACKETS = 4;

  private record Result(long delayMs, long datagrams, long bytes, boolean sentAgain) {}

  private LoneStudy() {}

  public static void main(String[] arguments) {
    int seeds = Integer.parseInt(arguments[0]);
    System.out.println("light_s,kind,percent,length,mean_s,p95_s,max_s,datagrams,kb,sent_again");
    for (String each : List.of(arguments).subList(1, arguments.length)) {
      String[] parts = each.split(":", -1);
      long lightMs = Long.parseLong(parts[0]) * SECOND;
      Noise noise =
          noise(parts[1], Double.parseDouble(parts[2]) / 100, Double.parseDouble(parts[3]));
      List<Result> results =
          LongStream.range(1000, 1000 + seeds).mapToObj(seed -> run(lightMs, noise, seed)).toList();
      long[] delays = results.stream().mapToLong(Result::delayMs).sorted().toArray();
      System.out.printf(
          Locale.ROOT,
          "%s,%.2f,%.2f,%.2f,%.0f,%.1f,%d%n",
          String.join(",", parts),
          LongStream.of(delays).average().orElseThrow() / 1000,
          (double) delays[Math.ceilDiv(seeds * 95, 100) - 1] / 1000,
          (double) delays[seeds - 1] / 1000,
          results.stream().mapToLong(Result::datagrams).average().orElseThrow(),
          results.stream().mapToLong(Result::bytes).average().orElseThrow() / 1000,
          results.stream().filter(Result::sentAgain).count());
    }
  }

  private static Noise noise(String kind, double share, double length) {
    return switch (kind) {
      case "fade" -> Noise.NONE.with(new Fades(share, Math.round(length * 1000)));
      case "burst" -> Conjunction.loss(share, (int) length);
      default -> throw new IllegalArgumentException("no such kind of loss: " + kind);
    };
  }

  private static Result run(long lightMs, Noise noise, long seed) {
    Space space = new Space(seed, 1).islands("a", "b");
    space.link("a", "b", ALWAYS, 2_000_000, lightMs, noise).publish();
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    space.run(space.random.nextLong(MINUTE));
    space.recording = true;
    long start = space.elapsed();
    a.write("b", Channel.REQUEST, 1, 60);
    var _ = space.runUntil(() -> b.read("a", Channel.REQUEST) == 1, Space.DAY);
    long delayMs = space.elapsed() - start - lightMs;
    b.write("a", Channel.REPLY, 1, 150);
    space.run(4 * lightMs + MINUTE);
    return new Result(
        delayMs,
        space.recorded.size(),
        space.recorded.stream().mapToLong(datagram -> datagram.length).sum(),
        space.direction("a", "b").packets + space.direction("b", "a").packets > PACKETS);
  }
}
