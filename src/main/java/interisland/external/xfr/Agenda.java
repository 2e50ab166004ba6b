package interisland.external.xfr;

import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Does a job for each name when it falls due, a few at a time and never two for one name. It is not
 * replicated. The state loop owns it.
 */
public final class Agenda {
  /**
   * The time that makes a name due at once. It goes before the timers, apart from any share of
   * theirs.
   */
  public static final long AT_ONCE = 0;

  /** Times up to this are long past, and only rank what is due at once. */
  private static final long LAST_RANK = Integer.MAX_VALUE;

  /** With a share, one job in so many is a timer's, if one is due. */
  private static final int TIMERS_TURN = 4;

  public static final long FIRST_RETRY_MS = 1000;
  private static final int MAX_DOUBLINGS = 20;

  /**
   * When to do a job again.
   *
   * @param delayMs in mission time. After a failure the delay starts at a second and doubles up to
   *     this
   */
  public record Next(long delayMs, boolean failed) {
    public static final Next NEVER = new Next(-1, false);
  }

  /** The work for one name. Its future ends on the state loop, and never fails. */
  @FunctionalInterface
  public interface Job {
    CompletableFuture<Next> start(Name name, int failuresInARow);
  }

  /** A name that waits, and how often its job has failed in a row. */
  public record Slot(long at, long order, Name name, int failures) {}

  private final StateContext replica;
  private final int atOnce;
  private final Job job;
  private final Timetable waiting;

  /** For each name under way, whether it was asked for again meanwhile. */
  private final Map<Name, Boolean> running = new HashMap<>();

  /** The names whose next job begins a new count of failures. */
  private final Set<Name> restarted = new HashSet<>();

  /** How far the clock has been set back. Slots are timed without that, so none waits it out. */
  private long setBack;

  private long latest;
  private long order;
  private long started;
  private boolean sharing;
  private boolean closed;

  public Agenda(StateContext replica, int atOnce, Job job) {
    this(replica, atOnce, new Timetable.OnHeap(), job);
  }

  public Agenda(StateContext replica, int atOnce, Timetable waiting, Job job) {
    this.waiting = waiting;
    this.replica = replica;
    this.atOnce = atOnce;
    this.job = job;
  }

  /**
   * Keeps a share of the jobs for the timers, however much is due at once. It needs the plain
   * timetable.
   */
  public Agenda sharingWithTimers() {
    sharing = true;
    return this;
  }

  /** Makes a name due at a mission time, unless it is due sooner. */
  public void add(Name name, long missionTime) {
    now();
    long at = missionTime <= LAST_RANK ? missionTime : missionTime + setBack;
    Slot old = waiting.get(name);
    if (running.containsKey(name)) {
      running.put(name, true);
    } else if (old == null) {
      put(name, at, 0);
    } else if (at < old.at) {
      put(name, at, old.failures);
    }
  }

  /** Makes a name due at once, for a job that earlier failures do not count against. */
  void restart(Name name) {
    restarted.add(name);
    add(name, AT_ONCE);
  }

  /** Forgets a name that waits. A job that is under way decides for itself. */
  public void remove(Name name) {
    waiting.remove(name);
  }

  public boolean isUnderWay(Name name) {
    return running.containsKey(name);
  }

  /** Starts what is due. Call it often. */
  @SuppressWarnings("FutureReturnValueIgnored") // a job never fails
  public void run() {
    long now = now();
    while (!closed && running.size() < atOnce) {
      Slot first = waiting.first();
      if (first == null || first.at > now) {
        return;
      }
      Slot timed =
          sharing && ++started % TIMERS_TURN == 0 && waiting instanceof Timetable.OnHeap plain
              ? plain.firstAfter(LAST_RANK)
              : null;
      Slot slot = timed != null && timed.at <= now ? timed : first;
      waiting.remove(slot.name);
      running.put(slot.name, false);
      int failures = restarted.remove(slot.name) ? 0 : slot.failures;
      job.start(slot.name, failures)
          .thenAcceptAsync(next -> finish(slot.name, failures, next), replica.loop());
    }
  }

  /** Starts nothing more. */
  public void close() {
    closed = true;
  }

  private void finish(Name name, int earlierFailures, Next next) {
    int failures = next.failed ? earlierFailures + 1 : 0;
    long now = now();
    if (Boolean.TRUE.equals(running.remove(name))) {
      put(name, AT_ONCE, failures);
    } else if (next.failed) {
      long backOff = FIRST_RETRY_MS << Math.min(earlierFailures, MAX_DOUBLINGS);
      put(name, now + Math.min(next.delayMs, backOff), failures);
    } else if (next.delayMs >= 0) {
      put(name, now + next.delayMs, 0);
    }
    run();
  }

  private long now() {
    long clock = replica.clock().now();
    setBack = Math.max(setBack, latest - clock);
    latest = clock + setBack;
    return latest;
  }

  private void put(Name name, long at, int failures) {
    waiting.put(new Slot(at, order++, name, failures));
  }
}
