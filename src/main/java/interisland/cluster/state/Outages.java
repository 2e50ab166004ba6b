package interisland.cluster.state;

import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.base.time.AgreedTime;
import interisland.zone.Zones;
import java.util.List;

/**
 * Notes when the island may have been off for a time that its clocks do not show. All that was
 * confirmed before then is of unknown age, until it is confirmed again or the clocks are set right.
 * The state loop owns it.
 */
final class Outages {
  private static final byte[] DATED = Keyspace.CLOCK.key(6).toBytes();

  /** {@link #datedThrough} is rounded up to this part of a tolerance, a second, to spare writes. */
  private static final int STEPS_A_TOLERANCE = 30;

  private final IslandState state;

  /** No command so far has dated anything later than this. */
  private long datedThrough;

  private volatile long unmeasured;
  private boolean justMarked;

  Outages(IslandState state) {
    this.state = state;
  }

  /** See {@link Zones#unmeasuredOutage}. Any thread may call. */
  long unmeasured() {
    return unmeasured;
  }

  /** Whether the last report showed an outage. An older mark says nothing of a later one. */
  boolean wasJustMarked() {
    return justMarked;
  }

  /** A command is being applied that may date something with its time. */
  void dating(long time, long toleranceMs) {
    if (time > datedThrough) {
      setDatedThrough(time + toleranceMs / STEPS_A_TOLERANCE);
    }
  }

  /**
   * Judges the clocks after a report, and returns the time to agree on.
   *
   * @param afterStart whether the report is the first of a gateway that has just started
   */
  AgreedTime review(AgreedTime agreed, boolean afterStart, List<String> voters, long toleranceMs) {
    long now = agreed.elapsed() + agreed.offset();
    long furthest = now + 2 * toleranceMs;
    justMarked = false;
    if (agreed.isBorneOut(voters, toleranceMs)) {
      if (datedThrough > furthest) {
        setDatedThrough(now); // a clock that was ahead gave that date
      }
      setUnmeasured(0);
    } else if (afterStart && agreed.hidesOutages(voters, toleranceMs)) {
      setUnmeasured(Math.max(now, datedThrough));
      justMarked = true;
    }
    // The last report may be older than the last command, and new dates must come after both.
    return unmeasured >= now && unmeasured <= furthest
        ? agreed.advancedBy(unmeasured + 1 - now)
        : agreed;
  }

  private void setDatedThrough(long time) {
    datedThrough = time;
    state.store().put(DATED, Cbor.encode(time));
  }

  private void setUnmeasured(long time) {
    if (time != unmeasured) {
      unmeasured = time;
      state.zones().setConfirmedAt(Zones.OUTAGE_SOURCE, time);
    }
  }

  void reload() {
    byte[] dated = state.store().get(DATED);
    datedThrough = dated == null ? 0 : Cbor.decode(dated, Long.class);
    unmeasured = state.zones().snapshot().unmeasuredOutage();
  }
}
