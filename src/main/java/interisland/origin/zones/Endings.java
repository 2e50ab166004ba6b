package interisland.origin.zones;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import interisland.base.codec.ByteReader;
import interisland.base.codec.Cbor;
import interisland.base.health.Refusal;
import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.origin.serial.LastShown;
import interisland.origin.serial.ReusedSerials;
import interisland.origin.serial.ReusedSerials.Reuse;
import interisland.origin.serial.SerialGuard;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;
import interisland.zone.journal.Ledger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * Where each removed zone of this island ended, whether it came from a file, a primary or a
 * resolver. If its apex comes back by any of those ways, it goes on from there. The state loop owns
 * it.
 */
public final class Endings {
  /** How far the serials of an island that is rebuilt from nothing move on. */
  public static final int REBUILT_LEAP = 1_000_000_000;

  private static final byte[] LEAPS = Keyspace.OWN_ZONES.key(OwnZones.LEAPS).toBytes();

  /**
   * The last version that a zone had.
   *
   * @param leapt the sum of the island's leaps that this serial is known to be past, less any
   *     margin that it owes
   * @param epoch the one that made this serial, from format 4
   */
  private record Ending(
      int serial,
      long sequence,
      byte @Nullable [] digest,
      @Nullable Long leapt,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long epoch) {}

  /** What {@link Endings#firstSerial} reads of the state. */
  record Numbering(OptionalInt last, int leap) {
    int firstSerial(int proposed) {
      int shown = last.orElse(proposed - 1);
      int first = (Serials.isNewer(proposed, shown) ? proposed : shown + 1) + leap;
      if (last.isEmpty() || Serials.isNewer(first, shown)) {
        return first;
      }
      // The proposal and the leap together would go half way round the circle.
      return shown + Math.max(proposed - shown, leap + 1);
    }
  }

  private final StateContext replica;
  private final Ledger ledger;

  public Endings(StateContext replica, Ledger ledger) {
    this.replica = replica;
    this.ledger = ledger;
  }

  /** The last serial at an apex that now has no zone, be it of an own zone or of a replica. */
  public OptionalInt lastSerial(Name apex) {
    Ending ending = of(apex);
    LastShown shown = shownSince(apex, ending);
    if (shown != null) {
      return OptionalInt.of(shown.serial());
    }
    return ending == null ? OptionalInt.empty() : OptionalInt.of(ending.serial);
  }

  /** This island's epoch that made {@link #lastSerial}, if one is known to have. */
  public @Nullable Long lastEpoch(Name apex) {
    Ending ending = of(apex);
    return ending == null || shownSince(apex, ending) != null ? null : ending.epoch;
  }

  /** Whether any serial of this epoch is known to come after {@link #lastSerial}. */
  public boolean endedBefore(Name apex, long epoch) {
    Long last = lastEpoch(apex);
    return last != null && last < epoch;
  }

  private @Nullable LastShown shownSince(Name apex, @Nullable Ending ending) {
    LastShown shown = LastShown.read(replica.store(), apex);
    return shown != null && (ending == null || !shown.origin().equals(replica.island()))
        ? shown
        : null;
  }

  /** Whether a secondary may have this serial of a zone from another history than the present. */
  public Reuse reuseOf(Name apex, int serial) {
    Reuse noted = ReusedSerials.of(replica.store(), apex, serial);
    Zone zone = replica.zones().snapshot().get(apex);
    boolean leapt = zone != null && zone.info().origin().equals(replica.island()) && leaps() > 0;
    return noted == Reuse.NONE && leapt ? Reuse.UNLIKELY : noted;
  }

  /** Notes the serials that a zone may repeat if it is added at this one, with no leap. */
  void keep(Name apex, int serial) {
    if (firstSerial(apex, serial) == serial) {
      return;
    }
    if (owed(apex) > 0) {
      ReusedSerials.suspect(replica, apex, serial);
    } else {
      ReusedSerials.note(replica.store(), apex, serial, lastSerial(apex).orElseThrow());
    }
  }

  /** Whether these records are known not to be those that the apex last had. */
  public boolean differs(Zone built) {
    Ending ending = of(built.apex());
    return ending != null
        && ending.digest != null
        && ending.serial == Serials.of(requireNonNull(built.soa()))
        && !Arrays.equals(ending.digest, Ledger.Copy.of(built).digest());
  }

  /**
   * The serial for a zone that this island numbers itself: the one proposed, unless a later one was
   * shown, or may have been in a time that the island has no record of.
   */
  public int firstSerial(Name apex, int proposed) {
    return numbering(apex).firstSerial(proposed);
  }

