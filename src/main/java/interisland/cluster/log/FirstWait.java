package interisland.cluster.log;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.time.AgreedTime;
import interisland.base.time.MissionClock;
import java.util.concurrent.TimeUnit;

/**
 * How long a newly founded node votes only after hearing every member.
 *
 * @param until a mission time, or 0 if it need not wait
 * @param bootedAt when the machine's timer began, by its clock at the founding
 */
public record FirstWait(long until, long bootedAt) {
  public static final FirstWait NONE = new FirstWait(0, 0);
  public static final FirstWait FOR_ALL = new FirstWait(Long.MAX_VALUE, 0);

  private static final long LEAST_STEP_MS = AgreedTime.TOLERANCE_MS / 3;

  /** {@code nanos} is the machine's monotonic timer, which all its processes share. */
  public static FirstWait until(long until, MissionClock clock, long nanos) {
    return new FirstWait(until, bootTime(clock, nanos));
  }

  /** Whether the time has passed, on the founding's clock: one never set or restarted since. */
  public boolean hasLapsed(MissionClock clock, long nanos) {
    return clock.now() > until
        && Math.abs(bootTime(clock, nanos) - bootedAt) <= clock.during(LEAST_STEP_MS);
  }

  private static long bootTime(MissionClock clock, long nanos) {
    return clock.now() - clock.during(TimeUnit.NANOSECONDS.toMillis(nanos));
  }

  ByteWriter write(ByteWriter out) {
    return out.u64(until).u64(bootedAt);
  }

  /** Version 0.6 stored only the first number. */
  static FirstWait read(ByteReader in) {
    return new FirstWait(in.u64(), in.remaining() > 0 ? in.u64() : 0);
  }
}
