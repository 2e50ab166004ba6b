package interisland.replication.feed.wire;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Sha256;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/**
 * The last few heartbeats in which an origin gave out zone numbers, oldest first. An origin that
 * went back gives a number out a second time, and this shows that even if the zone has gone again.
 *
 * @param contested batches of any age that a subscriber knew with other zones, and {@linkplain
 *     Batch#denial denials}
 */
public record Numberings(List<Batch> batches, List<Batch> contested) {
  public static final Numberings NONE = new Numberings(List.of(), List.of());
  private static final int MOST = 16;

  /** The check is the start of a hash of the zones' apexes, and of the check before. */
  public record Batch(long firstId, int check) {
    public static Batch of(List<Listing> numbered) {
      ByteWriter apexes = new ByteWriter();
      numbered.forEach(listing -> apexes.sized(listing.apex().wire()));
      return new Batch(
          numbered.getFirst().id(), ByteBuffer.wrap(Sha256.of(apexes.toBytes())).getInt());
    }

    /** Says that the origin's history lacks this batch. No zone has the number 0. */
    public Batch denial() {
      return new Batch(0, 31 * check + Long.hashCode(firstId));
    }
  }

  /** The batch as it follows these, so that two histories that have parted never agree again. */
  public Batch chain(Batch next) {
    return batches.isEmpty()
        ? next
        : new Batch(next.firstId, 31 * batches.getLast().check + next.check);
  }

  /** An origin that went back may do again just what it had forgotten. */
  public Numberings with(Batch next) {
    return new Numberings(
        append(batches, next),
        contested.stream().filter(each -> !each.equals(next.denial())).toList());
  }

  /** Whether there may have been batches before these. */
  public boolean isFull() {
    return batches.size() == MOST;
  }

  public Numberings withContested(Batch batch) {
    return contested.contains(batch) ? this : new Numberings(batches, append(contested, batch));
  }

  private static List<Batch> append(List<Batch> batches, Batch next) {
    int spent = Math.max(0, batches.size() + 1 - MOST);
    return Stream.concat(batches.stream().skip(spent), Stream.of(next)).toList();
  }

  /**
   * The first number that stands for another zone in these than in an earlier list, if any does. If
   * the two parted before all that the earlier one names, any number may.
   */
  public long reusedFrom(Numberings earlier) {
    if (earlier.batches.stream().map(Batch::denial).anyMatch(contested::contains)) {
      return 0;
    }
    return Stream.concat(batches.stream(), contested.stream())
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
    for (List<Batch> each : List.of(batches, contested)) {
      out.varint(each.size());
      each.forEach(batch -> out.varint(batch.firstId).u32(batch.check));
    }
  }

  static Numberings read(ByteReader in) {
    return new Numberings(batches(in), batches(in));
  }

  private static List<Batch> batches(ByteReader in) {
    return Packing.list(in, MOST, () -> new Batch(in.varint(), in.u32()));
  }
}
