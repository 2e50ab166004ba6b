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
 * How a primary's serials relate to those that this island has shown. The island's own leap does
 * not count against a primary: one that is behind only by that leap is followed with its serials
 * <em>shifted</em> up by as much. It keeps nothing in memory, and the state loop owns it.
 */
public final class PrimarySerials {
  private final Store store;
  private final OwnSerials serials;

  public PrimarySerials(StateContext state, Ledger ledger) {
    store = state.store();
    serials = new OwnSerials(state, ledger);
  }

  /** How far the zone's serials are above its primary's. */
  public int shift(Name apex) {
    ApexSerials record = ApexSerials.read(store, apex);
    return record.shifted && record.gap != null ? record.gap.size() : 0;
  }

  /** Whether a primary at this serial is behind, and would not be but for a leap. */
  public boolean needsShift(Name apex, int theirs) {
    ApexSerials record = ApexSerials.read(store, apex);
    ApexSerials.Gap gap = record.gap;
    return gap != null
        && !record.shifted
        && record.inherited == null
        && Serials.isNewer(gap.to(), theirs)
        && serials.serialAt(apex).stream()
            .anyMatch(
                ours ->
                    Serials.isAtLeast(ours, gap.to())
                        && Serials.isAtLeast(theirs + gap.size(), ours));
  }

  /** Begins or ends a shift. */
  public void setShifted(Name apex, boolean shifted) {
    ApexSerials record = ApexSerials.read(store, apex);
    if (record.gap != null && record.shifted != shifted) {
      record.shifted = shifted;
      record.write(store, apex);
    }
  }

  /** The primary has passed the zone's serial, or the operator takes whichever it has. */
  public void takeAsTheyAre(Name apex) {
    serials.change(
        apex,
        record -> {
          record.gap = null;
          record.shifted = false;
          record.followedTo = null;
        });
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
