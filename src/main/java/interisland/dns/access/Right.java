package interisland.dns.access;

import interisland.base.health.Refusal;
import java.util.Locale;

/** Something that needs a token or a key. No right implies another. */
public enum Right {
  UPDATE,
  TRANSFER,
  ADMIN;

  /** Parses the word in any letter case. */
  public static Right of(String text) {
    try {
      return valueOf(text.strip().toUpperCase(Locale.ROOT));
    } catch (IllegalArgumentException e) {
      throw new Refusal(
          Refusal.Reason.INVALID, "'" + text + "' is not a right: use update, transfer or admin");
    }
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
