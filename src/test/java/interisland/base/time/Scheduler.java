package interisland.base.time;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Runs every loop of a test on the calling thread, in virtual time. */
public final class Scheduler {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private record Task(long at, long order, Host owner, Runnable work) implements Comparable<Task> {
    @Override
    public int compareTo(Task other) {
      return at != other.at ? Long.compare(at, other.at) : Long.compare(order, other.order);
    }
  }

  private final PriorityQueue<Task> tasks = new PriorityQueue<>();
  private long nanos;
  private long order;
  private Host running;

  /** The loop of one simulated process, which can be paused or killed. */
  public final class Host implements Loop {
    private final List<Runnable> held = new ArrayList<>();
    private boolean paused;
    private boolean dead;
    private long busyUntil;
    private boolean metered;
    private long cpuNanos;
    private long longestNanos;

    @Override
    public long nanos() {
      return Math.max(nanos, busyUntil);
    }

    @Override
    public void execute(Runnable task) {
      scheduleNanos(0, task);
    }

    @Override
    public void schedule(long delayMs, Runnable task) {
      scheduleNanos(delayMs * 1_000_000, task);
    }

    public void scheduleNanos(long delay, Runnable task) {
      if (!dead) {
        tasks.add(
            new Task((running == null ? nanos : running.nanos()) + delay, order++, this, task));
      }
    }

    /** Counts the real CPU time of its tasks from now on. */
    public void meter() {
      metered = true;
      cpuNanos = 0;
      longestNanos = 0;
    }

    public long cpuNanos() {
      return cpuNanos;
    }

    public long longestNanos() {
      return longestNanos;
    }

    private void runMetered(Runnable work) {
      long start = THREADS.getCurrentThreadCpuTime();
      work.run();
      long took = THREADS.getCurrentThreadCpuTime() - start;
      cpuNanos += took;
      longestNanos = Math.max(longestNanos, took);
    }

    /** See {@link Scheduler#spend}. */
    public boolean isBusy() {
      return busyUntil > nanos;
    }

    public void pause() {
      paused = true;
    }

    public void resume() {
      paused = false;
      held.forEach(this::execute);
      held.clear();
    }

    public void kill() {
      dead = true;
    }
  }

  public Host newHost() {
    return new Host();
  }

  /** The running task waits for so long, as for a disk. Its host does nothing else meanwhile. */
  public void spend(long millis) {
    if (running != null) {
      running.busyUntil = running.nanos() + millis * 1_000_000;
    }
  }

  public int waitingTasks() {
    return tasks.size();
  }

  public long millis() {
    return nanos / 1_000_000;
  }

  public void runFor(long millis) {
    runUntil(() -> false, millis);
  }

  /** Runs until the condition holds, or for at most this long. Returns whether it holds. */
  public boolean runUntil(BooleanSupplier done, long limitMs) {
    long end = nanos + limitMs * 1_000_000;
    while (!done.getAsBoolean()) {
      if (tasks.isEmpty() || tasks.peek().at() > end) {
        nanos = end;
        return false;
      }
      Task task = tasks.poll();
      nanos = task.at();
      if (task.owner().paused) {
        task.owner().held.add(task.work());
      } else if (task.owner().busyUntil > nanos) {
        tasks.add(new Task(task.owner().busyUntil, task.order(), task.owner(), task.work()));
      } else if (!task.owner().dead) {
        run(task);
      }
    }
    return true;
  }

  private void run(Task task) {
    running = task.owner();
    try {
      if (task.owner().metered) {
        task.owner().runMetered(task.work());
      } else {
        task.work().run();
      }
    } finally {
      running = null;
    }
  }
}
