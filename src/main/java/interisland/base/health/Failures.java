package interisland.base.health;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Reads the failures of futures. */
public final class Failures {
  private Failures() {}

  /** Waits for a task, and throws what that threw. */
  public static void await(CompletableFuture<?> task) {
    try {
      task.join();
    } catch (CompletionException e) {
      switch (cause(e)) {
        case RuntimeException failure -> throw failure;
        case Error failure -> throw failure;
        default -> throw e;
      }
    }
  }

  /** What was thrown, without the wrapper that a dependent future puts around it. */
  public static Throwable cause(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }
}
