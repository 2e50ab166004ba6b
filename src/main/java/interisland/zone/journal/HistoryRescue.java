package interisland.zone.journal;

import static java.util.Objects.requireNonNull;

import interisland.base.store.DamagedException;
import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.zone.Zone;
import interisland.zone.Zones;
import java.util.ArrayList;
import java.util.List;

/**
 * Copies a damaged store. A zone's history is the one thing in it that the state can do without.
 */
public final class HistoryRescue {
  private static final List<Integer> TABLES =
      List.of(History.HEADERS, History.BLOCKS, History.PIECES, History.SURCHARGES);

  private HistoryRescue() {}

  /**
   * Gives the zones whose history could not be read, and now starts at their heads.
   *
   * @param zones as they were when the store was saved
   * @throws DamagedException if anything else cannot be read
   */
  public static List<Name> copy(Store damaged, Zones zones, Store fresh) {
    // These two ranges leave out Retention's count, which is made again when it is missing.
    Page.copy(damaged, new byte[0], Keyspace.LEDGER.key(History.HEADERS).toBytes(), fresh);
    Page.copy(damaged, new byte[] {(byte) (Keyspace.LEDGER.code() + 1)}, new byte[] {-1}, fresh);
    List<Name> lost = new ArrayList<>();
    for (Zone zone : zones.all()) {
      if (zone.whole() && !copyHistory(damaged, zone.apex(), fresh)) {
        startAtHead(damaged, zone, fresh);
        lost.add(zone.apex());
      }
    }
    return lost.stream().sorted().toList();
  }

  private static boolean copyHistory(Store damaged, Name apex, Store fresh) {
    List<byte[]> prefixes = TABLES.stream().map(each -> History.key(each, apex).toBytes()).toList();
    try {
      prefixes.forEach(prefix -> Page.copy(damaged, prefix, Store.after(prefix), fresh));
      return true;
    } catch (DamagedException _) {
      prefixes.forEach(fresh::deletePrefix);
      return false;
    }
  }

  /**
   * Starts a zone's history at its head. The pieces of a transaction that is under way are no
   * history, and must stay.
   */
  private static void startAtHead(Store damaged, Zone zone, Store fresh) {
    byte[] key = History.key(History.EXTENTS, zone.apex()).toBytes();
    Extent extent = new Extent();
    extent.oldest = zone.head().sequence();
    Extent old = Extent.decode(requireNonNull(fresh.get(key)));
    extent.staged = old.staged;
    extent.shift = old.shift;
    fresh.put(key, extent.encode());
    for (int index = 0; index < extent.staged; index++) {
      byte[] piece = History.pieceKey(zone.apex(), extent.stored(extent.oldest + 1), index);
      fresh.put(piece, requireNonNull(damaged.get(piece)));
    }
  }
}
