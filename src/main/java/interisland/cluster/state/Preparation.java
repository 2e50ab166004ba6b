package interisland.cluster.state;

import interisland.base.time.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Slow work for a later command, which every node begins in the background so that the command
 * itself is quick. The work must read only values that never change, so that its result is the same
 * wherever and whenever it runs. The state loop owns this.
 */
public final class Preparation<T> {
  /** Other nodes are given this much longer, as a share of our time, so that they seldom wait. */
  private static final int GRACE_DIVISOR = 5;

  private final AtomicReference<@Nullable Supplier<T>> unbegun;
  private final CompletableFuture<T> done = new CompletableFuture<>();
  private boolean ripe;

  public Preparation(StateContext replica, Supplier<T> work) {
    unbegun = new AtomicReference<>(work);
    Loop loop = replica.loop();
    long began = loop.nanos();
    replica
        .background()
        .execute(
            () -> {
              run();
              loop.execute(
                  () ->
                      loop.schedule(
                          (loop.nanos() - began) / GRACE_DIVISOR / 1_000_000, () -> ripe = true));
            });
  }

  /** Whether it is time to propose the command. */
  public boolean isRipe() {
    return ripe;
  }

  /** Does the work now if it has not begun, or else waits for it. Throws what it threw. */
  public T result() {
    run();
    try {
      return done.join();
    } catch (CompletionException e) {
      // An error is this node's own, and a caller would take the wrapper for a fault of the input.
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private void run() {
    Supplier<T> work = unbegun.getAndSet(null);
    if (work != null) {
      var _ = done.completeAsync(work, Runnable::run);
    }
  }
}
