package interisland.origin.zones;

import interisland.base.codec.Cbor;
import interisland.base.health.Refusal;
import interisland.base.store.Keyspace;
import interisland.cluster.state.StateContext;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.zone.Admission;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;
import interisland.zone.journal.Draft;
import interisland.zone.journal.Ledger;
import java.util.List;

/**
 * The leaps that followed zones owe. Such a zone keeps its primary's serials at a restore, though
 * the island may have numbered it in the time that was lost. So it leaps once the island numbers
 * it. This acts from format 4, and the state loop owns it.
 */
public final class DeferredLeaps {
  private final StateContext replica;
  private final Ledger ledger;
  private final Endings endings;

  public DeferredLeaps(StateContext replica, Ledger ledger) {
    this.replica = replica;
    this.ledger = ledger;
    endings = new Endings(replica, ledger);
  }

  /** A zone that the island has numbered begins to follow a primary. */
  public void follow(Zone zone) {
    setLeapt(zone.apex(), zone.info().behind() ? 0 : leaps());
  }

  /** Adds a followed zone. */
  public void begin(Ledger.Copy copy, ZoneInfo info) {
    Name apex = copy.built().apex();
    setLeapt(apex, leaps() - endings.owed(apex));
    endings.begin(copy, info);
  }

  /** Removes a followed zone, whose apex goes on owing. */
  public void end(Zone zone) {
    endings.end(zone, leapt(zone.apex()));
    setLeapt(zone.apex(), 0);
  }

  /** The zone is to leap at least this far. */
  public void owe(Name apex, int leap) {
    setLeapt(apex, Math.min(leapt(apex), leaps() - leap));
  }

  /** Refuses if no serial is newer than all that the zone may have shown (RFC 1982). */
  public void requireNewerSerial(Zone zone) {
    if (owed(zone) >= Integer.MAX_VALUE) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          ("this island's restores add up to half the range of serials, so no leap is safe for %s."
                  + " Save its records and give --drop. Then use `zone add --keep-serial`, with a serial above the last that was served")
              .formatted(zone.apex()));
    }
  }

  /** The island numbers the zone from now on. {@link #requireNewerSerial} comes first. */
  public void takeOver(Zone zone) {
    long owed = owed(zone);
    setLeapt(zone.apex(), 0);
    if (owed > 0) {
      Draft draft = ledger.draft(zone.apex());
      int next = Serials.of(draft.soa()) + (int) owed;
      draft.apply(new Delta(Serials.with(draft.soa(), next), List.of(), List.of()));
      ledger.commit(draft);
    }
  }

  /** A signed zone cannot leap. */
  private long owed(Zone zone) {
    return Admission.isSigned(zone) ? 0 : leaps() - leapt(zone.apex());
  }

  /** The sum of the island's leaps that the zone's serial is known to be past. */
  private long leapt(Name apex) {
    byte[] row = replica.store().get(key(apex));
    return row == null ? 0 : Cbor.decode(row, Long.class);
  }

  private void setLeapt(Name apex, long leapt) {
    if (leapt == leapt(apex)) {
      return;
    }
    if (leapt == 0) {
      replica.store().delete(key(apex));
    } else {
      replica.store().put(key(apex), Cbor.encode(leapt));
    }
  }

  private long leaps() {
    return Endings.leaps(replica.store());
  }

  private static byte[] key(Name apex) {
    return Keyspace.SHOWN.key(6).raw(apex.wire()).toBytes();
  }
}
