package interisland.external.xfr;

import interisland.base.health.AlarmKind;
import org.jspecify.annotations.Nullable;

/** Why a zone could not be brought up to date. */
public record RefreshFailure(Kind kind, String cause) {
  static final String DIFFERENT =
      "its records differ from ours at the same serial. Raise the serial there, or take them with `interisland rewind`";

  static String older(int theirs, int ours) {
    return "its serial, %s, is not newer than ours, %s. Raise it there, or take it with `interisland rewind`"
        .formatted(Integer.toUnsignedString(theirs), Integer.toUnsignedString(ours));
  }

  /** Whether an order to rewind ends it, by taking the primary's whole copy. */
  static boolean awaitsRewind(@Nullable RefreshFailure trouble) {
    return trouble != null && (trouble.kind == Kind.BEHIND || trouble.kind == Kind.STUCK);
  }

  /** The kinds of failure, each with its alarm. */
  public enum Kind {
    UNREACHABLE(AlarmKind.PRIMARY_UNREACHABLE),
    BEHIND(AlarmKind.PRIMARY_BEHIND),
    /** The primary has the next serials, but they could not be taken. */
    STUCK(AlarmKind.TRANSFER_FAILED),
    FAILED(AlarmKind.TRANSFER_FAILED);

    final AlarmKind alarm;

    Kind(AlarmKind alarm) {
      this.alarm = alarm;
    }
  }
}
