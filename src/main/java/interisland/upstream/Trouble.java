package interisland.upstream;

/** Why a zone could not be brought up to date. */
public record Trouble(Kind kind, String cause) {
  /** Each has an alarm. */
  public enum Kind {
    UNREACHABLE("primary-unreachable"),
    BEHIND("primary-behind"),
    FAILED("transfer-failed");

    final String alarm;

    Kind(String alarm) {
      this.alarm = alarm;
    }
  }
}
