package interisland.node.admin;

import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.origin.zones.LastUpdates;
import interisland.zone.Zone;
import interisland.zone.journal.Ledger;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;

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
    ZoneHistory history = new ZoneHistory(orders, ledger, apex);
    OptionalLong beforeUpdates =
        orders
            .read(() -> lastUpdates.versionBeforeUpdates(apex))
            .map(history::sequenceOf)
            .orElse(OptionalLong.empty());
    if (beforeUpdates.isEmpty() && !load.deletes().isEmpty()) {
      return false;
    }
    return !undoesAny(
        load, history, beforeUpdates.orElseGet(history::oldest), held.head().sequence());
  }

  private static boolean undoesAny(Delta load, ZoneHistory history, long from, long to) {
    Set<Rr> deleted = essence(load.deletes());
    Set<Rr> added = essence(load.adds());
    AtomicBoolean undoes = new AtomicBoolean();
    Consumer<Delta> judge =
        change -> {
          if (change.adds().stream().map(Rr::essence).anyMatch(deleted::contains)
              || change.deletes().stream().map(Rr::essence).anyMatch(added::contains)) {
            undoes.set(true);
          }
        };
    history.edits(from, to, judge);
    return undoes.get();
  }

  private static Set<Rr> essence(List<Rr> records) {
    return records.stream().map(Rr::essence).collect(Collectors.toSet());
  }
}
