package interisland.zone;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Wire;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SortedSet;

/**
 * All that one zone says about one name, for every type. A partial replica holds these.
 *
 * @param glue the addresses that a delegation needs
 */
public record Verdict(Kind kind, List<Rr> records, List<Rr> glue) {
  /**
   * The type of a record that lists, two bytes each, the only types that a verdict speaks for. A
   * verdict without one speaks for all. It is a meta type, so no zone has such a record of its own.
   */
  public static final int KNOWN_TYPES = 200;

  /**
   * The type of a record which says that part of a verdict is older than its zone. It holds a type,
   * or {@link #EVERY_TYPE}, in two bytes, and then in eight the mission time of that part's last
   * confirmation. It is a meta type too.
   */
  public static final int CONFIRMED_AT = 201;

  /**
   * The type of a record that wraps an NSEC or NSEC3 record, or its signature: a byte for its
   * purpose, its owner, its type in two bytes, and its data. One without data says that the zone is
   * signed. It is a meta type too.
   */
  public static final int PROOF = 202;

  /**
   * Listed among the {@link #KNOWN_TYPES} of a name that was taken without A, until its resolver's
   * island gives A up. No record has this meta type.
   */
  public static final int ADDRESS_AWAITED = 203;

  /**
   * In place of a {@link #CONFIRMED_AT} record's type: a {@link ValidationMark} of a verdict for
   * which every reply had AD. Version 0.7 reads no more of it than that.
   */
  public static final int AUTHENTIC = 204;

  /**
   * In place of a {@link #CONFIRMED_AT} record's type: a wildcard made the verdict. In place of the
   * time stands the length of the name above that wildcard. Earlier versions pass it on, and ignore
   * it.
   */
  public static final int FROM_WILDCARD = 205;

  /**
   * In place of a {@link #CONFIRMED_AT} record's type: any other {@link ValidationMark}. Version
   * 0.7 passes it on, and ignores it.
   */
  public static final int VALIDATED = 206;

  /**
   * In place of a {@link #CONFIRMED_AT} record's type: until that time, the verdict is not given to
   * the hosts of its resolver's island. Other islands ignore it.
   */
  public static final int DISPUTED = 207;

  public static final int EVERY_TYPE = 0;

  /** What a table takes for a name beside its entry. */
  static final int ENTRY_BYTES = 16;

  /** About what a partial replica takes to hold it, for a name this much longer than the apex. */
  public long heldBytes(int keyBytes) {
    long bytes = ENTRY_BYTES + keyBytes + 2L;
    for (Rr record : records) {
      bytes += Records.HEADER_BYTES + record.data().length;
    }
    for (Rr record : glue) {
      bytes += record.owner().length() + Records.HEADER_BYTES + record.data().length;
    }
    return bytes;
  }

  public static Rr fromWildcard(Name name, int encloserLength) {
    return confirmedAt(name, FROM_WILDCARD, encloserLength);
  }

  /** See {@link #FROM_WILDCARD}. It is 0 if no wildcard is known to have made the verdict. */
  public int wildcardEncloser() {
    for (Rr record : records) {
      if (record.type() == CONFIRMED_AT && confirmedType(record.data(), 0) == FROM_WILDCARD) {
        return (int) confirmedTime(record.data(), 0);
      }
    }
    return 0;
  }

  /** Whether records of a type speak of the verdict, and are not the name's own. */
  public static boolean isNote(int type) {
    return type == CONFIRMED_AT || type == PROOF;
  }

  public static Rr confirmedAt(Name name, int type, long time) {
    ByteBuffer data = ByteBuffer.allocate(Short.BYTES + Long.BYTES);
    return new Rr(name, CONFIRMED_AT, 0, data.putShort((short) type).putLong(time).array());
  }

  /** The type in the data of a {@link #CONFIRMED_AT} record, which starts at an offset. */
  public static int confirmedType(byte[] data, int from) {
    return Wire.u16(data, from);
  }

  public static long confirmedTime(byte[] data, int from) {
    return ByteBuffer.wrap(data).getLong(from + Short.BYTES);
  }

  public static Rr knownTypes(Name name, SortedSet<Integer> types) {
    ByteBuffer data = ByteBuffer.allocate(types.size() * Short.BYTES);
    types.forEach(type -> data.putShort(type.shortValue()));
    return new Rr(name, KNOWN_TYPES, 0, data.array());
  }

  /** Whether the data of a {@link #KNOWN_TYPES} record, between two offsets, lists a type. */
  public static boolean lists(byte[] data, int from, int to, int type) {
    for (int at = from; at + Short.BYTES <= to; at += Short.BYTES) {
      if (Wire.u16(data, at) == type) {
        return true;
      }
    }
    return false;
  }

  /** Whether its {@link #KNOWN_TYPES} record lists a type. False if it has none. */
  public boolean lists(int type) {
    for (Rr record : records) {
      if (record.type() == KNOWN_TYPES) {
        return lists(record.data(), 0, record.data().length, type);
      }
    }
    return false;
  }

  /** What the records are. */
  public enum Kind {
    /** The name's own, or a wildcard's under its name. None, for an empty non-terminal. */
    EXISTS,
    /** There are none: the name does not exist. */
    ABSENT,
    /** The NS and DS sets of the cut at or above the name. */
    DELEGATED,
    /** The DNAME above the name. */
    REDIRECTED
  }
}
