package interisland.origin.serial;

/** Why a zone is withheld for its serial. */
public enum Hold {
  /** A replica's serial is older than one that this island has shown. */
  OLDER_SERIAL("older-serial"),

  /** A signed own zone must pass a ceiling, and only its signer can change its serial. */
  AWAITS_SIGNER("awaits-signer"),

  /** The island was formed as a new one, but has run before and forgotten its serials. */
  FORMED_AGAIN("formed-again");

  private final String reason;

  Hold(String reason) {
    this.reason = reason;
  }

  /** The word for it in alarms and in the manual. */
  public String reason() {
    return reason;
  }
}
