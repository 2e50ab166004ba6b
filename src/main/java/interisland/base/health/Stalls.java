package interisland.base.health;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongFunction;

/**
 * Alarms of one kind, for exchanges with other islands that have made no progress for three planned
 * round trips. A blackout that the plan shows raises none. One loop owns it.
 */
public final class Stalls {
  private static final int ROUND_TRIPS = 3;
  private static final long MARGIN_MS = 20_000;

  /**
   * An exchange must be overdue for this much real time, so that a skip of the clock, which leaves
   * no time for progress, raises nothing.
   */
  private static final long OVERDUE_REAL_NANOS = 30_000_000_000L;

  private static final class Watch {
    final long progress;
    final long since;
    OptionalLong overdueFromNanos = OptionalLong.empty();
    boolean excused;

    Watch(long progress, long since) {
      this.progress = progress;
      this.since = since;
    }
  }

  private final Alarms alarms;
  private final AlarmKind kind;
  private final Map<String, Watch> watches = new HashMap<>();

  public Stalls(Alarms alarms, AlarmKind kind) {
    this.alarms = alarms;
    this.kind = kind;
  }

  /**
   * Looks at an exchange that waits for something.
   *
   * @param progress any number that changes when it gets on
   * @param roundTrip when, by the plan, the answer to what is sent at a mission time is back
   */
  public void waiting(
      String subject,
      long progress,
      long now,
      long nanos,
      LongFunction<OptionalLong> roundTrip,
      String cause) {
    Watch watch = watches.get(subject);
    if (watch == null || watch.progress != progress || watch.since > now) {
      done(subject);
      watches.put(subject, new Watch(progress, now));
    } else if (watch.overdueFromNanos.isEmpty()) {
      long due = watch.since;
      for (int trip = 0; trip < ROUND_TRIPS && due < now; trip++) {
        due = roundTrip.apply(due + MARGIN_MS).orElse(now);
      }
      watch.overdueFromNanos = due < now ? OptionalLong.of(nanos) : OptionalLong.empty();
    } else if (nanos - watch.overdueFromNanos.getAsLong() >= OVERDUE_REAL_NANOS) {
      alarms.raise(kind, subject, cause);
    }
  }

  /**
   * An outage has ended, so the exchange gets its round trips again. That happens only once before
   * it makes progress, so that a link which comes and goes hides no stall.
   */
  public void excuse(String subject, long now) {
    Watch watch = watches.get(subject);
    if (watch != null && !watch.excused) {
      done(subject);
      Watch again = new Watch(watch.progress, now);
      again.excused = true;
      watches.put(subject, again);
    }
  }

  /** The exchange waits for nothing. */
  public void done(String subject) {
    if (watches.remove(subject) != null) {
      alarms.clear(kind, subject);
    }
  }
}