  Numbering numbering(Name apex) {
    long owed = owed(apex);
    OptionalInt last = lastSerial(apex);
    // Half the range or more would lead back past a serial that is known to have been shown.
    boolean inFull = (owed < Integer.MAX_VALUE || last.isEmpty());
    return new Numbering(last, (int) (inFull ? owed : Math.min(owed, Serials.MAX_LEAP)));
  }

  /** Refuses if no serial is newer than all that the apex may have shown (RFC 1982). */
  public void requireNewerSerial(Name apex) {
    if (owed(apex) >= Integer.MAX_VALUE) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          ("this island's restores add up to half the range of serials, so no leap is safe for %s."
                  + " Use `zone add --keep-serial`, with a serial above the last that was served if it is not new."
                  + " For a resolver, then remove that zone")
              .formatted(apex));
    }
  }

  long owed(Name apex) {
    Ending ending = of(apex);
    return leaps() - (ending == null || ending.leapt == null ? 0 : ending.leapt);
  }

  /** Other islands hold back a sequence below one that they have shown. */
  public long firstSequence(Name apex) {
    Ending ending = of(apex);
    return ending == null ? 0 : ending.sequence + 1;
  }

  /** At a restore or a rebuilding: any zone may have been here, and have got this far on. */
  public void leap(int leap) {
    replica.store().put(LEAPS, Cbor.encode(leaps() + leap));
  }

  /**
   * The island has run before, though it was formed as a new one. The zones that it numbers itself
   * are withheld, and one that is added from now on leaps as after a rebuilding.
   */
  public void holdBackAll() {
    leap(REBUILT_LEAP);
    for (Zone zone : replica.zones().snapshot().all()) {
      if (SerialGuard.isNumberedBy(replica.island(), zone)) {
        replica.zones().setInfo(zone.apex(), zone.info().withWithheld(true));
      }
    }
  }

  /** Removes an own zone. */
  public void end(Zone zone) {
    end(zone, leaps());
  }

  void end(Zone zone, long leapt) {
    Ending ending =
        new Ending(
            Serials.of(requireNonNull(zone.soa())),
            zone.head().sequence(),
            zone.head().digest(),
            zone.info().withheld() ? Math.min(0, leapt) : leapt,
            zone.head().epoch());
    replica.store().put(key(zone.apex()), Cbor.encode(ending));
    new FiledVersions(replica).forget(zone.apex());
    ledger.remove(zone.apex());
  }

  /**
   * A zone that is not here got as far as {@code shown}, and may have got further before a restore.
   * If the island numbers it again, it begins at {@code next} or later. A primary need only have
   * reached {@code shown}.
   */
  public void wasShown(Name apex, int shown, int next) {
    Ending old = of(apex);
    long owed = Math.max(owed(apex), next - shown - 1);
    Ending ending =
        new Ending(
            shown,
            old == null ? 0 : old.sequence,
            old != null && old.serial == shown ? old.digest : null,
            leaps() - owed,
            old != null && old.serial == shown ? old.epoch : null);
    replica.store().put(key(apex), Cbor.encode(ending));
    LastShown.raise(replica.store(), apex, shown);
  }

  /** The apexes of the zones that this island once had. */
  public List<Name> removed() {
    List<Name> apexes = new ArrayList<>();
    byte[] table = Keyspace.OWN_ZONES.key(OwnZones.REMOVED).toBytes();
    replica
        .store()
        .scanPrefix(
            table,
            (key, _) -> {
              ByteReader in = new ByteReader(key);
              in.raw(table.length);
              return apexes.add(Name.fromWire(in.sized()));
            });
    return apexes;
  }

  /** Whether {@link #removed} has this apex. */
  public boolean wasRemoved(Name apex) {
    return replica.store().get(key(apex)) != null;
  }

  /** Adds an own zone. */
  public void begin(Zone built, ZoneInfo info) {
    begin(Ledger.Copy.of(built), info);
  }

  public void begin(Ledger.Copy copy, ZoneInfo info) {
    Zone built = copy.built();
    long sequence = firstSequence(built.apex());
    ledger.install(copy, info, new Head(replica.epoch(), sequence, new byte[0], copy.digest()));
    if (sequence > 0) {
      replica.store().delete(key(built.apex()));
    }
  }

  private long leaps() {
    return leaps(replica.store());
  }

  /** The sum of the island's leaps. */
  public static long leaps(Store store) {
    byte[] row = store.get(LEAPS);
    return row == null ? 0 : Cbor.decode(row, Long.class);
  }

  private @Nullable Ending of(Name apex) {
    byte[] row = replica.store().get(key(apex));
    return row == null ? null : Cbor.decode(row, Ending.class);
  }

  private static byte[] key(Name apex) {
    return OwnZones.key(OwnZones.REMOVED, apex).toBytes();
  }
}
