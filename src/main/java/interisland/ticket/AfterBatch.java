package interisland.ticket;

import java.util.ArrayList;
import java.util.List;

/** Lets those who hear of a batch's tickets finish together, as by one system call. */
public final class AfterBatch {
  private static final ScopedValue<List<Runnable>> TASKS = ScopedValue.newInstance();

  private AfterBatch() {}

  /**
   * Runs a task once this thread has handed out its batch, or now if it has none. A task that is
   * given many times runs once.
   */
  public static void run(Runnable task) {
    if (!TASKS.isBound()) {
      task.run();
    } else if (!TASKS.get().contains(task)) {
      TASKS.get().add(task);
    }
  }

  static void handOut(Runnable batch) {
    List<Runnable> tasks = new ArrayList<>();
    try {
      ScopedValue.where(TASKS, tasks).run(batch);
    } finally {
      tasks.forEach(Runnable::run);
    }
  }
}
