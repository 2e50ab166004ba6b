package interisland.dtn.link.hop;

import interisland.dtn.link.custody.CustodyQueue;
import java.util.OptionalLong;

/**
 * Chooses among one lane's notices for a silent neighbour. Each leaves once without delay. After
 * that they take turns, one in each pause, as the neighbour may be dead.
 */
final class Repeats {
  private final Backlog backlog;
  private final CustodyQueue lane;
  private long unsent;
  private long turn;
  private long repeatedAt;

  Repeats(Backlog backlog, CustodyQueue lane) {
    this.backlog = backlog;
    this.lane = lane;
  }

  /** The index of the packet to send now, if any. */
  OptionalLong next(long now, long pauseMs) {
    OptionalLong fresh = backlog.peek(lane, unsent);
    if (fresh.isPresent()) {
      unsent = fresh.getAsLong() + 1;
      return fresh;
    }
    if (Math.abs(now - repeatedAt) < pauseMs) {
      return OptionalLong.empty();
    }
    OptionalLong later = backlog.peek(lane, turn);
    OptionalLong again = later.isPresent() ? later : backlog.peek(lane, 0);
    if (again.isPresent()) {
      turn = again.getAsLong() + 1;
      repeatedAt = now;
    }
    return again;
  }
}
