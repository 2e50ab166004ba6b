package interisland.zone;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Wire;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * One name's entry, copied out of a table or on its way into one. One thread uses it, again and
 * again.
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

  /** Marks a {@link Patch}, which is no entry. No table holds one. */
  static final int PATCH = 64;

  private static final int PARENT = 16;
  private static final int FOREIGN = 32;
  private static final int FOREIGN_HEADER_BYTES = 5;

  /** Enough for the longest key and what follows it, up to the start of the first record. */
  static final int OUTLINE_BYTES = Name.MAX_BYTES + 16;

  /** The most room that is kept beyond the entry's own. */
  private static final int MAX_SPARE_BYTES = 256 << 10;

  private static final int FIRST_BYTES = 128;

  /** Where {@link NameTable#seek} found the entry, or the complement of where it would go. */
  int slot;

  /** See {@link #readFor}. */
  int askedType;

  int replyBytes;

  /** See {@link #outline}. */
  boolean outline;

  /** The size of the whole entry, of which an outline has the start. */
  int entryBytes;

  private byte[] bytes = new byte[FIRST_BYTES];
  private int size;
  private int flags;
  private int recordsFrom;
  private int ownerOffset;

  /** A node that takes only the start of each entry, so its records must not be read. */
  static Node outline() {
    Node node = new Node();
    node.outline = true;
    return node;
  }

  /**
   * From now on, takes from a {@link LargeEntry} only what a reply of this size needs. With a size
   * of 0 it takes all.
   */
  public void readFor(int type, int maxReplyBytes) {
    askedType = type;
    replyBytes = maxReplyBytes;
  }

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

  /** Whether this is a wildcard's own entry, which may have been found for another name. */
  public boolean isWildcard() {
    return size > 0 && keyLength() > 0 && bytes[1] == 1 && bytes[2] == '*';
  }

  /** Whether the entry is below the apex, and has an NSEC3 set, signatures and nothing else. */
  boolean isOnlyHash() {
    boolean hashed = false;
    for (int at = recordsFrom; at < size; at = Records.next(bytes, at)) {
      if (Records.type(bytes, at) == Type.NSEC3) {
        hashed = true;
      } else if (Records.type(bytes, at) != Type.RRSIG) {
        return false;
      }
    }
    return hashed && keyLength() > 0 && !has(PARENT);
  }

  /** Becomes an entry of a whole zone: a deleted one, if it has no children and no records. */
  void set(
      byte[] name, int from, int to, int newFlags, int children, byte[] rest, int start, int end) {
    boolean exists = children > 0 || end > start;
    fill(name, from, to, exists ? newFlags : DELETED, children, rest, start, end);
  }

  void setChildren(byte[] name, int from, int to, int children) {
    set(name, from, to, flags, children, bytes, recordsFrom, size);
  }

  /** Becomes an entry of a partial replica: a deleted one, if there is no verdict. */
  void set(Name name, int keyLength, @Nullable Verdict verdict) {
    if (verdict == null) {
      fill(name.wire(), 0, keyLength, DELETED, 0, bytes, 0, 0);
      return;
    }
    List<Rr> sorted = verdict.records().stream().sorted().toList();
    byte[] rest = Records.pack(sorted);
    Verdict.Kind kind = verdict.kind();
    int newFlags = kind == Verdict.Kind.ABSENT ? ABSENT : 0;
    if (kind == Verdict.Kind.DELEGATED || kind == Verdict.Kind.REDIRECTED) {
      if (sorted.isEmpty() || !name.isWithin(sorted.getFirst().owner())) {
        throw new MalformedException("the verdict on " + name + " has no records from above it");
      }
      ByteWriter glue = new ByteWriter();
      verdict.glue().forEach(record -> record.write(glue));
      ByteWriter out = new ByteWriter().u8(sorted.getFirst().owner().length());
      rest = out.u32(glue.size()).raw(glue.toBytes()).raw(rest).toBytes();
      newFlags = FOREIGN | (kind == Verdict.Kind.DELEGATED ? CUT : REDIRECTS);
    }
    fill(name.wire(), 0, keyLength, newFlags, 0, rest, 0, rest.length);
  }

  /** {@code rest} is copied first, as it may lie in this node. */
  private void fill(
      byte[] name, int from, int to, int newFlags, int children, byte[] rest, int start, int end) {
    int keyLength = to - from;
    int restAt = keyLength + 2 + (children > 0 ? Integer.BYTES : 0);
    byte[] entry = reserve(restAt + end - start);
    System.arraycopy(rest, start, entry, restAt, end - start);
    entry[0] = (byte) keyLength;
    System.arraycopy(name, from, entry, 1, keyLength);
    entry[keyLength + 1] = (byte) ((newFlags & ~PARENT) | (children > 0 ? PARENT : 0));
    if (children > 0) {
      Wire.putU32(entry, keyLength + 2, children);
    }
    parse();
  }

  /** Gives room for an entry of this size. Call {@link #parse} once it is there. */
  byte[] reserve(int wanted) {
    if (wanted > bytes.length || bytes.length - wanted > 2 * MAX_SPARE_BYTES) {
      release(); // so that the old array and the new need not fit the heap together
      bytes = new byte[withSpare(Math.max(wanted, FIRST_BYTES))];
    }
    size = wanted;
    return bytes;
  }

  private static int withSpare(int size) {
    return size + Math.min(size / 2, MAX_SPARE_BYTES);
  }

  /** Lets go of a large entry. The node must be filled again before it is read. */
  void release() {
    if (bytes.length > MAX_SPARE_BYTES) {
      bytes = new byte[FIRST_BYTES];
    }
  }

  /** Gives more room, after what is there. */
  byte[] extend(int moreBytes) {
    size += moreBytes;
    if (size > bytes.length) {
      bytes = Arrays.copyOf(bytes, withSpare(size));
    }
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

  boolean exists() {
    return size > 0 && !has(DELETED);
  }

  int keyLength() {
    return bytes[0] & 0xff;
  }

  public int children() {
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

  /** The list lasts until the node is used again. */
  List<Rr> records(Name owner) {
    return Records.list(owner, bytes, recordsFrom, size);
  }

  /** Writes the entry's whole name at the start of the array, and returns its length. */
  int copyName(Name apex, byte[] into) {
    return copyName(bytes, 0, apex, into);
  }

  /** Copies the whole name of an entry that lies at some place in an array. */
  static int copyName(byte[] entries, int at, Name apex, byte[] into) {
    int keyLength = entries[at] & 0xff;
    System.arraycopy(entries, at + 1, into, 0, keyLength);
    System.arraycopy(apex.wire(), 0, into, keyLength, apex.length());
    return keyLength + apex.length();
  }

  Name name(Name apex) {
    byte[] wire = new byte[keyLength() + apex.length()];
    copyName(apex, wire);
    return Name.adopt(wire);
  }
}
