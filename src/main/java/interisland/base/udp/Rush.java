package interisland.base.udp;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Puts lookups first while they come in a rush, by giving each other thread its {@link RushRank}.
 * At other times all keep their usual priority, so that other programs on the machine cannot starve
 * them. A process that may not raise a priority lowers none. See journal/lookups-first.md.
 */
public final class Rush implements AutoCloseable {
  private static final long LOOK_MS = 200;
  private static final long LINGER_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Threads come and go, so all are listed again after so many looks. */
  private static final int LOOKS_A_LISTING = 15;

  /** Linux counts time in ticks, which tell little until there are this many. */
  private static final int TICKS_A_VERDICT = 30;

  private static final long TICK_NANOS = 10_000_000;

  /** Optimised code takes a third of this for a lookup. */
  private static final long SLOW_LOOKUP_NANOS = 3500;

  private static final class Ranked {
    final RushRank rank;
    ThreadPriority priority;
    long busyMs;

    Ranked(RushRank rank) {
      this.rank = rank;
      priority = rank.usual;
    }
  }

  private final String workerName;
  private final Thread thread;
  private final LongAdder lookups = new LongAdder();
  private volatile long endsAt = System.nanoTime();
  private volatile long behindUntil = endsAt;
  private volatile BooleanSupplier level = () -> false;
  private volatile boolean overloaded;
  private volatile boolean resting;
  private volatile boolean closed;

  // The thread owns these.
  private final Map<Integer, Ranked> ranked = new HashMap<>();
  private Lag lag = new Lag(() -> false, () -> 0, () -> 0);
  private long lagMs;
  private List<Integer> workers = List.of();
  private long userTicks;
  private long systemTicks;
  private long judgedAt;
  private boolean cold;

  /** The names of the threads that answer lookups are this and a number. */
  public Rush(String workerName) {
    this.workerName = workerName;
    thread = Thread.ofPlatform().name("rush").daemon().unstarted(this::run);
  }

  /**
   * From now on, a rush counts while this holds.
   *
   * @param level whether the gateway has no catching up to do. Any thread may call it.
   */
  public void start(BooleanSupplier level, Lag lag) {
    this.level = level;
    this.lag = lag;
    thread.start();
  }

  /**
   * A worker will answer so many queries. Any thread may call.
   *
   * @param dropping whether others are being dropped
   */
  public void count(int queries, boolean dropping) {
    lookups.add(queries);
    overloaded = dropping;
  }

  /** A worker has found many queries waiting. Any thread may call. */
  public void note(long now) {
    if (level.getAsBoolean()) {
      endsAt = now + LINGER_NANOS;
      if (resting) {
        LockSupport.unpark(thread);
      }
    }
  }

  /** A worker's lookups need a view that the state loop has yet to build. Any thread may call. */
  public void noteBehind(long now) {
    boolean news = !isBehind();
    behindUntil = now + TimeUnit.MILLISECONDS.toNanos(LOOK_MS);
    if (news && !resting) {
      LockSupport.unpark(thread);
    }
  }

  private boolean isOn() {
    return !closed && System.nanoTime() - endsAt < 0;
  }

  private void run() {
    boolean mayRank = ThreadPriority.LOOKUPS.claim();
    judgedAt = System.nanoTime();
    while (!closed) {
      for (int looks = 0; isOn(); looks++) {
        if (looks % LOOKS_A_LISTING == 0) {
          list(mayRank);
        }
        judgeWorkers();
        lagMs = LOOK_MS * lag.look();
        ranked.entrySet().removeIf(each -> !rank(each.getKey(), each.getValue()));
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(LOOK_MS));
      }
      ranked.forEach((id, each) -> each.rank.usual.grant(id));
      if (!ranked.isEmpty()) {
        raiseStrays(OwnThread.all());
      }
      ranked.clear();
      cold = false;
      resting = true;
      if (!isOn() && !closed) {
        LockSupport.park();
      }
      resting = false;
    }
  }

  private void list(boolean mayRank) {
    List<OwnThread> threads = OwnThread.all();
    CollectorThreads.hasten(threads);
    raiseStrays(threads);
    workers =
        threads.stream()
            .filter(each -> each.name().matches(workerName + "\\d+"))
            .map(OwnThread::id)
            .toList();
    for (OwnThread each : mayRank ? threads : List.<OwnThread>of()) {
      RushRank.of(each).ifPresent(rank -> ranked.putIfAbsent(each.id(), new Ranked(rank)));
    }
  }

  /** A thread inherits a low priority from the one that starts it, and may go on to urgent work. */
  private void raiseStrays(List<OwnThread> threads) {
    if (ranked.values().stream().anyMatch(each -> each.rank.usual == ThreadPriority.ORDINARY)) {
      threads.stream()
          .filter(each -> ThreadPriority.SPARE.isOf(each) && !ranked.containsKey(each.id()))
          .forEach(each -> ThreadPriority.ORDINARY.grant(each.id()));
    }
  }

  /**
   * Slow code takes long over a lookup, and longer than the kernel does. The first alone is true of
   * any slow machine, and the second of AF_XDP. It matters only if it takes much of a core, or in
   * an overload, when the kernel may leave the workers less than that.
   */
  private void judgeWorkers() {
    long user = -userTicks;
    long system = -systemTicks;
    for (int id : workers) {
      Optional<OwnThread> worker = OwnThread.read(id);
      user += worker.map(OwnThread::userTicks).orElse(0L);
      system += worker.map(OwnThread::systemTicks).orElse(0L);
    }
    if (user + system >= TICKS_A_VERDICT) {
      long now = System.nanoTime();
      long userNanos = user * TICK_NANOS;
      cold =
          userNanos > SLOW_LOOKUP_NANOS * lookups.sumThenReset()
              && user > system
              && (overloaded || userNanos > (now - judgedAt) / 3);
      judgedAt = now;
      userTicks += user;
      systemTicks += system;
    }
  }

  /** Returns false if the thread has ended. */
  private boolean rank(int id, Ranked each) {
    Optional<OwnThread> seen = OwnThread.read(id);
    if (seen.isPresent()) {
      each.busyMs = seen.get().runnable() ? each.busyMs + LOOK_MS : 0;
      ThreadPriority wanted =
          each.rank == RushRank.STATE ? statePriority(each) : each.rank.priority(each.busyMs, cold);
      if (wanted != each.priority) {
        each.priority = wanted;
        wanted.grant(id);
      }
    }
    return seen.isPresent();
  }

  /**
   * A drain gives the leader's loop no rest, but comes no faster than that loop applies it, so only
   * its lag counts. A follower must keep the leader's pace.
   */
  private ThreadPriority statePriority(Ranked loop) {
    return isBehind()
        ? ThreadPriority.LOOKUPS
        : loop.rank.priority(lag.leads() ? lagMs : loop.busyMs, cold);
  }

  private boolean isBehind() {
    return System.nanoTime() - behindUntil < 0;
  }

  /** Every thread soon has its usual priority again. */
  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(thread);
  }
}
