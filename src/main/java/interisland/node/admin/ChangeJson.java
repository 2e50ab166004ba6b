package interisland.node.admin;

import interisland.dns.Delta;
import interisland.dns.Rr;
import interisland.origin.zones.HeapShare;
import interisland.zone.journal.Author;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.ser.std.ToStringSerializer;

/**
 * One transaction as an operator sees it.
 *
 * @param deleted how many records it deletes; {@code delete} lists at most {@link #MAX_RECORDS}
 */
record ChangeJson(
    long serial,
    @Nullable String time,
    @Nullable String by,
    @Nullable String from,
    int deleted,
    int added,
    @JsonSerialize(contentUsing = ToStringSerializer.class) List<Rr> delete,
    @JsonSerialize(contentUsing = ToStringSerializer.class) List<Rr> add) {
  static final int MAX_RECORDS = 100;

  static ChangeJson of(Delta delta, @Nullable Author author) {
    return new ChangeJson(
            Integer.toUnsignedLong(delta.serial()),
            author == null ? null : Instant.ofEpochSecond(author.second()).toString(),
            author == null ? null : author.by(),
            author == null ? null : author.from(),
            0,
            0,
            List.of(),
            List.of())
        .with(delta);
  }

  /** Adds the edits of a piece of the same transaction. */
  ChangeJson with(Delta piece) {
    return new ChangeJson(
        serial,
        time,
        by,
        from,
        deleted + piece.deletes().size(),
        added + piece.adds().size(),
        first(delete, piece.deletes()),
        first(add, piece.adds()));
  }

  long heapBytes() {
    return Stream.concat(delete.stream(), add.stream()).mapToLong(HeapShare::bytesOf).sum();
  }

  private static List<Rr> first(List<Rr> some, List<Rr> more) {
    return Stream.concat(some.stream(), more.stream()).limit(MAX_RECORDS).toList();
  }
}
