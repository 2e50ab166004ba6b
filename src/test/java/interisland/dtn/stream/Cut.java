package interisland.dtn.stream;

import static interisland.dtn.stream.Conjunction.DAILY;
import static interisland.dtn.stream.Conjunction.LIGHT_TIME;
import static interisland.dtn.stream.Conjunction.OPENS;
import static interisland.dtn.stream.Conjunction.RATE;
import static interisland.dtn.stream.Space.DAY;
import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;

import interisland.base.time.Scheduler;
import interisland.dtn.stream.Space.Hours;
import interisland.node.config.Scenario.Noise;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A {@link Conjunction} whose long hop does not keep to the plan. */
final class Cut {
  /** The backlog's datagrams, with no repair and nothing lost. */
  private static final long BACKLOG_BYTES = 14_200_000;

  private static final long STEP_MS = 100;

  private record Outage(long from, long to) {}

  final Conjunction run;
  private final Hours hours;
  private final double loss;
  private final Scheduler.Host faults;
  private final List<Outage> outages = new ArrayList<>();
  private final NavigableMap<Long, Long> sentBy = new TreeMap<>();

  /**
   * The setting is one of these, and the seconds say how long its trouble lasts.
   *
   * <ul>
   *   <li>cut: both ways, from any moment of the backlog
   *   <li>late: the contact opens late, or after 8 hours not at all
   *   <li>short: contacts last 15 s, every 24 minutes, and every other one is cut for so long
   *   <li>deaf: a cut, and the return link is dead for a day
   *   <li>failover: a cut, after which Earth's leader is killed
   * </ul>
   */
  Cut(String setting, long seconds, Noise noise, long seed) {
    hours = setting.equals("short") ? new Hours(OPENS, OPENS + 15 * SECOND, 24 * MINUTE) : DAILY;
    loss = noise.loss();
    Space space =
        new Space(seed, 1)
            .link("earth", "orbiter", hours, RATE, LIGHT_TIME, noise)
            .link("orbiter", "mars", Hours.ALWAYS, RATE, 10, noise);
    run = new Conjunction(space, setting.equals("failover") ? 3 : 1);
    faults = space.scheduler.newHost();
    long length = seconds * SECOND;
    long midway = OPENS + space.random.nextLong(55 * SECOND);
    switch (setting) {
      case "cut" -> cut(midway, length);
      case "late" -> cut(0, OPENS + length);
      case "short" -> {
        for (long start = OPENS; start < DAY; start += hours.every()) {
          if (space.random.nextBoolean()) {
            cut(start + space.random.nextLong(Math.max(1, 15 * SECOND - length)), length);
          }
        }
      }
      case "deaf" -> {
        cut(midway, length);
        space.direction("orbiter", "earth").drop = () -> space.elapsed() < DAY;
      }
      case "failover" -> {
        cut(midway, length);
        faults.schedule(midway + length, run.earth::killLeader);
      }
      default -> throw new IllegalArgumentException("no such setting: " + setting);
    }
    faults.repeat(SECOND, () -> sentBy.put(space.elapsed(), far().bytes + far().spareBytes));
  }

  Space.Direction far() {
    return run.space.direction("earth", "orbiter");
  }

  /** The seconds after the opening by which the real up-times could have carried the backlog. */
  double earliest() {
    double left = BACKLOG_BYTES / (1 - loss);
    long time = OPENS;
    for (; left > 0; time += STEP_MS) {
      left -= isUp(time) ? RATE / 8000.0 * STEP_MS : 0;
    }
    return (double) (time - OPENS) / SECOND;
  }

  /** All that Earth had sent when the last datagram that Mars needed left, or a little later. */
  long bytesUntil(double catchUp) {
    var sent = sentBy.ceilingEntry(OPENS + (long) (catchUp * SECOND));
    return sent == null ? 0 : sent.getValue();
  }

  private boolean isUp(long time) {
    return (time - OPENS) % hours.every() < hours.end() - OPENS
        && outages.stream().noneMatch(outage -> outage.from() <= time && time < outage.to());
  }

  private void cut(long from, long length) {
    outages.add(new Outage(from, from + length));
    faults.schedule(from, () -> run.space.setDown("earth", "orbiter", true));
    faults.schedule(from + length, () -> run.space.setDown("earth", "orbiter", false));
  }
}
