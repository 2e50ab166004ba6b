package interisland.origin.zones;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.Cbor;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.file.Base;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Knows each own zone's last update, so that a load cannot undo one that its file has not seen.
 * Only loads are noted. Any other version counts as an update, be it from a client, a primary, a
 * restore or an upgrade, so updates cost nothing here. It keeps nothing in memory, and the state
 * loop owns it.
 */
public final class LastUpdates {
  /**
   * The row of a zone that refuses updates, once its files have all that matters. Until then the
   * row is empty.
   */
  private static final byte[] FILES_HAVE_ALL = {1};

  private final Store store;

  public LastUpdates(Store store) {
    this.store = store;
  }

  public Provenance of(Zone zone) {
    return of(requireNonNull(zone.soa()), zone.head());
  }

  /** For the version of a zone that has this SOA and head. */
  public Provenance of(Rr soa, Head head) {
    Base present = Base.of(soa, head);
    Provenance loaded = lastLoad(soa.owner());
    if (loaded != null && loaded.version().equals(present)) {
      return loaded;
    }
    return filesHaveAll(soa.owner())
        ? new Provenance(present, null, loaded == null ? null : loaded.lastFile(), null)
        : Provenance.ofUpdate(present);
  }

  /** The version after which all of the zone's updates came, if that is known. */
  public Optional<Base> versionBeforeUpdates(Name apex) {
    return Optional.ofNullable(lastLoad(apex))
        .filter(loaded -> loaded.lastUpdate() == null)
        .map(Provenance::version);
  }

  /** The version that the last load, or the zone's first file, made. */
  public Optional<Base> lastLoaded(Name apex) {
    return Optional.ofNullable(lastLoad(apex)).map(Provenance::version);
  }

  /**
   * Whether a file has seen the last load of a zone that is kept in files, and whose serial has
   * leapt since. A base from between the two is that of a load which a restore has lost.
   */
  public boolean hasSeenAllButLeaps(Zone zone, Base base) {
    Base loaded = lastLoaded(zone.apex()).orElse(null);
    return loaded != null
        && filesHaveAll(zone.apex())
        && (base.isSameVersion(loaded)
            || (Serials.isNewer(base.serial(), loaded.serial())
                && Serials.isNewer(Base.of(zone).serial(), base.serial())));
  }

  /** Notes that a file with this base made the version that has this SOA and head. */
  public void loaded(Provenance before, Rr soa, Head head, @Nullable Base base) {
    note(soa.owner(), before.afterLoad(Base.of(soa, head), base, refusesUpdates(soa.owner())));
  }

  /** A zone has begun from a file. One with a base is an export, and may have updates in it. */
  public void added(Zone zone, @Nullable Base base) {
    Base version = Base.of(zone);
    Base update = filesHaveAll(zone.apex()) ? null : base;
    note(zone.apex(), new Provenance(version, update, base, version.serial()));
  }

  /** A zone that has moved here refuses updates, as it did at its last island. */
  public void inheritRefusal(Zone zone, boolean filesHaveAll) {
    if (filesHaveAll) {
      added(zone, null);
    }
    refuseUpdates(zone.apex(), of(zone));
  }

  private boolean filesHaveAll(Name apex) {
    return Arrays.equals(store.get(key(OwnZones.NO_UPDATES, apex)), FILES_HAVE_ALL);
  }

  private void note(Name apex, Provenance loaded) {
    store.put(key(OwnZones.LOADED, apex), Cbor.encode(loaded));
    if (refusesUpdates(apex)) {
      refuseUpdates(apex, loaded);
    }
  }

  private void refuseUpdates(Name apex, Provenance present) {
    store.put(
        key(OwnZones.NO_UPDATES, apex),
        present.lastUpdate() == null ? FILES_HAVE_ALL : new byte[0]);
  }

  public boolean refusesUpdates(Name apex) {
    return store.probe(key(OwnZones.NO_UPDATES, apex)) != null;
  }

  /** The updates that the zone has had stay guarded either way. */
  void setUpdates(Zone zone, boolean taken) {
    Provenance present = of(zone);
    if (!taken) {
      refuseUpdates(zone.apex(), present);
    } else if (refusesUpdates(zone.apex())) {
      store.delete(key(OwnZones.NO_UPDATES, zone.apex()));
      if (present.lastUpdate() == null) {
        note(zone.apex(), present);
      }
    }
  }

  /** The zone begins to follow a primary, whose changes count as updates. It keeps its setting. */
  public void follow(Zone zone) {
    if (refusesUpdates(zone.apex())) {
      store.put(key(OwnZones.LOADED, zone.apex()), Cbor.encode(of(zone)));
      store.put(key(OwnZones.NO_UPDATES, zone.apex()), new byte[0]);
    } else {
      forget(zone.apex());
    }
  }

  /**
   * Notes whether the files of a zone that refuses updates have all of this version. The row does
   * not say so after a time of following, nor if 0.5.0 wrote it.
   */
  public void reassess(Zone zone) {
    if (refusesUpdates(zone.apex())) {
      refuseUpdates(zone.apex(), of(zone));
    }
  }

  /** The zone is gone. */
  public void forget(Name apex) {
    store.delete(key(OwnZones.LOADED, apex));
    store.delete(key(OwnZones.NO_UPDATES, apex));
  }

  private @Nullable Provenance lastLoad(Name apex) {
    byte[] row = store.get(key(OwnZones.LOADED, apex));
    return row == null ? null : Cbor.decode(row, Provenance.class);
  }

  private static byte[] key(int table, Name apex) {
    return OwnZones.key(table, apex).toBytes();
  }
}
