package interisland.cluster.state;

import interisland.base.store.DamagedException;
import interisland.base.time.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state loop as the subjects have it. Damage in the store ends the task that meets it, and not
 * the process. The store has reported it, so the node goes back to its checkpoint, and every
 * subject reloads.
 */
record DamageProofLoop(Loop loop, Doze doze) implements Loop {
  private static final Logger LOG = LoggerFactory.getLogger(DamageProofLoop.class);

  @Override
  public long nanos() {
    return loop.nanos();
  }

  @Override
  public void requireTurn() {
    loop.requireTurn();
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(guarded(task));
  }

  @Override
  public void executeHere(Runnable task) {
    loop.executeHere(guarded(task));
  }

  @Override
  public void schedule(long delayMs, Runnable task) {
    loop.schedule(delayMs, guarded(task));
  }

  @Override
  public void repeat(long pauseMs, Runnable task) {
    doze.repeat(pauseMs, guarded(task));
  }

  private static Runnable guarded(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (DamagedException e) {
        LOG.debug("a task met damage", e);
      }
    };
  }
}
