package interisland.base.time;

import java.util.Optional;

/**
 * An island's time has gone back, so what was stamped while it ran ahead is dated too late.
 *
 * @param after the true time at which it went ahead
 */
public record SetBack(long after, long byMs) {
  /** Empty unless mission time went back by more than the tolerance. */
  public static Optional<SetBack> between(AgreedTime before, AgreedTime now, long toleranceMs) {
    long byMs = before.offset() - now.offset();
    return byMs - (now.elapsed() - before.elapsed()) > toleranceMs
        ? Optional.of(new SetBack(before.offsetSince() + now.offset(), byMs))
        : Optional.empty();
  }

  public long correct(long stamp) {
    return stamp > after ? Math.max(0, stamp - byMs) : stamp;
  }
}
