package interisland.time;

import java.util.concurrent.Executor;

/**
 * One thread's queue of tasks, with real-time timers. State that a loop owns is touched only by its
 * tasks. Any thread may submit. In a simulation every loop is the same seeded scheduler.
 */
public interface Loop extends Executor {
  /** Monotonic real time. It orders nothing between machines. */
  long nanos();

  /**
   * Runs the task once after a real delay. There is no cancelling: the task checks if it is due.
   */
  void schedule(long delayMs, Runnable task);

  /** Runs the task for the life of the loop, with this real pause before each run. */
  default void repeat(long pauseMs, Runnable task) {
    schedule(
        pauseMs,
        () -> {
          task.run();
          repeat(pauseMs, task);
        });
  }
}
