package interisland.dtn.directory;

import interisland.base.health.Refusal;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * Replaces a party's key in three steps, each of which the link may hold up for weeks. The new key
 * is announced under the old. Once every party has confirmed it, we speak with it. The old one is
 * retired when what was sealed or signed with it has had time to arrive.
 */
record Rotation(FederationState federationState, Gossip gossip) {
  /** Outlasts a conjunction, and the life of a bundle in an agent's store. */
  static final long OVERLAP_MS = Duration.ofDays(45).toMillis();

  void begin(String privateKey) {
    if (federationState.ownKeys().size() > 1) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "a rotation is under way; `interisland keys show` says what it waits for");
    }
    federationState.announceKey(privateKey);
  }

  boolean isDue(long elapsed) {
    return isUnderWay()
        && (federationState.switchedAt() == 0
            ? gossip.unawareOfKeys().isEmpty()
            : elapsed >= federationState.switchedAt() + OVERLAP_MS);
  }

  void advance(long elapsed) {
    if (isDue(elapsed) && federationState.switchedAt() == 0) {
      federationState.switchKey(elapsed);
    } else if (isDue(elapsed)) {
      federationState.retireKeys();
    }
  }

  /** An overlap that was timed by the clock begins again, in elapsed time. */
  void restartOverlap(long elapsed) {
    if (federationState.switchedAt() != 0) {
      federationState.switchKey(elapsed);
    }
  }

  /** Retires the old key without waiting for the overlap to end. */
  void retire(boolean force) {
    if (!isUnderWay()) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "there is no old key to retire; `interisland keys rotate` makes a new one");
    }
    List<String> unaware = gossip.unawareOfKeys();
    if (!force && federationState.switchedAt() == 0 && !unaware.isEmpty()) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "the new key is not yet confirmed by "
              + String.join(", ", unaware)
              + ". With --force, a neighbour among them is cut off until its operator enters the new key");
    }
    federationState.retireKeys();
  }

  /** The offset is mission time less elapsed time. */
  DirectoryStatus status(long offset) {
    boolean switched = federationState.switchedAt() != 0;
    return new DirectoryStatus(
        federationState.self,
        federationState.ownKeys(),
        !isUnderWay() ? "none" : switched ? "switched" : "announced",
        isUnderWay() && !switched ? gossip.unawareOfKeys() : List.of(),
        switched
            ? Instant.ofEpochMilli(federationState.switchedAt() + OVERLAP_MS + offset).toString()
            : null,
        PlanChanges.newest(federationState.federation()),
        federationState.federation().parties().size(),
        gossip.neighboursBehind(),
        RetiredNumbers.firstFree(federationState.store, federationState.federation()));
  }

  private boolean isUnderWay() {
    return federationState.ownKeys().size() > 1
        && federationState.holds(federationState.ownKeys().getLast());
  }
}
