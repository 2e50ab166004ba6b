package interisland.base.store;

import java.io.IOException;
import java.io.UncheckedIOException;

/** The disk took no write, as when it is full. That says nothing against what it holds. */
public final class UnwritableException extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  public UnwritableException(String message, Throwable cause) {
    super(message, new IOException(cause));
  }

  /** Runs a step that can fail only by a write, or by damage that it names as such. */
  public static void during(Runnable writing) {
    try {
      writing.run();
    } catch (UncheckedIOException e) {
      throw of(e);
    }
  }

  static UncheckedIOException of(UncheckedIOException failure) {
    return failure instanceof DamagedException
        ? failure
        : new UnwritableException(String.valueOf(failure.getMessage()), failure);
  }
}
