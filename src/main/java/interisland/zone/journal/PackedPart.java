package interisland.zone.journal;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Compression;
import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Zone;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Pieces.Part} as the log holds it: compressed, and with each deletion as its place among
 * the records that its name owns. A re-signing would otherwise log every old signature.
 */
public final class PackedPart {
  private static final int LEVEL = 1;

  /** The deletions of a larger name are spelt out, which spares a command one reading of it. */
  private static final int MAX_ENTRY_BYTES = 16 << 10;

  // What follows in the list of deletions: a record, a name and a place, or a place in that name.
  private static final int RECORD = 0;
  private static final int NAME_AND_PLACE = 1;
  private static final int PLACE = 2;

  private PackedPart() {}

  /**
   * Any thread may call.
   *
   * @param base the one version to which the part may be applied, or null if there is no such
   */
  public static void write(ByteWriter out, Pieces.Part part, @Nullable Zone base) {
    ByteWriter plain = new ByteWriter().varint(part.deletes().size());
    Name owner = null;
    Name named = null;
    List<Rr> held = List.of();
    for (Rr record : part.deletes()) {
      if (base != null && !record.owner().equals(owner)) {
        owner = record.owner();
        held = base.entryBytes(owner) > MAX_ENTRY_BYTES ? List.of() : base.at(owner);
      }
      int place = Collections.binarySearch(held, record);
      if (place < 0) {
        record.write(plain.u8(RECORD));
      } else if (record.owner().equals(named)) {
        plain.u8(PLACE).varint(place);
      } else {
        named = record.owner();
        plain.u8(NAME_AND_PLACE).sized(named.wire()).varint(place);
      }
    }
    Rr.writeList(plain, part.adds());
    out.sized(base == null ? new byte[0] : base.head().chain()).varint(plain.size());
    out.sized(Compression.compress(plain.finish(), LEVEL));
  }

  /**
   * Refuses a part of another base. The draft may have the earlier parts, since none of those has
   * the same names.
   */
  public static Pieces.Part read(ByteReader in, Draft draft) {
    requireBase(in.sized(), draft);
    int length = in.count(Integer.MAX_VALUE);
    ByteReader plain = new ByteReader(Compression.decompress(in.sized(), length));
    List<Rr> deletes = new ArrayList<>();
    List<Rr> held = List.of();
    for (int left = plain.count(length); left > 0; left--) {
      int kind = plain.u8();
      if (kind == NAME_AND_PLACE) {
        held = draft.at(Name.fromWire(plain.sized()));
      }
      deletes.add(kind == RECORD ? Rr.read(plain) : held.get(plain.count(held.size() - 1)));
    }
    return new Pieces.Part(deletes, Rr.readList(plain));
  }

  /** Refuses unless the draft began at this chain hash, or the hash is empty. */
  public static void requireBase(byte[] chain, Draft draft) {
    if (chain.length > 0 && !Arrays.equals(chain, draft.head().chain())) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "the zone %s was updated after this change was worked out; nothing was changed"
              .formatted(draft.soa().owner()));
    }
  }
}
