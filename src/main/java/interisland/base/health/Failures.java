package interisland.base.health;

import java.util.concurrent.CompletionException;

/** Reads the failures of futures. */
public final class Failures {
  private Failures() {}

  /** What was thrown, without the wrapper that a dependent future puts around it. */
  public static Throwable cause(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }
}
