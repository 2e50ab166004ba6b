package interisland.admin;

import interisland.dns.Delta;
import interisland.dns.Rr;
import java.util.List;

/**
 * One transaction as an operator sees it.
 *
 * @param deleted how many records it deletes; {@code delete} lists at most {@link #MAX_RECORDS}
 */
record ChangeJson(long serial, int deleted, int added, List<String> delete, List<String> add) {
  static final int MAX_RECORDS = 100;

  static ChangeJson of(Delta delta) {
    return new ChangeJson(
        Integer.toUnsignedLong(delta.serial()),
        delta.deletes().size(),
        delta.adds().size(),
        texts(delta.deletes()),
        texts(delta.adds()));
  }

  private static List<String> texts(List<Rr> records) {
    return records.stream().limit(MAX_RECORDS).map(Rr::toString).toList();
  }
}
