package interisland.link;

import interisland.health.Alarms;
import java.util.function.BiConsumer;

/** Takes other islands' parcels into custody, at a relay or a gateway alike. */
public final class Transit {
  private static final String UNDELIVERABLE = "undeliverable";
  private static final String FULL = "custody-full";

  /**
   * A custodian knows only its own neighbours' silence. If the relay at the end of its detours is
   * dead, it would try one detour after another, so a parcel this far travelled takes none.
   */
  private static final int WANDERING_HOPS = 12;

  private Transit() {}

  /**
   * Returns false if there is no room, so that the neighbour goes on holding the parcel. One that
   * can never be delivered counts as taken, and is dropped; its source will send it again.
   */
  public static boolean take(
      Parcel parcel,
      String neighbour,
      Topology topology,
      Custody custody,
      Alarms alarms,
      BiConsumer<Lane, Long> added) {
    String destination =
        topology
            .name(parcel.destination())
            .filter(name -> !name.equals(topology.self()))
            .orElse(null);
    if (destination == null) {
      alarms.raise(
          UNDELIVERABLE,
          neighbour,
          "it sends parcels for node " + parcel.destination() + ", which is no island known here");
      return true;
    }
    if (parcel.hops() >= Parcel.MAX_HOPS) {
      alarms.raise(UNDELIVERABLE, destination, "its parcels go in circles; compare contact plans");
      return true;
    }
    boolean straight =
        parcel.hops() >= WANDERING_HOPS
            && topology.routes().plan().neighbours(topology.self()).contains(destination);
    Lane lane =
        straight
            ? Lane.straight(parcel.priority(), destination)
            : new Lane(parcel.priority(), destination, neighbour);
    if (!custody.hasRoom(lane)) {
      alarms.raise(FULL, destination, "too many parcels are held here; neighbours keep the rest");
      return false;
    }
    alarms.clear(FULL, destination);
    alarms.clear(UNDELIVERABLE, destination);
    added.accept(lane, custody.add(lane, parcel.passedOn()));
    return true;
  }

  /** For when the federation has changed, which is the cure for an unknown destination. */
  public static void clearAlarms(Alarms alarms) {
    alarms.active().stream()
        .filter(alarm -> alarm.kind().equals(UNDELIVERABLE))
        .forEach(alarm -> alarms.clear(UNDELIVERABLE, alarm.subject()));
  }
}
