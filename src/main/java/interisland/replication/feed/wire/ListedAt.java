package interisland.replication.feed.wire;

import com.fasterxml.jackson.annotation.JsonFormat;
import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import java.util.Comparator;

/**
 * The place of one listing among all that a zone has had, at any island.
 *
 * @param since the generation since which that island had held the suffix
 * @param id the zone's number in the list
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record ListedAt(long since, long epoch, long id) {
  /** Stands for a listing that an island was not told of. */
  public static final ListedAt UNKNOWN = new ListedAt(-1, -1, -1);

  private static final Comparator<ListedAt> ORDER =
      Comparator.comparingLong(ListedAt::since)
          .thenComparingLong(ListedAt::epoch)
          .thenComparingLong(ListedAt::id);

  public boolean isAfter(ListedAt other) {
    return ORDER.compare(this, other) > 0;
  }

  void write(ByteWriter out) {
    out.varint(since + 1).varint(epoch + 1).varint(id + 1);
  }

  static ListedAt read(ByteReader in) {
    return new ListedAt(in.varint() - 1, in.varint() - 1, in.varint() - 1);
  }
}
