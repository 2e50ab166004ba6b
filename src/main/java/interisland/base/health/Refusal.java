package interisland.base.health;

import java.util.Map;

/**
 * A request that is turned down, with a message for the person who made it. Whoever throws it has
 * changed nothing.
 */
public final class Refusal extends RuntimeException {
  /** Each interface maps these to its own codes. */
  public enum Reason {
    /** The request is wrong in itself. */
    INVALID,
    /** The request names something that is not here. */
    NOT_FOUND,
    /** The caller may not do this. */
    FORBIDDEN,
    /** The request does not fit the present state. */
    CONFLICT,
    /** The request is larger than a stated limit. */
    TOO_LARGE,
    /** The caller, or a queue, is past a stated limit. */
    TOO_MANY,
    DISK_FULL,
    /** This node cannot act now, and another may. */
    UNAVAILABLE
  }

  private final Reason reason;
  private final Map<String, Long> figures;

  public Refusal(Reason reason, String message) {
    this(reason, message, Map.of());
  }

  /** The figures are what a program needs to go on. */
  public Refusal(Reason reason, String message, Map<String, Long> figures) {
    super(message, null, false, false);
    this.reason = reason;
    this.figures = figures;
  }

  public static Refusal invalid(String message) {
    return new Refusal(Reason.INVALID, message);
  }

  public Reason reason() {
    return reason;
  }

  public Map<String, Long> figures() {
    return figures;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
