package interisland.base.store;

import java.io.IOException;
import java.io.UncheckedIOException;

/** The disk gave a store's bytes back, but they are not those that were written. */
public final class DamagedException extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  public DamagedException(String message, Throwable cause) {
    super(message, new IOException(cause));
  }
}
