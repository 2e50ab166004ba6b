package interisland.zone;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Wire;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.xbill.DNS.Type;

/**
 * Keeps an update within what stock secondaries can count. A whole zone is not held to this, since
 * a primary or an export may have such records already.
 */
public final class SecondaryLimits {
  /** NSD holds this many fields of a record. */
  private static final int MAX_FIELDS = 64;

  /** BIND's default for {@code max-types-per-name}. */
  private static final int MAX_SETS = 100;

  private SecondaryLimits() {}

  /** Refuses a name's new records, each by itself or beside all that it is to own. */
  public static void check(Name apex, Name owner, List<Rr> added, List<Rr> all) {
    added.forEach(SecondaryLimits::checkFields);
    // BIND counts the SOA, and the signatures of each type as a set of their own.
    int room = owner.equals(apex) ? MAX_SETS - 1 : MAX_SETS;
    if (all.size() > room
        && !added.isEmpty()
        && all.stream()
                .filter(record -> record.type() != Type.SOA)
                .mapToInt(record -> Admission.covered(record) << 16 | record.type())
                .distinct()
                .count()
            > room) {
      throw Admission.refusal(owner, "has over %d types of record".formatted(MAX_SETS));
    }
  }

  private static void checkFields(Rr record) {
    byte[] data = record.data();
    switch (record.type()) {
      case Type.APL -> limit(record, MAX_FIELDS, 0, at -> 4 + (data[at + 3] & 0x7f));
      case Type.SPF -> limit(record, MAX_FIELDS, 0, at -> 1 + (data[at] & 0xff));
      case Type.SVCB, Type.HTTPS ->
          limit(
              record, MAX_FIELDS - 2, 2 + Name.lengthAt(data, 2), at -> 4 + Wire.u16(data, at + 2));
      default -> {}
    }
  }

  /** The record's data must be sound. */
  private static void limit(Rr record, int most, int first, IntUnaryOperator bytesAt) {
    int count = 0;
    for (int at = first; at < record.data().length; at += bytesAt.applyAsInt(at)) {
      count++;
    }
    if (count > most) {
      throw Admission.refusal(
          record.owner(),
          "has over %d items in one %s record; split it"
              .formatted(most, Type.string(record.type())));
    }
  }
}
