package interisland.dtn.link;

import interisland.base.time.Loop;
import interisland.base.time.MissionClock;

/**
 * Notices when the mission clock has run further than the time that has passed. A wait cannot tell
 * whether the clock was wrong before or is wrong now. One loop owns it.
 */
public final class ClockSteps {
  /** Every wait's margin covers a shorter step. */
  private static final long LEAST_REAL_MS = 1000;

  private final Loop loop;
  private final MissionClock clock;
  private long nanos;
  private long time;

  public ClockSteps(Loop loop, MissionClock clock) {
    this.loop = loop;
    this.clock = clock;
    nanos = loop.nanos();
    time = clock.now();
  }

  /** How far the clock, which has just read this, has stepped forward since the last call, or 0. */
  public long forward(long now) {
    long passed = loop.nanos() - nanos;
    long step = now - time - clock.during(passed / 1000) / 1000;
    nanos += passed;
    time = now;
    return step > clock.during(LEAST_REAL_MS) ? step : 0;
  }
}
