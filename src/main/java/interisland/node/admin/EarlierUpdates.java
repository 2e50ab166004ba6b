package interisland.node.admin;

import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.origin.zones.LastUpdates;
import interisland.zone.Zone;
import interisland.zone.journal.Ledger;
import java.util.OptionalLong;

/** Guards the updates that a zone had before it was kept in files, whose loads name no base. */
record EarlierUpdates(Orders orders, Ledger ledger, LastUpdates lastUpdates) {
  /**
   * Whether the zone is kept in files, and its history shows that the load undoes no update. If
   * that history may lack some updates, any record may be theirs, so none may be deleted.
   */
  boolean allow(Zone held, Delta load) {
    Name apex = held.apex();
    if (!orders.read(() -> lastUpdates.refusesUpdates(apex))) {
      return false;
    }
    ZoneHistory history = new ZoneHistory(orders::read, ledger, apex);
    OptionalLong beforeUpdates =
        orders
            .read(() -> lastUpdates.versionBeforeUpdates(apex))
            .map(history::sequenceOf)
            .orElse(OptionalLong.empty());
    if (beforeUpdates.isEmpty() && !load.deletes().isEmpty()) {
      return false;
    }
    LoadEdits edits = new LoadEdits(load, _ -> true, _ -> true);
    return history
        .firstIn(beforeUpdates.orElseGet(history::oldest), held.head().sequence(), edits::undoneOf)
        .isEmpty();
  }
}
