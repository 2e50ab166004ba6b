package interisland.replication.feed;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Sha256;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/**
 * The last few heartbeats in which an origin gave out zone numbers, oldest first. An origin that
 * went back gives a number out a second time, and this shows that even if the zone has gone again.
 */
record Numberings(List<Batch> batches) {
  static final Numberings NONE = new Numberings(List.of());
  private static final int MOST = 16;

  /** The check is the start of a hash of the zones' apexes. */
  record Batch(long firstId, int check) {
    static Batch of(List<Listing> numbered) {
      ByteWriter apexes = new ByteWriter();
      numbered.forEach(listing -> apexes.sized(listing.apex().wire()));
      return new Batch(
          numbered.getFirst().id(), ByteBuffer.wrap(Sha256.of(apexes.toBytes())).getInt());
    }
  }

  Numberings with(Batch next) {
    int spent = Math.max(0, batches.size() + 1 - MOST);
    return new Numberings(Stream.concat(batches.stream().skip(spent), Stream.of(next)).toList());
  }

  /**
   * The first number that stands for another zone in these than in an earlier list, if any does.
   */
  long reusedFrom(Numberings earlier) {
    return batches.stream()
        .filter(batch -> earlier.spans(batch.firstId) && !earlier.batches.contains(batch))
        .mapToLong(Batch::firstId)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private boolean spans(long id) {
    return !batches.isEmpty()
        && batches.getFirst().firstId <= id
        && id <= batches.getLast().firstId;
  }

  void write(ByteWriter out) {
    out.varint(batches.size());
    batches.forEach(batch -> out.varint(batch.firstId).u32(batch.check));
  }

  static Numberings read(ByteReader in) {
    return new Numberings(Packing.list(in, MOST, () -> new Batch(in.varint(), in.u32())));
  }
}
