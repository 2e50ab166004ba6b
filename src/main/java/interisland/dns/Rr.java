package interisland.dns;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.DClass;
import org.xbill.DNS.SVCBBase;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/**
 * One record of class IN. The data is in DNSSEC canonical form (RFC 4034, 6.2), so equal records
 * have equal bytes, with the one exception that {@link #folded} removes. Records sort by owner,
 * type, data and TTL.
 */
public record Rr(Name owner, int type, int ttl, byte[] data) implements Comparable<Rr> {
  /** The type, class, TTL and data length in a message. */
  private static final int FIELD_BYTES = 10;

  public static Rr of(org.xbill.DNS.Record record) {
    Name owner = Name.of(record.getName());
    byte[] data;
    if (record instanceof SVCBBase) {
      // dnsjava would fold the target's case, which these types keep, and so break signatures.
      byte[] whole = record.toWire(Section.ANSWER);
      data = Arrays.copyOfRange(whole, owner.length() + FIELD_BYTES, whole.length);
    } else {
      data = record.rdataToWireCanonical();
    }
    return new Rr(owner, record.getType(), (int) record.getTTL(), data);
  }

  public static void writeList(ByteWriter out, List<Rr> records) {
    out.varint(records.size());
    for (Rr record : records) {
      record.write(out);
    }
  }

  public static List<Rr> readList(ByteReader in) {
    List<Rr> records = new ArrayList<>();
    for (int left = in.count(in.remaining()); left > 0; left--) {
      records.add(read(in));
    }
    return records;
  }

  public static Rr read(ByteReader in) {
    return new Rr(
        Name.fromWire(in.sized()), in.count(0xffff), in.count(Integer.MAX_VALUE), in.sized());
  }

  /** Passes over what {@link #write} wrote. */
  public static void skip(ByteReader in) {
    in.skip(in.count(in.remaining()));
    in.varint();
    in.varint();
    in.skip(in.count(in.remaining()));
  }

  public void write(ByteWriter out) {
    out.sized(owner.wire()).varint(type).varint(ttl).sized(data);
  }

  /** Whether the two differ at most in their TTLs. */
  public boolean sameData(Rr other) {
    return type == other.type && Arrays.equals(data, other.data) && owner.equals(other.owner);
  }

  /** The record in canonical form, for data from a client, whose names may be in any case. */
  public Rr canonical() {
    return new Rr(owner, type, ttl, Rdata.canonical(type, data));
  }

  /** The record as DNS compares it: without the case that a PTR keeps for a DNS-SD instance. */
  public Rr folded() {
    for (int at = 0; type == Type.PTR && at < data.length; at++) {
      if (data[at] >= 'A' && data[at] <= 'Z') {
        byte[] lower = data.clone();
        Name.foldCase(lower, lower.length);
        return new Rr(owner, type, ttl, lower);
      }
    }
    return this;
  }

  /** Use it only for an SOA, as dnsjava refuses or alters some sound records of other types. */
  public org.xbill.DNS.Record toDnsjava() {
    org.xbill.DNS.Record record =
        org.xbill.DNS.Record.newRecord(owner.toDnsjava(), type, DClass.IN, ttl, data);
    if (record == null) {
      throw new MalformedException("bad data in a record of type " + type + " at " + owner);
    }
    return record;
  }

  @Override
  public int compareTo(Rr other) {
    int order =
        owner.equals(other.owner)
            ? Integer.compare(type, other.type)
            : owner.compareTo(other.owner);
    if (order == 0) {
      order = Arrays.compareUnsigned(data, other.data);
    }
    return order == 0 ? Integer.compare(ttl, other.ttl) : order;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Rr rr && ttl == rr.ttl && sameData(rr);
  }

  @Override
  public int hashCode() {
    return (owner.hashCode() * 31 + type) * 31 + Arrays.hashCode(data);
  }

  /** Presentation form: {@code name ttl IN TYPE data}. */
  @Override
  public String toString() {
    return owner + " " + ttl + " IN " + Rdata.typeName(type) + " " + Rdata.text(type, data);
  }

  /** The record without its TTL, and without the case of the names in its data. */
  public Rr essence() {
    return new Rr(owner, type, 0, folded().data());
  }
}
