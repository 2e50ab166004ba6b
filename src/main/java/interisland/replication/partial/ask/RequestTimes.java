package interisland.replication.partial.ask;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import interisland.replication.partial.wire.LateReply;

/**
 * Says whether a late reply's {@link LateReply#heard} shows which requests it follows. That is a
 * time of our own clock, so it shows nothing if the clock has been set back past it. The state loop
 * owns it.
 */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class RequestTimes {
  /** No late reply is taken to be so far behind the last request before a step back. */
  private static final long LONGEST_DOUBT_MS = 30 * Holdings.DAY_MS;

  private long latest;

  /** The times that the clock has passed, or will pass, twice. */
  private long twiceAfter;

  private long twiceThrough;

  /** The number of the last reply that changed or dropped a name. */
  private long lastChange;

  /** Notes the time of a request or a reply. */
  void note(long now) {
    if (now < latest) {
      twiceAfter = now > twiceThrough ? now : Math.min(twiceAfter, now);
      twiceThrough = Math.max(twiceThrough, latest);
    }
    latest = now;
  }

  void noteChange(long reply) {
    lastChange = reply;
  }

  /** Whether the reply may be from before a change of one of its names, whatever it has heard. */
  boolean doubts(LateReply reply, long now) {
    long heard = reply.heard();
    return reply.after() < lastChange
        && (heard > now
            || (heard > Math.max(twiceAfter, twiceThrough - LONGEST_DOUBT_MS)
                && heard <= twiceThrough));
  }
}
