package interisland.replication.partial.wire;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.replication.partial.wire.ReplySection.Item;
import interisland.zone.Verdict;
import java.util.List;
import java.util.function.Supplier;
import org.xbill.DNS.Type;

/** The plain form of a section's items, in which each stands alone. Digests are made of it. */
sealed class ItemCoder permits ItemPacker {
  private static final int ASKED = 0x80;

  private final Name apex;

  ItemCoder(Name apex) {
    this.apex = apex;
  }

  void writeName(ByteWriter out, Name name) {
    writeBelow(out, apex, name);
  }

  Name readName(ByteReader in) {
    return readBelow(in, apex, in.count(Name.MAX_BYTES) - 1);
  }

  @SuppressWarnings("EnumOrdinal") // the order of the kinds is the format
  void writeItem(ByteWriter out, Item item) {
    Verdict verdict = item.verdict();
    writeName(out, item.name());
    out.u8((item.asked() ? ASKED : 0) | (verdict == null ? 0 : verdict.kind().ordinal() + 1));
    if (verdict != null) {
      for (List<Rr> records : List.of(verdict.records(), verdict.glue())) {
        out.varint(records.size());
        records.forEach(record -> writeRecord(out, item.name(), record));
      }
    }
  }

  @SuppressWarnings("EnumOrdinal") // the order of the kinds is the format
  Item readItem(ByteReader in) {
    Name name = readName(in);
    int flags = in.u8();
    int kind = flags & ~ASKED;
    if (kind > Verdict.Kind.values().length) {
      throw new MalformedException("a reply has an unknown kind of verdict");
    }
    Supplier<Rr> record = () -> readRecord(in, name);
    Verdict verdict =
        kind == 0
            ? null
            : new Verdict(
                Verdict.Kind.values()[kind - 1],
                ReplySection.readList(in, record),
                ReplySection.readList(in, record));
    return new Item(name, verdict, (flags & ASKED) != 0);
  }

  void writeRecord(ByteWriter out, Name usualOwner, Rr record) {
    if (record.owner().equals(usualOwner)) {
      out.varint(0);
    } else {
      writeBelow(out, apex, record.owner());
    }
    out.varint(record.type()).varint(record.ttl()).sized(record.data());
  }

  Rr readRecord(ByteReader in, Name usualOwner) {
    int length = in.count(Name.MAX_BYTES);
    Name owner = length == 0 ? usualOwner : readBelow(in, apex, length - 1);
    return checked(new Rr(owner, in.count(0xffff), in.count(Integer.MAX_VALUE), in.sized()));
  }

  /**
   * Checks the names in a record's data. Lookups follow and compress the names in these types, and
   * copy all other data unread.
   */
  static Rr checked(Rr record) {
    byte[] data = record.data();
    int end =
        switch (record.type()) {
          case Type.CNAME, Type.DNAME, Type.NS, Type.PTR -> Name.lengthAt(data, 0);
          case Type.MX -> 2 + Name.lengthAt(data, 2);
          case Type.SOA -> {
            int second = Name.lengthAt(data, 0);
            yield second + Name.lengthAt(data, second) + 5 * Integer.BYTES;
          }
          case Verdict.CONFIRMED_AT -> Short.BYTES + Long.BYTES;
          case Verdict.PROOF ->
              data.length == 0
                  ? 0
                  : Math.max(
                      1 + Name.lengthAt(data, 1) + Short.BYTES, Math.min(data.length, 0xffff));
          default -> Math.min(data.length, 0xffff);
        };
    if (end != data.length) {
      throw new MalformedException("a reply has a bad record at " + record.owner());
    }
    return record;
  }

  static void writeBelow(ByteWriter out, Name apex, Name name) {
    int length = name.length() - apex.length();
    out.varint(length + 1L).raw(name.wire(), 0, length);
  }

  static Name readBelow(ByteReader in, Name apex, int length) {
    Name name = Name.fromWire(new ByteWriter().raw(in.raw(length)).raw(apex.wire()).toBytes());
    if (!name.isWithin(apex)) {
      throw new MalformedException("a reply names " + name + " in zone " + apex);
    }
    return name;
  }
}
