package interisland.link;

import interisland.health.Alarms;
import interisland.health.FadingAlarms;
import interisland.time.MissionClock;
import java.util.function.BiConsumer;

/**
 * Takes other islands' parcels into custody, at a relay or a gateway alike. The custody's loop owns
 * it.
 */
public final class Transit {
  private static final String UNDELIVERABLE = "undeliverable";
  private static final String FULL = "custody-full";

  /**
   * A custodian knows only its own neighbours' silence. If the relay at the end of its detours is
   * dead, it would try one detour after another, so a parcel this far travelled takes none.
   */
  private static final int WANDERING_HOPS = 12;

  /** Several times the longest pause of a source that keeps sending a parcel again. */
  public static final long QUIET_MS = 6 * 3_600_000;

  private final Alarms alarms;
  private final MissionClock clock;
  private final FadingAlarms undeliverable;

  public Transit(Alarms alarms, MissionClock clock) {
    this.alarms = alarms;
    this.clock = clock;
    undeliverable = new FadingAlarms(alarms, UNDELIVERABLE, QUIET_MS);
  }

  /**
   * Returns false if there is no room, so that the neighbour goes on holding the parcel. One that
   * can never be delivered counts as taken, and is dropped; its source will send it again. So does
   * a copy of one that is still held, or each hop that misses a report would double it. One that
   * has come round again has more hops, so it is never taken for a copy.
   */
  public boolean take(
      Parcel parcel,
      String neighbour,
      Topology topology,
      Custody custody,
      BiConsumer<Lane, Long> added) {
    String destination =
        topology
            .name(parcel.destination())
            .filter(name -> !name.equals(topology.self()))
            .orElse(null);
    if (destination == null) {
      undeliverable.raise(
          neighbour,
          "it sends parcels for node " + parcel.destination() + ", which is no island known here",
          clock.now());
      return true;
    }
    if (parcel.hops() >= Parcel.MAX_HOPS) {
      undeliverable.raise(
          destination, "its parcels go in circles; compare contact plans", clock.now());
      return true;
    }
    boolean straight =
        parcel.hops() >= WANDERING_HOPS
            && topology.routes().plan().neighbours(topology.self()).contains(destination);
    Lane lane =
        straight
            ? Lane.straight(parcel.priority(), destination)
            : new Lane(parcel.priority(), destination, neighbour);
    Parcel passed = parcel.passedOn();
    if (custody.holds(lane, passed)) {
      return true;
    }
    if (!custody.hasRoom(lane)) {
      alarms.raise(FULL, destination, "too many parcels are held here; neighbours keep the rest");
      return false;
    }
    alarms.clear(FULL, destination);
    alarms.clear(UNDELIVERABLE, destination);
    added.accept(lane, custody.add(lane, passed));
    return true;
  }

  /** The cure may be at another party, and leave no parcel to pass this way and show it. */
  public void clearOldAlarms() {
    undeliverable.clearOld(clock.now());
  }

  /** For when the federation has changed, which is the cure for an unknown destination. */
  public void clearAlarms() {
    alarms.active().stream()
        .filter(alarm -> alarm.kind().equals(UNDELIVERABLE))
        .forEach(alarm -> alarms.clear(UNDELIVERABLE, alarm.subject()));
  }
}
