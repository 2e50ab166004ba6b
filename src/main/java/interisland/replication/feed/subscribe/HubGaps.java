package interisland.replication.feed.subscribe;

import interisland.federation.plan.Routes;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * Finds the times when the plan brings an origin's changes far later through a hub than by another
 * way: the hub's contacts have ended, have not begun, or pause for a blackout. A new session costs
 * a round trip, so the hub's daily gaps do not count. The state loop owns it.
 */
final class HubGaps {
  private static final long HOUR_MS = 3_600_000;

  /** A hub that is this late is bypassed, unless it is about as late again in the next two days. */
  private static final long LATE_MS = 6 * HOUR_MS;

  private static final int HOURS_AHEAD = 48;

  /** A hub that is this late is bypassed in any case. */
  private static final long FAR_TOO_LATE_MS = 24 * HOUR_MS;

  private record Question(Routes routes, String origin, String hub, boolean left) {}

  private final String self;
  private final Map<Question, Boolean> answers = new HashMap<>();
  private long answeredFor;

  HubGaps(String self) {
    this.self = self;
  }

  /** The plan is read as at the start of each hour, so that searches are few. */
  static long hourOf(long time) {
    return time - Math.floorMod(time, HOUR_MS);
  }

  /**
   * Whether the plan makes the hub so late that it is bypassed. The answer depends only on the
   * arguments.
   *
   * @param left whether the hub is bypassed already. It then stays so until it is at most an hour
   *     late.
   */
  boolean isAway(Routes routes, String origin, String hub, long now, boolean left) {
    long hour = hourOf(now);
    if (hour != answeredFor) {
      answeredFor = hour;
      answers.clear();
    }
    return answers.computeIfAbsent(
        new Question(routes, origin, hub, left), question -> isAway(question, hour));
  }

  private boolean isAway(Question question, long hour) {
    if (question.routes.roundTrip(self, question.origin, hour).isEmpty()) {
      return question.left;
    }
    long late = lateMs(question, hour);
    if (question.left) {
      return late > HOUR_MS;
    }
    return late >= FAR_TOO_LATE_MS || (late >= LATE_MS && !recurs(question, hour + late));
  }

  private boolean recurs(Question question, long after) {
    return LongStream.rangeClosed(1, HOURS_AHEAD)
        .map(hours -> lateMs(question, after + hours * HOUR_MS))
        .anyMatch(late -> late >= LATE_MS / 2);
  }

  /** How much later a change that is made at this time gets here through the hub. */
  private long lateMs(Question question, long time) {
    Routes routes = question.routes;
    OptionalLong soonest = routes.arrival(question.origin, self, time);
    OptionalLong atHub = routes.arrival(question.origin, question.hub, time);
    OptionalLong through =
        atHub.isEmpty() ? atHub : routes.arrival(question.hub, self, atHub.getAsLong());
    return soonest.isEmpty() ? 0 : through.orElse(Long.MAX_VALUE) - soonest.getAsLong();
  }
}
