package interisland.dtn.link;

import interisland.dtn.link.frame.Frame;
import interisland.dtn.link.routing.Timing;
import interisland.federation.plan.Window;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Decides when a leader takes a neighbour's silence for a fault of its own machine, and lets a
 * follower that hears the neighbour try. Times are mission milliseconds.
 *
 * <p>A witness is a sound neighbour whose address the leader has learnt, so that a new leader would
 * lose it for a while. Its answer to a probe shows that the leader can send, though not on every
 * link. So followers try a silent neighbour themselves, and an answer to that outweighs a witness.
 */
final class OwnFault {
  /** A follower's probe. No leader probes this size, and any version answers it. */
  static final Frame.SizeProbe TRIAL = new Frame.SizeProbe(160);

  static final Frame.SizeAnswer TRIAL_ANSWER = new Frame.SizeAnswer(TRIAL.bytes());

  /** A follower's trials take at most one part in so many of the link. */
  private static final int TRIAL_SHARE = 500;

  /** Time for another probe, unless the leader hears nobody. */
  private static final long PATIENCE_MS = 20_000;

  /** Longer than a neighbour's probes take to try each gateway. */
  private static final long TURN_MS = 60_000;

  private static final long MANY_TURNS_MS = 5 * TURN_MS;
  private static final int WITNESSES = 3;
  private static final long PROBE_EVERY_MS = 2000;

  private static final long FIRST_PAUSE_MS = 3_600_000;
  private static final long LAST_PAUSE_MS = 24 * FIRST_PAUSE_MS;

  /** Pauses are so many times shorter for a neighbour that the leader does not hear. */
  private static final int HASTE = 16;

  private final Map<String, Long> heardAt = new HashMap<>();
  private final Map<String, Long> suspectedAt = new HashMap<>();
  private final Map<String, Long> triedAt = new HashMap<>();
  private final Map<String, Long> reachedAt = new HashMap<>();
  private long anyHeardAt;
  private long probedAt;
  private long witnessedAt;
  private long passedAt;
  private long pauseMs;

  void heardHere(String neighbour, long now) {
    heardAt.put(neighbour, now);
    anyHeardAt = now;
  }

  /** At a follower: whether a {@link #TRIAL} is due, which then counts as sent. */
  boolean takeTrial(String neighbour, Window window, long now) {
    long pauseMs = Math.max(TURN_MS, window.sendingMs((long) TRIAL_SHARE * TRIAL.bytes()));
    boolean due = Math.abs(now - triedAt.computeIfAbsent(neighbour, _ -> now)) >= pauseMs;
    if (due) {
      triedAt.put(neighbour, now);
    }
    return due;
  }

  void trialAnswered(String neighbour, long now) {
    reachedAt.merge(neighbour, now, Math::min);
  }

  void witnessAnswered(long now) {
    witnessedAt = now;
  }

  /** The witnesses to probe now about a silent neighbour: those that were heard last. */
  List<String> toProbe(String neighbour, Predicate<String> isWitness, long now) {
    long since = suspectedAt.getOrDefault(neighbour, now);
    if (witnessedAt > since
        || now - since > PATIENCE_MS
        || (probedAt >= since && now - probedAt < PROBE_EVERY_MS)) {
      return List.of();
    }
    probedAt = now;
    return heardAt.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .map(Map.Entry::getKey)
        .filter(isWitness)
        .limit(WITNESSES)
        .toList();
  }

  /** The neighbour is not silent. */
  void dismiss(String neighbour) {
    suspectedAt.remove(neighbour);
    reachedAt.remove(neighbour);
    triedAt.remove(neighbour);
  }

  void dismissAll() {
    suspectedAt.clear();
    reachedAt.clear();
  }

  /**
   * A follower has heard a silent neighbour. Returns whether to pass it the lead. If the leader
   * hears anybody, the fault may be the link's, so that is tried ever more seldom, however many are
   * silent. It is not tried if the leader hears that neighbour too, a witness has answered, and no
   * trial has been.
   */
  boolean heardByFollower(String neighbour, Timing timing, long now) {
    long since = suspectedAt.merge(neighbour, now, Math::min);
    long overdue = timing.answer(since).map(Timing.Answer::overdue).orElse(Long.MAX_VALUE);
    long restedMs = Math.abs(now - passedAt);
    boolean unheard = isLost(heardAt.getOrDefault(neighbour, 0L), since, now);
    boolean outdone = now - reachedAt.getOrDefault(neighbour, now) - PATIENCE_MS > overdue - since;
    boolean due =
        isLost(anyHeardAt, since, now)
            ? now > overdue
            : (unheard || outdone || witnessedAt <= since)
                && now - PATIENCE_MS > overdue
                && restedMs >= (unheard ? pauseMs / HASTE : pauseMs);
    if (due) {
      passedAt = now;
      pauseMs =
          restedMs > 2 * LAST_PAUSE_MS ? FIRST_PAUSE_MS : Math.min(2 * pauseMs, LAST_PAUSE_MS);
      dismissAll();
    }
    return due;
  }

  /** Whether what was last heard then is heard no more, for a suspicion that began at a time. */
  private static boolean isLost(long lastHeard, long since, long now) {
    return lastHeard < since - PATIENCE_MS
        || now - lastHeard > (lastHeard < since ? TURN_MS : MANY_TURNS_MS);
  }
}
