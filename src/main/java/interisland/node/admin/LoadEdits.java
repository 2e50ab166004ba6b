package interisland.node.admin;

import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The records that a load deletes and adds, whatever their TTLs, so that a history of any length
 * can be read past them. It keeps eight bytes for each.
 */
final class LoadEdits {
  /** An earlier edit that the load reverses. */
  record Undone(Rr record, boolean wasAdded) {}

  private final long[] deletes;
  private final long[] adds;

  LoadEdits(Delta load, Predicate<Rr> deletionCounts, Predicate<Rr> additionCounts) {
    deletes = hashes(load.deletes(), deletionCounts);
    adds = hashes(load.adds(), additionCounts);
  }

  /** One of a change's edits that the load reverses. A change of a TTL counts as a deletion. */
  Optional<Undone> undoneOf(Delta change) {
    return Stream.concat(
            among(adds, change.deletes()).map(record -> new Undone(record, false)),
            among(deletes, change.adds()).map(record -> new Undone(record, true)))
        .findFirst();
  }

  private static Stream<Rr> among(long[] hashes, List<Rr> records) {
    return records.stream().filter(record -> Arrays.binarySearch(hashes, hash(record)) >= 0);
  }

  private static long[] hashes(List<Rr> records, Predicate<Rr> counts) {
    return records.stream().filter(counts).mapToLong(LoadEdits::hash).sorted().toArray();
  }

  private static long hash(Rr record) {
    byte[] data = record.folded().data();
    return (record.owner().hash() * 31 + record.type()) * 31 + Name.hash(data, 0, data.length);
  }
}
