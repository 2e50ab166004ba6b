package interisland.origin.update;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Admission;
import interisland.zone.Zone;
import interisland.zone.file.Base;
import interisland.zone.journal.Draft;
import interisland.zone.journal.PackedPart;
import interisland.zone.journal.Pieces;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * One atomic change to a zone: the deletions, then the additions. It need not be exact. Deleting an
 * absent record or adding a present one does nothing, a deletion ignores the TTL, and an addition
 * gives its TTL to its whole set.
 *
 * @param base empty for an update. For the load of a file, the chain hash of the only version that
 *     it may be applied to
 * @param fileBase the base that the loaded file names, if any
 */
public record Transaction(
    Name zone, List<Rr> deletes, List<Rr> adds, byte[] base, @Nullable Base fileBase) {
  private static final byte[] ANY_BASE = {};

  public Transaction(Name zone, List<Rr> deletes, List<Rr> adds) {
    this(zone, deletes, adds, ANY_BASE, null);
  }

  static Transaction read(ByteReader in) {
    Name zone = Name.fromWire(in.sized());
    List<Rr> deletes = Rr.readList(in);
    List<Rr> adds = Rr.readList(in);
    byte[] base = in.sized();
    return new Transaction(zone, deletes, adds, base, readFileBase(in, base));
  }

  private static @Nullable Base readFileBase(ByteReader in, byte[] base) {
    return base.length > 0 && in.u8() != 0 ? new Base(in.u32(), in.u64(), in.u32()) : null;
  }

  private void writeBases(ByteWriter out) {
    out.sized(base);
    if (isLoad() && fileBase != null) {
      out.u8(1).u32(fileBase.serial()).u64(fileBase.chain()).u32(fileBase.copy());
    } else if (isLoad()) {
      out.u8(0);
    }
  }

  /** Some of this transaction's edits. */
  Transaction with(List<Rr> someDeletes, List<Rr> someAdds) {
    return new Transaction(zone, someDeletes, someAdds, base, fileBase);
  }

  /** The names that it edits. One may come several times. */
  public List<Name> names() {
    List<Name> names = new ArrayList<>();
    for (List<Rr> records : List.of(deletes, adds)) {
      for (Rr record : records) {
        if (names.isEmpty() || !names.getLast().equals(record.owner())) {
          names.add(record.owner());
        }
      }
    }
    return names;
  }

  boolean isLoad() {
    return base.length > 0;
  }

  /** The transaction's size, as {@link Pieces#bytes} counts. */
  long bytes() {
    return Pieces.bytes(deletes, adds);
  }

  /** Refuses, before it is proposed, an addition that is wrong by itself. */
  Transaction admitted() {
    adds.forEach(record -> Admission.check(zone, record));
    return this;
  }

  /** Gathers the transaction's edits, which are yet to be applied. */
  Change over(Draft draft) {
    PackedPart.requireBase(base, draft);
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

  /**
   * The transaction's form as one part of a large transaction. {@code recent} is some version of
   * its zone.
   */
  byte[] toPart(@Nullable Zone recent) {
    boolean isBase = recent != null && isLoad() && Arrays.equals(base, recent.head().chain());
    ByteWriter out = new ByteWriter();
    writeBases(out);
    PackedPart.write(out, new Pieces.Part(deletes, adds), isBase ? recent : null);
    return out.finish();
  }

  static Transaction fromPart(byte[] bytes, Draft draft) {
    ByteReader in = new ByteReader(bytes);
    byte[] base = in.sized();
    Base fileBase = readFileBase(in, base);
    Pieces.Part part = PackedPart.read(in, draft);
    return new Transaction(draft.soa().owner(), part.deletes(), part.adds(), base, fileBase);
  }

  void write(ByteWriter out) {
    out.sized(zone.wire());
    Rr.writeList(out, deletes);
    Rr.writeList(out, adds);
    writeBases(out);
  }
}
