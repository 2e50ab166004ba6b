package interisland.dtn.link.routing;

import interisland.federation.plan.Window;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Says whether one of several links to a neighbour works, by echoes, and when the next is due.
 * Times are mission milliseconds. See journal/two-links.md.
 */
final class LinkTrial {
  /** With a fifth of datagrams lost each way, so many in a row fail once in 27,000 times. */
  private static final int LOST_FOR_FAILURE = 10;

  /** A link returns after so many answers, between which single echoes may be lost. */
  private static final int ANSWERS_FOR_RETURN = 3;

  private static final int LOST_BETWEEN = 1;

  /** The pauses, in steps, on a link that works and on one that has failed. */
  private static final int STEPS_AT_REST = 5;

  private static final int STEPS_IN_FAILURE = 2;
  private static final long LEAST_STEP_MS = 2000;
  private static final int STEPS_A_LIGHT_TIME = 16;
  private static final int ECHO_BYTES = 130;

  /** While nothing is wrong, each end's echoes take one part in so many of a link or its cap. */
  private static final int SHARE = 32;

  /** The least pause on a link that nothing needs just now. */
  private static final long IDLE_PAUSE_MS = 600_000;

  private static final long DAY_MS = 86_400_000;
  private static final int MAX_UNANSWERED = 256;

  /** When the echoes left that have followed the last one to be answered. */
  private final NavigableSet<Long> unanswered = new TreeSet<>();

  private long sentAt;
  private long doubtedAt;
  private int answersInARow;
  private boolean failed;

  boolean hasFailed() {
    return failed;
  }

  /** The next echo leaves at once, and those after it soon. */
  void hurry(long now) {
    sentAt = 0;
    doubtedAt = now;
  }

  /**
   * Whether an echo is due.
   *
   * @param needed whether the link is in use, or would be if it worked
   * @param leastStepMs what the nodes themselves may need to answer
   */
  boolean isDue(Window window, boolean needed, long leastStepMs, long now) {
    long step =
        Math.max(
            Math.max(LEAST_STEP_MS, leastStepMs),
            Math.max(window.delayMs() / STEPS_A_LIGHT_TIME, window.sendingMs(SHARE * ECHO_BYTES)));
    unanswered.tailSet(now, false).clear(); // the clock may have been set back
    int lost = unanswered.headSet(now - 2 * window.delayAt(now) - step, true).size();
    if (lost >= LOST_FOR_FAILURE && !failed) {
      failed = true;
      doubtedAt = now;
    }
    answersInARow = lost > LOST_BETWEEN ? 0 : answersInARow;
    long sparing =
        Math.max(
            needed ? 0 : IDLE_PAUSE_MS,
            window.isCapped() ? DAY_MS * ECHO_BYTES * SHARE / window.maxBytesPerDay() : 0);
    long pause;
    if (!failed) {
      pause = lost > 0 ? step : Math.max(STEPS_AT_REST * step, sparing);
    } else if (answersInARow > 0) {
      pause = step;
    } else {
      pause = Math.max(STEPS_IN_FAILURE * step, Math.min((now - doubtedAt) / 4, sparing));
    }
    return Math.abs(now - sentAt) >= pause;
  }

  void sent(long now) {
    sentAt = now;
    unanswered.add(now);
    if (unanswered.size() > MAX_UNANSWERED) {
      unanswered.removeFirst();
    }
  }

  /** A recording of an answer names an echo that is no longer awaited. */
  void answered(long echoSentAt) {
    if (unanswered.contains(echoSentAt)) {
      answersInARow =
          unanswered.headSet(echoSentAt, false).size() <= LOST_BETWEEN ? answersInARow + 1 : 1;
      unanswered.headSet(echoSentAt, true).clear();
      failed &= answersInARow < ANSWERS_FOR_RETURN;
    }
  }
}
