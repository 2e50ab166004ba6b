package interisland.origin.serial;

import interisland.base.health.AlarmKind;

/** Why a zone is withheld for its serial. */
public enum Hold {
  /** A replica's serial is older than one that this island has shown. */
  OLDER_SERIAL(AlarmKind.OLDER_SERIAL),

  /** A signed own zone must pass a ceiling, and only its signer can change its serial. */
  AWAITS_SIGNER(AlarmKind.AWAITS_SIGNER),

  /** The island was formed as a new one, but has run before and forgotten its serials. */
  FORMED_AGAIN(AlarmKind.FORMED_AGAIN);

  private final AlarmKind reason;

  Hold(AlarmKind reason) {
    this.reason = reason;
  }

  /** The name of this hold in alarms and in the manual. */
  public AlarmKind reason() {
    return reason;
  }
}
