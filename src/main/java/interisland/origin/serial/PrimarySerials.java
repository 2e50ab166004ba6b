package interisland.origin.serial;

import interisland.base.store.Store;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.zone.journal.Ledger;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The serials that primaries had reached before a restore, below which their zones are not shown.
 * It keeps nothing in memory, and the state loop owns it.
 */
public final class PrimarySerials {
  private final Store store;
  private final OwnSerials serials;

  public PrimarySerials(StateContext state, Ledger ledger) {
    store = state.store();
    serials = new OwnSerials(state, ledger);
  }

  /** The operator takes whichever serial the primary has. */
  public void forgetShown(Name apex) {
    serials.change(apex, record -> record.followedTo = null);
  }

  /** Notes that a zone which is not shown had this serial in a life that a restore forgot. */
  public void noteShown(Name apex, int serial) {
    serials.change(
        apex,
        record -> {
          if (record.followedTo == null || Serials.isNewer(serial, record.followedTo)) {
            record.followedTo = serial;
          }
        });
  }

  /** The furthest serial of each zone that follows a primary, or did in a forgotten life. */
  public SortedMap<Name, Integer> reached() {
    SortedMap<Name, Integer> reached = new TreeMap<>();
    serials.ownZones().stream()
        .filter(OwnSerials::isFollowed)
        .forEach(zone -> reached.put(zone.apex(), OwnSerials.serialOf(zone)));
    ApexSerials.forEach(
        store,
        (apex, record) -> {
          if (record.followedTo != null) {
            reached.put(apex, record.followedTo);
          }
        });
    return reached;
  }

  /** The last of {@link #noteShown}, until the zone is shown again. */
  public @Nullable Integer shown(Name apex) {
    return ApexSerials.read(store, apex).followedTo;
  }
}
