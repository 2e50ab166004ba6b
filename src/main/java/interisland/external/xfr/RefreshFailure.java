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

  static RefreshFailure lagging(Server unheard) {
    return new RefreshFailure(
        Kind.LAGGING,
        "%s gives no serial, and the other address lags behind our copy or differs from it. Bring that address back, or let the other catch up. If it is gone for good, repeat `interisland primary add` without it"
            .formatted(unheard));
  }

  /** Whether an order to rewind ends it, by taking the primary's whole copy. */
  static boolean awaitsRewind(@Nullable RefreshFailure trouble) {
    return advisesRewind(trouble) || (trouble != null && trouble.kind == Kind.LAGGING);
  }

  /** Whether its alarm offers that order. */
  static boolean advisesRewind(@Nullable RefreshFailure trouble) {
    return trouble != null && (trouble.kind == Kind.BEHIND || trouble.kind == Kind.STUCK);
  }

  /** The kinds of failure, each with its alarm. */
  public enum Kind {
    UNREACHABLE(AlarmKind.PRIMARY_UNREACHABLE),
    BEHIND(AlarmKind.PRIMARY_BEHIND),
    /** The only one of two addresses that replies is behind. */
    LAGGING(AlarmKind.PRIMARY_BEHIND),
    /** The primary has the next serials, but they could not be taken. */
    STUCK(AlarmKind.TRANSFER_FAILED),
    FAILED(AlarmKind.TRANSFER_FAILED);

    final AlarmKind alarm;

    Kind(AlarmKind alarm) {
      this.alarm = alarm;
    }
  }
}
