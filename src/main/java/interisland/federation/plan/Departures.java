package interisland.federation.plan;

import interisland.base.time.AgreedTime;

/** What the plan shows of when a message was sent, whatever its sender's clock said. */
public final class Departures {
  private static final long PRECISION_MS = 1000;

  private Departures() {}

  /**
   * The latest time, up to a limit, at which a message that has arrived can have been ready. It is
   * the limit if the plan has no way on which it can have come, as after its contacts were
   * replaced.
   */
  public static long latest(Routes routes, String from, String to, long limit, long arrivedAt) {
    // Clocks that agree may differ by this much, so a message can seem a little early.
    long due = arrivedAt + AgreedTime.TOLERANCE_MS;
    if (arrives(routes, from, to, limit, due) || !arrives(routes, from, to, 0, due)) {
      return limit;
    }
    long early = 0;
    long late = limit;
    while (late - early > PRECISION_MS) {
      long time = early + (late - early) / 2;
      if (arrives(routes, from, to, time, due)) {
        early = time;
      } else {
        late = time;
      }
    }
    return late;
  }

  private static boolean arrives(Routes routes, String from, String to, long time, long due) {
    return routes.arrival(from, to, time).orElse(Long.MAX_VALUE) <= due;
  }
}
