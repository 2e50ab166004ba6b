package interisland.time;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A loop with a thread of its own. Whoever adds a task to an empty loop has the turn, and either
 * runs the tasks or passes the turn to that thread. A task that throws reaches the
 * uncaught-exception handler.
 */
public final class ThreadLoop implements Loop, AutoCloseable {
  /** A caller runs its own task and a few that follow, and then goes back to its own work. */
  private static final int CALLERS_TASKS = 8;

  private static final long GRID_START = System.nanoTime();

  private final ScheduledThreadPoolExecutor executor;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger unfinished = new AtomicInteger();

  public ThreadLoop(String name) {
    executor =
        new ScheduledThreadPoolExecutor(
            1,
            Thread.ofPlatform().name(name).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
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
  @SuppressWarnings("FutureReturnValueIgnored") // run() reports every failure
  public void schedule(long delayMs, Runnable task) {
    executor.schedule(() -> add(task, 1), delayMs, TimeUnit.MILLISECONDS);
  }

  /**
   * All of a process's repeated tasks keep to one grid, so that those due together share one waking
   * of their thread. A run that is late is still followed by at least half the pause.
   */
  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // run() reports every failure
  public void repeat(long pauseMs, Runnable task) {
    Runnable round =
        () -> {
          task.run();
          repeat(pauseMs, task);
        };
    long delay = untilGrid(nanos() - GRID_START, TimeUnit.MILLISECONDS.toNanos(pauseMs));
    executor.schedule(() -> add(round, 1), delay, TimeUnit.NANOSECONDS);
  }

  /** The time until the multiple of the pause that is nearest to a whole pause from now. */
  static long untilGrid(long now, long pause) {
    return pause + pause / 2 - (now + pause / 2) % pause;
  }

  private void add(Runnable task, int mayRun) {
    if (executor.isShutdown()) {
      return;
    }
    tasks.add(task);
    if (unfinished.getAndIncrement() == 0) {
      takeTurn(mayRun);
    }
  }

  /** The loop's thread runs one task a turn, so that timers fall due between them. */
  private void takeTurn(int mayRun) {
    for (int i = 0; i < mayRun; i++) {
      run(tasks.remove());
      if (unfinished.decrementAndGet() == 0) {
        return;
      }
    }
    executor.execute(() -> takeTurn(1));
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
    executor.shutdownNow();
  }
}
