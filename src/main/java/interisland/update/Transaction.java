package interisland.update;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import interisland.dns.Name;
import interisland.dns.Rr;
import java.util.ArrayList;
import java.util.List;

/**
 * One atomic change to a zone: the deletions, then the additions. It need not be exact. Deleting an
 * absent record or adding a present one does nothing, a deletion ignores the TTL, and an addition
 * gives its TTL to its whole set.
 */
public record Transaction(Name zone, List<Rr> deletes, List<Rr> adds) {
  static Transaction read(ByteReader in) {
    return new Transaction(Name.fromWire(in.sized()), readList(in), readList(in));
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
