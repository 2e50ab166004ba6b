package interisland.base.time;

import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A loop with a thread of its own. Whoever adds a task to an empty loop has the turn, and either
 * runs the tasks or passes the turn to that thread. A task that throws reaches the
 * uncaught-exception handler.
 */
public final class ThreadLoop implements Loop, AutoCloseable {
  /** A caller runs its own task and a few that follow, and then goes back to its own work. */
  private static final int CALLERS_TASKS = 8;

  private static final long GRID_START = System.nanoTime();

  private static final long NEVER = Long.MAX_VALUE;

  /**
   * A task that is due at a time counted from the grid's start. Timers that are due together run in
   * the order in which they were set.
   */
  private record Timer(long due, long order, Runnable task) implements Comparable<Timer> {
    @Override
    public int compareTo(Timer other) {
      return due != other.due ? Long.compare(due, other.due) : Long.compare(order, other.order);
    }
  }

  private final Thread thread;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger unfinished = new AtomicInteger();
  private volatile boolean threadsTurn;
  private volatile boolean closed;

  /** Who runs a task now. It need not be volatile, as a thread only looks for its own writing. */
  private @Nullable Thread runner;

  // Written under the lock of the timers.
  private final Queue<Timer> timers = new PriorityQueue<>();
  private long timersSet;
  private volatile long nextDue = NEVER;

  public ThreadLoop(String name) {
    thread = Thread.ofPlatform().name(name).daemon().unstarted(this::work);
    thread.start();
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public void execute(Runnable task) {
    add(task, 0);
  }

  @Override
  public void executeHere(Runnable task) {
    add(task, CALLERS_TASKS);
  }

  @Override
  public void requireTurn() {
    if (!Thread.currentThread().equals(runner)) {
      throw new IllegalStateException(
          "only the loop '" + thread.getName() + "' may touch this, not " + Thread.currentThread());
    }
  }

  @Override
  public void schedule(long delayMs, Runnable task) {
    setTimer(
        sinceStart() + TimeUnit.MILLISECONDS.toNanos(Math.min(delayMs, Integer.MAX_VALUE * 1000L)),
        task);
  }

  /**
   * All of a process's repeated tasks keep to one grid, so that those due together share one waking
   * of their thread. A run that is late is still followed by at least half the pause.
   */
  @Override
  public void soon(long pauseMs, Runnable task) {
    long now = sinceStart();
    setTimer(now + untilGrid(now, TimeUnit.MILLISECONDS.toNanos(pauseMs)), task);
  }

  /** The time until the multiple of the pause that is nearest to a whole pause from now. */
  static long untilGrid(long now, long pause) {
    return pause + pause / 2 - (now + pause / 2) % pause;
  }

  private long sinceStart() {
    return nanos() - GRID_START;
  }

  private void setTimer(long due, Runnable task) {
    synchronized (timers) {
      timers.add(new Timer(due, timersSet++, task));
      if (due >= nextDue) {
        return;
      }
      nextDue = due;
    }
    wake();
  }

  private void add(Runnable task, int mayRun) {
    if (closed) {
      return;
    }
    tasks.add(task);
    if (unfinished.getAndIncrement() > 0) {
      return;
    }
    for (int i = 0; i < mayRun; i++) {
      if (!runNext()) {
        return;
      }
    }
    threadsTurn = true;
    wake();
  }

  private void wake() {
    if (!Thread.currentThread().equals(thread)) {
      LockSupport.unpark(thread);
    }
  }

  /** Runs one task a turn, so that timers fall due between them. */
  private void work() {
    while (!closed) {
      long left = nextDue - sinceStart();
      if (left <= 0) {
        add(takeTimer(), 0);
      }
      if (threadsTurn) {
        threadsTurn = false;
        if (runNext()) {
          threadsTurn = true;
        }
      } else if (left > 0) {
        LockSupport.parkNanos(left);
      }
    }
  }

  private Runnable takeTimer() {
    synchronized (timers) {
      Runnable task = timers.remove().task();
      nextDue = timers.isEmpty() ? NEVER : timers.element().due();
      return task;
    }
  }

  /** Returns whether more tasks wait, and so the caller still has the turn. */
  private boolean runNext() {
    runner = Thread.currentThread();
    run(tasks.remove());
    runner = null;
    return unfinished.decrementAndGet() > 0;
  }

  private static void run(Runnable task) {
    try {
      task.run();
    } catch (Throwable failure) {
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
    }
  }

  @Override
  public void close() {
    closed = true;
    thread.interrupt();
  }
}
