package interisland.zone;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import interisland.codec.MalformedException;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Wire;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One name's entry, copied out of a table. One thread uses it, again and again.
 *
 * <p>An entry is its key (the name less the apex, after its length), flags, the count of its child
 * entries if it has any, a foreign part if it has one, and its {@link Records}. A foreign part is
 * for a verdict about an ancestor: the length of that name, then the glue after its size.
 */
public final class Node {
  /** The name was deleted. Nothing follows the flags. */
  static final int DELETED = 1;

  /** The name owns NS records and is not the apex; in a partial replica, it is at or under one. */
  static final int CUT = 2;

  /** The name owns a DNAME; in a partial replica, it is under one. */
  static final int REDIRECTS = 4;

  /** A partial replica knows that the name does not exist. */
  static final int ABSENT = 8;

  private static final int PARENT = 16;
  private static final int FOREIGN = 32;
  private static final int FOREIGN_HEADER_BYTES = 5;

  private byte[] bytes = new byte[128];
  private int size;
  private int flags;
  private int recordsFrom;
  private int ownerOffset;

  /** Holds the records from {@link #recordsFrom} to {@link #recordsTo}. */
  public byte[] bytes() {
    return bytes;
  }

  public int recordsFrom() {
    return recordsFrom;
  }

  public int recordsTo() {
    return size;
  }

  /** Where the records' owner starts within the name that was sought. */
  public int ownerOffset() {
    return ownerOffset;
  }

  static byte[] encode(Name name, int keyLength, int flags, int children, byte[] rest) {
    int start = keyLength + 2 + (children > 0 ? Integer.BYTES : 0);
    byte[] entry = new byte[start + rest.length];
    entry[0] = (byte) keyLength;
    System.arraycopy(name.wire(), 0, entry, 1, keyLength);
    entry[keyLength + 1] = (byte) ((flags & ~PARENT) | (children > 0 ? PARENT : 0));
    if (children > 0) {
      Wire.putU32(entry, keyLength + 2, children);
    }
    System.arraycopy(rest, 0, entry, start, rest.length);
    return entry;
  }

  static byte[] encode(Name name, int keyLength, Verdict verdict) {
    List<Rr> sorted = verdict.records().stream().sorted().toList();
    byte[] records = Records.pack(sorted);
    Verdict.Kind kind = verdict.kind();
    if (kind == Verdict.Kind.EXISTS || kind == Verdict.Kind.ABSENT) {
      return encode(name, keyLength, kind == Verdict.Kind.ABSENT ? ABSENT : 0, 0, records);
    }
    if (sorted.isEmpty() || !name.isWithin(sorted.getFirst().owner())) {
      throw new MalformedException("the verdict on " + name + " has no records from above it");
    }
    ByteWriter glue = new ByteWriter();
    verdict.glue().forEach(record -> record.write(glue));
    ByteWriter rest = new ByteWriter().u8(sorted.getFirst().owner().length());
    rest.u32(glue.size()).raw(glue.toBytes()).raw(records);
    int flags = FOREIGN | (kind == Verdict.Kind.DELEGATED ? CUT : REDIRECTS);
    return encode(name, keyLength, flags, 0, rest.toBytes());
  }

  /** Gives room for an entry of this size. Call {@link #parse} once it is there. */
  byte[] reserve(int entryBytes) {
    if (entryBytes > bytes.length) {
      bytes = new byte[entryBytes + entryBytes / 2];
    }
    size = entryBytes;
    return bytes;
  }

  void parse() {
    flags = bytes[keyLength() + 1];
    recordsFrom = keyLength() + 2 + (has(PARENT) ? Integer.BYTES : 0);
    if (has(FOREIGN)) {
      recordsFrom += FOREIGN_HEADER_BYTES + Wire.u32(bytes, recordsFrom + 1);
    }
    ownerOffset = 0;
  }

  /** Stands for a name without records. */
  void clear() {
    size = 0;
    flags = 0;
    recordsFrom = 0;
    ownerOffset = 0;
  }

  void setOwnerOffset(int offset) {
    ownerOffset = offset;
  }

  boolean hasKey(byte[] name, int from, int keyLength) {
    return Arrays.equals(bytes, 1, 1 + keyLength(), name, from, from + keyLength);
  }

  boolean has(int anyOfFlags) {
    return (flags & anyOfFlags) != 0;
  }

  boolean hasRecords() {
    return recordsFrom < size;
  }

  int flags() {
    return flags;
  }

  static boolean isDeleted(byte[] entry) {
    return (entry[(entry[0] & 0xff) + 1] & DELETED) != 0;
  }

  int keyLength() {
    return bytes[0] & 0xff;
  }

  int children() {
    return has(PARENT) ? Wire.u32(bytes, keyLength() + 2) : 0;
  }

  int foreignOwnerLength() {
    return bytes[keyLength() + 2] & 0xff;
  }

  List<Rr> foreignGlue() {
    int from = keyLength() + 2 + FOREIGN_HEADER_BYTES;
    ByteReader in = new ByteReader(Arrays.copyOfRange(bytes, from, recordsFrom));
    List<Rr> glue = new ArrayList<>();
    while (in.remaining() > 0) {
      glue.add(Rr.read(in));
    }
    return glue;
  }

  byte[] packedRecords() {
    return Arrays.copyOfRange(bytes, recordsFrom, size);
  }

  List<Rr> records(Name owner) {
    return Records.unpack(owner, bytes, recordsFrom, size);
  }

  /** Writes the entry's whole name at the start of the array, and returns its length. */
  int copyName(Name apex, byte[] into) {
    System.arraycopy(bytes, 1, into, 0, keyLength());
    System.arraycopy(apex.wire(), 0, into, keyLength(), apex.length());
    return keyLength() + apex.length();
  }

  Name name(Name apex) {
    byte[] wire = new byte[keyLength() + apex.length()];
    copyName(apex, wire);
    return Name.adopt(wire);
  }
}
