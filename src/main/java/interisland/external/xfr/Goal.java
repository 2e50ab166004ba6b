package interisland.external.xfr;

import static java.util.Objects.requireNonNull;

import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Zone;
import interisland.zone.journal.Undo;
import java.util.List;

/**
 * Tells whether an IXFR leads from our zone to the primary's whole copy, without holding its
 * records. It may not if our serial stands for other records there. Any thread may call.
 */
final class Goal {
  final Zone ours;
  final Rr soa;
  final boolean checked;

  /** The sum of the copy's hashes, less the sum of ours. */
  private final long gain;

  /** Reads both zones if the records are to be checked. Otherwise only the serial counts. */
  Goal(Zone ours, Zone theirs, boolean checked) {
    this.ours = ours;
    this.checked = checked;
    soa = requireNonNull(theirs.soa());
    gain = checked ? sumWhereDifferent(theirs, ours) - sumWhereDifferent(ours, theirs) : 0;
  }

  static long hash(Rr record) {
    return Undo.hash(record);
  }

  /**
   * Takes the hashes of some deltas' additions, less their deletions'. They leave out TTLs and
   * case, as a sound IXFR may.
   */
  boolean isMet(long gained) {
    return !checked || gained == gain;
  }

  /** Whether these deltas lead from our records to the copy's. */
  boolean isMetBy(List<Delta> deltas) {
    RepeatedAdditions repeats = new RepeatedAdditions(ours);
    long gained = 0;
    for (Delta delta : deltas) {
      for (Rr record : delta.deletes()) {
        gained += repeats.gain(record, false);
      }
      for (Rr record : delta.adds()) {
        gained += repeats.gain(record, true);
      }
    }
    return isMet(gained);
  }

  private static long sumWhereDifferent(Zone zone, Zone other) {
    long sum = 0;
    for (Name name : zone.names()) {
      List<Rr> records = zone.at(name);
      if (!records.equals(other.at(name))) {
        sum += records.stream().mapToLong(Goal::hash).sum();
      }
    }
    return sum;
  }
}
