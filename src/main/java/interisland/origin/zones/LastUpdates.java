package interisland.origin.zones;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.Cbor;
import interisland.base.health.Refusal;
import interisland.base.store.Store;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.file.Base;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Knows each own zone's last update, so that a load cannot undo one that its file has not seen.
 * Only loads are noted. Any other version counts as an update, be it from a client, a primary, a
 * restore or an upgrade, so updates cost nothing here. It keeps nothing in memory, and the state
 * loop owns it.
 */
public final class LastUpdates {
  /** The version that a file last made, and the last update before it, if there was one. */
  private record Loaded(Base version, @Nullable Base lastUpdate) {}

  private final Store store;

  public LastUpdates(Store store) {
    this.store = store;
  }

  /** Empty if only files have made the zone. */
  public Optional<Base> of(Zone zone) {
    return of(requireNonNull(zone.soa()), zone.head());
  }

  /** The last update of the version of a zone that has this SOA and head. */
  public Optional<Base> of(Rr soa, Head head) {
    if (refusesUpdates(soa.owner())) {
      return Optional.empty();
    }
    Base present = Base.of(soa, head);
    byte[] row = store.get(key(OwnZones.LOADED, soa.owner()));
    Loaded loaded = row == null ? null : Cbor.decode(row, Loaded.class);
    return loaded != null && loaded.version.equals(present)
        ? Optional.ofNullable(loaded.lastUpdate)
        : Optional.of(present);
  }

  /** What an export of this version says that it has seen. */
  public Base baseOf(Zone zone) {
    return of(zone).orElseGet(() -> versionOf(zone));
  }

  /** Refuses to change a zone by a file whose base is not its last update. Any thread may call. */
  public static void requireSeen(
      Zone zone, Optional<Base> lastUpdate, @Nullable Base base, Delta load) {
    Base last = lastUpdate.orElse(null);
    // A replica cannot tell loads from updates, so its export names the version itself.
    if (last == null || last.equals(base) || versionOf(zone).equals(base)) {
      return;
    }
    String serial = Integer.toUnsignedString(last.serial());
    String cause =
        base == null
            ? ("the file names no base, and %s was changed by other means than a load, last at serial %s."
                    + " An export's base is its comment `%s...`. If a signer or another tool dropped that, give --base."
                    + " If the zone is kept in files alone, run `interisland zone set %1$s --no-updates` once")
                .formatted(zone.apex(), serial, Base.MARK)
            : "the file's base is from serial %s, but %s was last changed by other means than a load at serial %s%s"
                .formatted(
                    Integer.toUnsignedString(base.serial()),
                    zone.apex(),
                    serial,
                    base.serial() == last.serial() ? " of another history" : "");
    throw new Refusal(
        Refusal.Reason.CONFLICT,
        "%s. The load would delete %,d records and add %,d, and may undo updates. Edit a fresh `zone export`, or check with --dry-run and give --force"
            .formatted(cause, load.deletes().size(), load.adds().size()));
  }

  /**
   * Notes that a file made this version. The file has the updates up to {@code lastUpdate}, or the
   * load was forced.
   */
  public void loaded(Rr soa, Head head, Optional<Base> lastUpdate) {
    Loaded loaded = new Loaded(Base.of(soa, head), lastUpdate.orElse(null));
    store.put(key(OwnZones.LOADED, soa.owner()), Cbor.encode(loaded));
  }

  /** A zone has begun from a file, which may be an export that has updates in it. */
  public void added(Zone zone, Optional<Base> lastUpdate) {
    loaded(requireNonNull(zone.soa()), zone.head(), lastUpdate);
  }

  public boolean refusesUpdates(Name apex) {
    return store.probe(key(OwnZones.NO_UPDATES, apex)) != null;
  }

  /** To refuse updates is the operator's word that the zone's files have all that matters. */
  void setUpdates(Zone zone, boolean taken) {
    if (!taken) {
      store.put(key(OwnZones.NO_UPDATES, zone.apex()), new byte[0]);
    } else if (refusesUpdates(zone.apex())) {
      store.delete(key(OwnZones.NO_UPDATES, zone.apex()));
      added(zone, Optional.empty());
    }
  }

  /** The zone is gone, or follows a primary. */
  public void forget(Name apex) {
    store.delete(key(OwnZones.LOADED, apex));
    store.delete(key(OwnZones.NO_UPDATES, apex));
  }

  private static Base versionOf(Zone zone) {
    return Base.of(requireNonNull(zone.soa()), zone.head());
  }

  private static byte[] key(int table, Name apex) {
    return OwnZones.key(table, apex).toBytes();
  }
}
