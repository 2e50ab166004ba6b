package interisland.external.xfr;

import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.zone.Admission;
import java.util.List;
import java.util.OptionalInt;
import org.xbill.DNS.Type;

/**
 * Turns a primary's SOAs into this island's, and back, during one check. See {@link
 * interisland.origin.serial.PrimarySerials}. One thread at a time may call.
 */
final class Shift {
  static final Shift NONE = new Shift(0, OptionalInt.empty());

  private final int size;
  private final OptionalInt end;
  private boolean passed;

  /**
   * @param end the serial from which the primary's own are taken again
   */
  Shift(int size, OptionalInt end) {
    this.size = size;
    this.end = end;
  }

  /** Whether the primary's last SOA needed no shift, so that none is needed again. */
  boolean isPassed() {
    return passed;
  }

  /** Takes each record of a reply in turn. It refuses the signature of an SOA that it changed. */
  Rr toOurs(Rr record) {
    if (size == 0) {
      return record;
    }
    if (record.type() == Type.SOA) {
      int serial = Serials.of(record);
      passed = end.isPresent() && Serials.isAtLeast(serial, end.getAsInt());
      return passed ? record : Serials.with(record, serial + size);
    }
    if (!passed && Admission.isSigned(List.of(record))) {
      throw new Check.Behind(
          "it now signs the zone, whose serial here is %,d above its own. Raise it there by more, or take it with `interisland rewind`"
              .formatted(size));
    }
    return record;
  }

  Rr toTheirs(Rr soa) {
    return size == 0 ? soa : Serials.with(soa, Serials.of(soa) - size);
  }
}
