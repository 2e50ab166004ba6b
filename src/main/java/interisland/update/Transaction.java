package interisland.update;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.ledger.Draft;
import java.util.ArrayList;
import java.util.List;
import org.xbill.DNS.Type;

/**
 * One atomic change to a zone: the deletions, then the additions. It need not be exact. Deleting an
 * absent record or adding a present one does nothing, a deletion ignores the TTL, and an addition
 * gives its TTL to its whole set.
 */
public record Transaction(Name zone, List<Rr> deletes, List<Rr> adds) {
  static Transaction read(ByteReader in) {
    return new Transaction(Name.fromWire(in.sized()), readList(in), readList(in));
  }

  /** Gathers its edits, which are yet to be applied. */
  Change over(Draft draft) {
    Change change = new Change(draft);
    deletes.forEach(change::delete);
    for (Rr record : adds) {
      if (record.type() == Type.SOA) {
        change.setSoa(record);
      } else {
        change.add(record);
      }
    }
    return change;
  }

  void write(ByteWriter out) {
    out.sized(zone.wire());
    for (List<Rr> records : List.of(deletes, adds)) {
      out.varint(records.size());
      records.forEach(record -> record.write(out));
    }
  }

  private static List<Rr> readList(ByteReader in) {
    List<Rr> records = new ArrayList<>();
    for (int left = in.count(in.remaining()); left > 0; left--) {
      records.add(Rr.read(in));
    }
    return records;
  }
}
