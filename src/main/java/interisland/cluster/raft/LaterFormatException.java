package interisland.cluster.raft;

import java.io.IOException;
import java.io.UncheckedIOException;

/** A checkpoint is sound, but a later program wrote it. */
public final class LaterFormatException extends UncheckedIOException {
  public LaterFormatException(String message) {
    super(message, new IOException(message));
  }
}
