package interisland.ownzone;

import static java.util.Objects.requireNonNull;

import interisland.codec.Cbor;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.ledger.Ledger;
import interisland.state.Replica;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;
import org.jspecify.annotations.Nullable;

/**
 * Where each removed zone of this island ended, whether it came from a file, a primary or a
 * resolver. If its apex comes back by any of those ways, it goes on from there. The state loop owns
 * it.
 */
public final class Endings {
  /** The last serial and sequence that a zone had. */
  public record Ending(int serial, long sequence) {}

  private final Replica replica;
  private final Ledger ledger;

  public Endings(Replica replica, Ledger ledger) {
    this.replica = replica;
    this.ledger = ledger;
  }

  public @Nullable Ending of(Name apex) {
    byte[] row = replica.store().get(key(apex));
    return row == null ? null : Cbor.decode(row, Ending.class);
  }

  /** Removes an own zone. */
  public void end(Zone zone) {
    Ending ending = new Ending(Serials.of(requireNonNull(zone.soa())), zone.head().sequence());
    replica.store().put(key(zone.apex()), Cbor.encode(ending));
    ledger.remove(zone.apex());
  }

  /** Adds an own zone. Other islands hold back a sequence below one that they have shown. */
  public void begin(Zone built, ZoneInfo info) {
    ledger.create(built, info, replica.epoch());
    Ending ending = of(built.apex());
    if (ending != null) {
      Head first = requireNonNull(replica.zones().snapshot().get(built.apex())).head();
      ledger.install(
          built, info, new Head(first.epoch(), ending.sequence + 1, first.chain(), first.digest()));
      replica.store().delete(key(built.apex()));
    }
  }

  private static byte[] key(Name apex) {
    return OwnZones.key(OwnZones.REMOVED, apex).toBytes();
  }
}
