package interisland.replication.partial;

import interisland.base.codec.ByteReader;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.base.store.StoredQueue;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.replication.partial.ask.Holdings;
import interisland.replication.partial.wire.PartialTable;
import interisland.replication.partial.wire.Reply;
import interisland.zone.Zone;
import interisland.zone.Zones;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** Reads and plants what an island stores for its partial replicas. */
public final class PartialRows {
  private PartialRows() {}

  public static boolean anyStaged(StateContext replica) {
    byte[] prefix = PartialTable.STAGED.key().toBytes();
    boolean[] found = {false};
    Page.walk(replica.store(), prefix, _ -> found[0] = true);
    return found[0];
  }

  /** Stores an empty reply as one that awaits its epoch. The caller must reload the state. */
  public static void parkReply(StateContext replica, String origin, long epoch) {
    new StoredQueue(replica.store(), PartialTable.PARKED.key(origin).toBytes())
        .add(new Reply(epoch, 0, false, List.of(), List.of()).toBytes(true));
  }

  /** The subscribers that watch names here: an island, and at a hub then ">" and an origin. */
  public static SortedSet<String> served(StateContext replica) {
    SortedSet<String> keys = new TreeSet<>();
    Page.walk(
        replica.store(),
        PartialTable.SERVED.key().toBytes(),
        row -> keys.add(PartialTable.read(row.key()).text()));
    return keys;
  }

  /** The tables and zones of the rows that have outlived their zone, between two log entries. */
  public static SortedSet<String> outlived(StateContext replica) {
    Zones zones = replica.zones().snapshot();
    SortedSet<String> found = new TreeSet<>();
    for (PartialTable table :
        List.of(PartialTable.STAGED, PartialTable.REPAIRS, PartialTable.AHEAD)) {
      Page.walk(
          replica.store(),
          table.key().toBytes(),
          row -> {
            ByteReader key = PartialTable.read(row.key());
            String origin = key.text();
            Name apex = Name.fromWire(row.key(), key.position());
            Zone zone = zones.get(apex);
            var claim = zones.claim(apex);
            if (claim == null
                || !claim.island().equals(origin)
                || (zone != null && !zone.info().origin().equals(origin))) {
              found.add(table + " " + apex + " of " + origin);
            }
          });
    }
    byte[] digests = PartialTable.DIGESTS.key().toBytes();
    Page.walk(
        replica.store(),
        digests,
        row -> {
          Name apex = Name.fromWire(row.key(), digests.length);
          Zone zone = zones.get(apex);
          if (zone == null || zone.whole()) {
            found.add("DIGESTS " + apex);
          }
        });
    Page.walk(
        replica.store(),
        Holdings.PREFIX,
        row -> {
          Holdings.Holding holding = Holdings.Holding.of(row);
          Zone zone = zones.get(holding.held().apex());
          if (zone != null
              && zone.info().origin().equals(replica.island())
              && !holding.origin().equals(replica.island())) {
            found.add("HELD " + zone.apex() + " of " + holding.origin());
          }
        });
    return found;
  }

  static List<Name> namesIn(Store store, Name apex) {
    List<Name> names = new ArrayList<>();
    new Holdings(store).forEachIn(apex, holding -> names.add(holding.held().name()));
    return names;
  }
}
