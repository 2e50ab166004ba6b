package interisland.cluster.state;

import interisland.base.time.Loop;
import java.util.function.Supplier;

/**
 * Slow work for a later command, which every node begins in the background so that the command
 * itself is quick. The work must read only values that never change, so that its result is the same
 * wherever and whenever it runs. The state loop owns this.
 */
public final class Preparation<T> {
  /** Other nodes are given this much longer, as a share of our time, so that they seldom wait. */
  private static final int GRACE_DIVISOR = 5;

  private final SharedWork<T> shared;
  private boolean ripe;

  public Preparation(StateContext replica, Supplier<T> work) {
    shared = new SharedWork<>(work);
    Loop loop = replica.loop();
    long began = loop.nanos();
    replica
        .background()
        .execute(
            () -> {
              shared.run();
              loop.execute(
                  () ->
                      loop.schedule(
                          replica.isAlone()
                              ? 0
                              : (loop.nanos() - began) / GRACE_DIVISOR / 1_000_000,
                          () -> ripe = true));
            });
  }

  /** Whether it is time to propose the command. */
  public boolean isRipe() {
    return ripe;
  }

  /** Does the work now if it has not begun, or else waits for it. Throws what it threw. */
  public T result() {
    return shared.result();
  }
}
