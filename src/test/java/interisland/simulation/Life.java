package interisland.simulation;

import interisland.base.time.Loop;
import interisland.base.time.Scheduler;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One run of a process: its threads, which end together. */
final class Life {
  private final Scheduler scheduler;
  private final List<Scheduler.Host> threads = new ArrayList<>();
  private boolean alive = true;
  private Scheduler.@Nullable Host running;

  Life(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** A task that throws fails the simulation, unless the process had died under it. */
  Loop newLoop() {
    Scheduler.Host host = scheduler.newHost();
    threads.add(host);
    return new Loop() {
      @Override
      public long nanos() {
        return host.nanos();
      }

      @Override
      public void execute(Runnable task) {
        schedule(0, task);
      }

      @Override
      public void schedule(long delayMs, Runnable task) {
        host.schedule(
            delayMs,
            () -> {
              running = host;
              try {
                task.run();
              } catch (RuntimeException e) {
                if (alive) {
                  throw e;
                }
              } finally {
                running = null;
              }
            });
      }

      // A test may look at anything between tasks. The throw alone could end in a future.
      @Override
      public void requireTurn() {
        if (running != null && !running.equals(host)) {
          var trespass = new IllegalStateException("a loop touched what another owns");
          host.execute(
              () -> {
                throw trespass;
              });
          throw trespass;
        }
      }
    };
  }

  List<Scheduler.Host> threads() {
    return threads;
  }

  boolean isAlive() {
    return alive;
  }

  void end() {
    alive = false;
    threads.forEach(Scheduler.Host::kill);
  }
}
