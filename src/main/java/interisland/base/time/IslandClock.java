package interisland.base.time;

import org.jspecify.annotations.Nullable;

/**
 * A gateway's time: its machine's while that agrees with the island's, and otherwise the island's,
 * carried on by the time that passes here. One loop tells it what is agreed; any thread may read
 * it.
 */
public final class IslandClock implements MissionClock {
  /**
   * Elapsed time is the later of two counts, so that a lab's skip, which may reach the log before
   * it reaches this machine, is counted once.
   *
   * @param lead the island's elapsed time less the machine's, as found while joining
   * @param agreed the newest word of the log, which came at these nanos and this speed
   */
  private record Anchor(long lead, AgreedTime agreed, long nanos, double speed) {}

  private final MissionClock machine;
  private final Loop loop;
  private volatile @Nullable Anchor anchor;
  private volatile boolean starting = true;
  private boolean joined;

  public IslandClock(MissionClock machine, Loop loop) {
    this.machine = machine;
    this.loop = loop;
  }

  /**
   * What was agreed lies in the past, so of all that it implies the latest is nearest the truth.
   */
  public void follow(AgreedTime agreed) {
    Anchor old = anchor;
    long lead = agreed.elapsed() - machine.elapsed();
    if (old != null) {
      lead = joined ? old.lead : Math.max(old.lead, lead);
    }
    anchor = new Anchor(lead, agreed, loop.nanos(), speed());
  }

  /** Notes that the log has been replayed. */
  public void joined() {
    joined = true;
  }

  /**
   * Ends the start. Until then a later machine clock is believed, as the island may have been down.
   */
  public void started() {
    starting = false;
  }

  /** Whether the machine's clock is ahead, and may be wrong or may show an outage. */
  public boolean isInDoubt() {
    Anchor known = anchor;
    return starting
        && known != null
        && machine.now() - elapsed(known) - known.agreed.offset() > tolerance();
  }

  @Override
  public long now() {
    long own = machine.now();
    Anchor known = anchor;
    if (known == null) {
      return own;
    }
    long agreed = elapsed(known) + known.agreed.offset();
    if (Math.abs(own - agreed) <= tolerance() || (starting && own > agreed)) {
      return own;
    }
    // What is agreed lags by a commit, and the clock as it ran before it was set does not.
    long unset = machine.elapsed();
    return Math.abs(unset - agreed) <= tolerance() ? unset : agreed;
  }

  @Override
  public long elapsed() {
    Anchor known = anchor;
    return known == null ? Math.min(machine.now(), machine.elapsed()) : elapsed(known);
  }

  private long elapsed(Anchor known) {
    double since = (double) (loop.nanos() - known.nanos) / 1e6 * Math.min(known.speed, speed());
    return Math.max(machine.elapsed() + known.lead, known.agreed.elapsed() + (long) since);
  }

  @Override
  public long machineElapsed() {
    return machine.elapsed();
  }

  @Override
  public long ownElapsed() {
    Anchor known = anchor;
    return known == null ? elapsed() : machine.elapsed() + known.lead;
  }

  @Override
  public double speed() {
    return machine.speed();
  }

  public long tolerance() {
    return during(AgreedTime.TOLERANCE_MS);
  }

  /** The machine is read first, so that a lab's skip in between cannot seem a step forward. */
  public AgreedTime.Reading read(String node) {
    long own = machine.now();
    long elapsed = elapsed();
    return new AgreedTime.Reading(node, elapsed, own - elapsed, tolerance());
  }

  /** How far the machine's clock has been set forward since this process started. */
  public long stepped() {
    return machine.now() - machine.elapsed();
  }
}
