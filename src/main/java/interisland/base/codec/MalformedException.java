package interisland.base.codec;

/** Bytes from a disk or a network that are not in the format expected. */
public final class MalformedException extends RuntimeException {
  public MalformedException(String message) {
    super(message);
  }

  public MalformedException(String message, Throwable cause) {
    super(message, cause);
  }
}
