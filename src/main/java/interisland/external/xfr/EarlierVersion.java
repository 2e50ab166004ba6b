package interisland.external.xfr;

import interisland.dns.Rr;
import interisland.origin.zones.HeapShare;
import interisland.origin.zones.IncomingZone;
import interisland.zone.Zone;
import interisland.zone.journal.Undo;
import java.util.concurrent.Executor;

/**
 * Builds the zone that an IXFR starts from, out of the copy that it leads to. One thread at a time
 * may call.
 */
final class EarlierVersion {
  private final IncomingZone builder;
  private final HeapShare.Lease heap;
  private final Undo undo;

  EarlierVersion(Rr soa, HeapShare.Lease heap, Executor background) {
    this.heap = heap;
    builder = new IncomingZone(soa.owner(), background);
    builder.add(soa);
    undo = new Undo(builder::add);
  }

  /** Takes each of the IXFR's edits in turn. */
  void undo(Rr record, boolean deleted) {
    if (undo.edit(record, deleted)) {
      heap.hold(Undo.BYTES_A_RECORD);
    }
  }

  /** Refuses a version that breaks a rule. */
  Zone before(Zone copy) {
    undo.finish(copy);
    return builder.finish();
  }
}
