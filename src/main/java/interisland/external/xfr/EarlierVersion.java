package interisland.external.xfr;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.origin.zones.HeapShare;
import interisland.origin.zones.IncomingZone;
import interisland.zone.Zone;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * Builds the zone that an IXFR starts from, out of the copy that it leads to. A record's first edit
 * shows whether it was there, and only a hash of it is kept. One thread at a time may call.
 */
final class EarlierVersion {
  private static final int BYTES_A_HASH = 64;

  private final IncomingZone builder;
  private final HeapShare.Lease heap;
  private final Set<Long> edited = new HashSet<>();

  EarlierVersion(Rr soa, HeapShare.Lease heap, Executor background) {
    this.heap = heap;
    builder = new IncomingZone(soa.owner(), background);
    builder.add(soa);
  }

  /** Takes each of the IXFR's edits in turn. */
  void undo(Rr record, boolean deleted) {
    if (edited.add(Goal.hash(record))) {
      heap.hold(BYTES_A_HASH);
      if (deleted) {
        builder.add(record);
      }
    }
  }

  /** Refuses a version that breaks a rule. */
  Zone before(Zone copy) {
    for (Name name : copy.names()) {
      copy.at(name).stream()
          .filter(record -> !edited.contains(Goal.hash(record)))
          .forEach(builder::add);
    }
    return builder.finish();
  }
}
