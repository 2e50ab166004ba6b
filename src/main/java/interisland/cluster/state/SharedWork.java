package interisland.cluster.state;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Work that is done once, by whichever thread comes to it first. Any thread may call. */
public final class SharedWork<T> {
  private final AtomicReference<@Nullable Supplier<T>> unbegun;
  private final CompletableFuture<T> done = new CompletableFuture<>();

  SharedWork(Supplier<T> work) {
    unbegun = new AtomicReference<>(work);
  }

  /** Offers the work to an executor. */
  public static <T> SharedWork<T> begin(Executor executor, Supplier<T> work) {
    SharedWork<T> shared = new SharedWork<>(work);
    executor.execute(shared::run);
    return shared;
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

  /** Ends with the work, even if that fails. */
  public CompletableFuture<?> ended() {
    return done.handle((_, _) -> true);
  }

  /** Gives tasks to an executor once this work has ended. */
  public Executor after(Executor executor) {
    return task -> {
      var _ = ended().thenRunAsync(task, executor);
    };
  }

  void run() {
    Supplier<T> work = unbegun.getAndSet(null);
    if (work != null) {
      var _ = done.completeAsync(work, Runnable::run);
    }
  }
}
