package interisland.external.xfr;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.origin.zones.HeapShare;
import interisland.origin.zones.IncomingZone;
import interisland.zone.Zone;
import interisland.zone.journal.Pieces;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds the zone that one delta leads to, for a delta that does not fit the heap. Its additions
 * are packed as they come, and of each deletion only a hash is kept. One thread at a time may call.
 */
final class NextVersion {
  /** Sorting copies the hashes, so they are kept in groups, which are sorted one at a time. */
  private static final int GROUPS = 64;

  private final IncomingZone builder;
  private final HeapShare.Lease heap;
  private final List<LongStream.Builder> deletions =
      new ArrayList<>(Stream.generate(LongStream::builder).limit(GROUPS).toList());
  private long addedBytes;

  /** A refused record must not end the transfer, since a later serial may mend it. */
  private @Nullable Refusal refused;

  NextVersion(Name apex, HeapShare.Lease heap, Executor background) {
    this.heap = heap;
    builder = new IncomingZone(apex, background);
  }

  void delete(Rr record) {
    heap.hold(Long.BYTES);
    long hash = Goal.hash(record);
    deletions.get(Math.floorMod(hash, GROUPS)).add(hash);
  }

  /** Takes an addition, or the new SOA. */
  void add(Rr record) {
    addedBytes += Pieces.bytes(List.of(), List.of(record));
    TransferReader.requireWithin(addedBytes, TransferReader.MAX_WHOLE_BYTES);
    if (refused == null) {
      try {
        builder.add(record);
      } catch (Refusal refusal) {
        refused = refusal;
      }
    }
  }

  /** Refuses a delta that does not follow this zone, and a version that breaks a rule. */
  Zone after(Zone ours) {
    if (refused != null) {
      throw refused;
    }
    List<long[]> deleted = new ArrayList<>();
    while (!deletions.isEmpty()) {
      deleted.add(deletions.removeFirst().build().sorted().toArray());
    }
    int found = 0;
    for (Name name : ours.names()) {
      for (Rr record : ours.at(name)) {
        long hash = Goal.hash(record);
        if (Arrays.binarySearch(deleted.get(Math.floorMod(hash, GROUPS)), hash) >= 0) {
          found++;
        } else {
          builder.add(record);
        }
      }
    }
    if (found != deleted.stream().mapToInt(group -> group.length).sum()) {
      throw DnsClient.unsound("its IXFR deletes a record that is not here");
    }
    return builder.finish();
  }
}
