package interisland.base.store;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** A store's bytes cannot be had: the disk fails to read them, or gives others back. */
public final class DamagedException extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  public DamagedException(String message, Throwable cause) {
    super(message, new IOException(cause));
  }

  /**
   * Judges a failure to read a file that must be there. The disk's own error is a plain {@link
   * IOException}. A permission, a lack of descriptors or a closed channel is no damage.
   */
  static UncheckedIOException ofRead(Path file, IOException cause) {
    if (cause instanceof EOFException || cause instanceof NoSuchFileException) {
      return new DamagedException(file + " is missing, or ends early", cause);
    }
    String message = "cannot read " + file + ": " + cause.getMessage();
    return cause.getClass() == IOException.class
        ? new DamagedException(message, cause)
        : new UncheckedIOException(message, cause);
  }
}
