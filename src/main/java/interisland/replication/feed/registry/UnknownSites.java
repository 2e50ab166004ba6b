package interisland.replication.feed.registry;

import interisland.dns.Name;
import interisland.replication.feed.wire.Context;
import interisland.zone.Zone;
import java.util.List;

/**
 * Keeps a caveat at each own zone's apex while the island publishes without its forgotten joins.
 * Other islands' whole replicas would otherwise deny the names of a forgotten site. It runs only
 * while a command is applied.
 */
public record UnknownSites(Context context, Registry registry) {
  /** Ends a log entry, once the zone list has every site that is known. */
  public void review() {
    Caveats caveats = registry.tenures.caveats;
    if (!areInDoubt()) {
      if (caveats.has(Caveats.Reason.SITES)) {
        caveats.liftAll(Caveats.Reason.SITES);
      }
    } else if (!caveats.has(Caveats.Reason.SITES)) {
      context.editor().snapshot().all().forEach(zone -> mark(zone.apex()));
    }
  }

  /** A zone has come or gone. The first ones are left to {@link #review}, which marks them all. */
  public void replaced(Name apex) {
    if (registry.tenures.caveats.has(Caveats.Reason.SITES)) {
      mark(apex);
    }
  }

  private boolean areInDoubt() {
    return context.directory().awaitsJoins() && !context.suffixes().isPaused();
  }

  private void mark(Name apex) {
    Zone zone = context.zone(apex);
    boolean own = zone != null && zone.whole() && context.isHeldByDeed(zone);
    registry.tenures.caveats.set(Caveats.Reason.SITES, apex, own ? List.of(apex) : List.of());
  }
}
