package interisland.node.admin;

import interisland.dns.Delta;
import interisland.dns.Rr;
import java.util.List;
import java.util.stream.Stream;

/**
 * One transaction as an operator sees it.
 *
 * @param deleted how many records it deletes; {@code delete} lists at most {@link #MAX_RECORDS}
 */
record ChangeJson(long serial, int deleted, int added, List<String> delete, List<String> add) {
  static final int MAX_RECORDS = 100;

  static ChangeJson of(Delta delta) {
    return new ChangeJson(Integer.toUnsignedLong(delta.serial()), 0, 0, List.of(), List.of())
        .with(delta);
  }

  /** Adds the edits of a piece of the same transaction. */
  ChangeJson with(Delta piece) {
    return new ChangeJson(
        serial,
        deleted + piece.deletes().size(),
        added + piece.adds().size(),
        texts(delete, piece.deletes()),
        texts(add, piece.adds()));
  }

  private static List<String> texts(List<String> first, List<Rr> more) {
    return Stream.concat(first.stream(), more.stream().map(Rr::toString))
        .limit(MAX_RECORDS)
        .toList();
  }
}
