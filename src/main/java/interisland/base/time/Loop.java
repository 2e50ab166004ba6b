package interisland.base.time;

import java.util.concurrent.Executor;

/**
 * A queue of tasks that run one at a time, with real-time timers. State that a loop owns is touched
 * only by its tasks. Any thread may submit. In a simulation every loop is the same seeded
 * scheduler.
 */
public interface Loop extends Executor {
  /** Monotonic real time. It orders nothing between machines. */
  long nanos();

  /**
   * Runs the task once after a real delay. There is no cancelling: the task checks if it is due.
   */
  void schedule(long delayMs, Runnable task);

  /**
   * As {@link #execute}, but if the loop is idle the caller may run the task, and a few after it,
   * which saves waking a thread. Only for a caller that holds no lock and can afford to wait.
   */
  default void executeHere(Runnable task) {
    execute(task);
  }

  /**
   * Throws {@link IllegalStateException} if the caller runs beside this loop and not in one of its
   * tasks. A loop that shares its one thread with every caller has nothing to check.
   */
  default void requireTurn() {}

  /** Runs the task once after about this real pause, together with others that are due then. */
  default void soon(long pauseMs, Runnable task) {
    schedule(pauseMs, task);
  }

  /** Runs the task for the life of the loop, with about this real pause before each run. */
  default void repeat(long pauseMs, Runnable task) {
    soon(
        pauseMs,
        () -> {
          task.run();
          repeat(pauseMs, task);
        });
  }
}
