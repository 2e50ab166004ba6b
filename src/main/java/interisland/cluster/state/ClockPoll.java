package interisland.cluster.state;

import interisland.base.time.AgreedTime;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Lets a gateway that starts with its clock ahead find out whether the island was down. Its report
 * is the question, and each gateway whose clock is not ahead answers with its own. One that starts
 * behind asks in the same way, and any clock that shows the island's time answers it. The state
 * loop tells it what is applied, and any thread may ask what is due.
 */
final class ClockPoll {
  private final Set<String> contradicting = ConcurrentHashMap.newKeySet();
  private volatile boolean asked;
  private volatile boolean owesAnswer;
  private volatile boolean answered;

  private static boolean isAhead(AgreedTime.Reading reading, AgreedTime agreed) {
    return reading.offset() - agreed.offset() > reading.tolerance();
  }

  static boolean isBehind(AgreedTime.Reading reading, AgreedTime agreed) {
    return agreed.offset() - reading.offset() > reading.tolerance();
  }

  static boolean differs(AgreedTime.Reading reading, AgreedTime agreed) {
    return isAhead(reading, agreed) || isBehind(reading, agreed);
  }

  /** This gateway has joined. A clock on record that differs may have asked before that. */
  void joined(AgreedTime.Reading ours, AgreedTime agreed) {
    owesAnswer =
        !isAhead(ours, agreed)
            && agreed.clocks().values().stream()
                .anyMatch(offset -> Math.abs(offset - agreed.offset()) > ours.tolerance());
  }

  boolean needsReport(boolean inDoubt) {
    return owesAnswer || (inDoubt && !asked);
  }

  void reporting() {
    owesAnswer = false;
  }

  /**
   * A report of this process has been applied, so none that follows it is from before an outage.
   */
  void ownApplied() {
    asked = true;
  }

  /** Another gateway's report has been applied, and has left this agreed. */
  void applied(AgreedTime.Reading theirs, AgreedTime.Reading ours, AgreedTime agreed) {
    answered |= asked && !differs(theirs, agreed);
    if (isAhead(theirs, agreed)) {
      contradicting.remove(theirs.node());
      owesAnswer = !isAhead(ours, agreed);
    } else if (asked && theirs.elapsed() >= agreed.elapsed() - theirs.tolerance()) {
      contradicting.add(theirs.node());
    }
  }

  /** Another gateway has started with its clock behind. */
  void askedBySlowClock(AgreedTime.Reading ours, AgreedTime agreed) {
    owesAnswer |= !differs(ours, agreed);
  }

  /** A report has marked all that the island held as stale. */
  void outageMarked() {
    answered = true;
  }

  /** Whether the island's time is safe to go by: a peer's clock shows it, or the marks are set. */
  boolean isAnswered() {
    return answered;
  }

  boolean isContradicted() {
    return !contradicting.isEmpty();
  }

  /** Whether a majority have answered, so that the rest cannot move the island's time up. */
  boolean isOutvoted(List<String> voters) {
    return voters.stream().filter(contradicting::contains).count() > voters.size() / 2;
  }
}
