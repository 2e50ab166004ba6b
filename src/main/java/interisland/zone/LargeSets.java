package interisland.zone;

import interisland.base.health.Refusal;
import interisland.dns.Rdata;
import interisland.dns.Rr;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * BIND fails every transfer of a zone with a set that outgrows a DNS message. Such a set can be
 * read over HTTP, so it is refused only in a zone that has a secondary.
 */
public final class LargeSets {
  /** BIND's limit, for which each record counts at most eight bytes beside its data. */
  private static final int MAX_BYTES = 65_512;

  private record Kind(int type, int covered) {
    Kind(Rr record) {
      this(record.type(), Admission.covered(record));
    }
  }

  private LargeSets() {}

  /**
   * Refuses a name's next records if they take a set past the limit. One that was past may stay.
   */
  public static void check(List<Rr> before, List<Rr> after) {
    if (NameRoom.weight(after) <= MAX_BYTES) {
      return;
    }
    Map<Kind, Integer> old = sizes(before);
    Map<Kind, Integer> next = sizes(after);
    for (Rr record : after) {
      Kind kind = new Kind(record);
      if (next.getOrDefault(kind, 0) > MAX_BYTES && old.getOrDefault(kind, 0) <= MAX_BYTES) {
        throw Refusal.invalid(
            "the %s records of %s would be over %d bytes, which stops a BIND secondary's transfers; spread them over more names"
                .formatted(Rdata.typeName(record.type()), record.owner(), MAX_BYTES));
      }
    }
  }

  private static Map<Kind, Integer> sizes(List<Rr> records) {
    Map<Kind, Integer> sizes = new HashMap<>();
    records.forEach(
        record ->
            sizes.merge(
                new Kind(record), Records.HEADER_BYTES + record.data().length, Integer::sum));
    return sizes;
  }
}
