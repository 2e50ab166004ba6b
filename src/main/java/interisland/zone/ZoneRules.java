package interisland.zone;

import interisland.base.codec.MalformedException;
import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.Rr;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/** What a zone must be like, whether it is loaded, updated or received. */
public final class ZoneRules {
  /** The most that one name may own, counting eight bytes and the data for each record. */
  public static final int MAX_OWNER_BYTES = 16 << 20;

  /**
   * The most data in one record, so that any record fits one message of a signed transfer, whatever
   * its names.
   */
  private static final int MAX_DATA_BYTES = 64_000;

  private static final int SOA_NUMBER_BYTES = 20;
  private static final int FIRST_META_TYPE = 128;

  private ZoneRules() {}

  /**
   * Refuses records that one name may not own together, or else gives them as {@link Records}.
   *
   * @param records all that it owns, sorted, the SOA aside; none for a name that is deleted
   */
  public static byte[] check(Name apex, Name owner, List<Rr> records) {
    records.forEach(ZoneRules::checkRecord);
    byte[] packed = Records.pack(records);
    checkWithin(apex, owner.wire(), 0, owner.length());
    check(apex, owner.wire(), 0, owner.length(), packed, packed.length);
    return packed;
  }

  public static void checkWithin(Name apex, byte[] name, int from, int to) {
    if (!apex.encloses(name, from, to)) {
      throw refusal(Name.fromWire(name, from), "is outside the zone " + apex);
    }
  }

  /** Checks a name within the zone, and the first bytes of these {@link Records}. */
  public static void check(Name apex, byte[] name, int from, int to, byte[] records, int length) {
    String fault = fault(apex, to - from == apex.length(), records, length);
    if (fault != null) {
      throw refusal(Name.fromWire(name, from), fault);
    }
    if (length > MAX_OWNER_BYTES) {
      throw new Refusal(
          Refusal.Reason.TOO_LARGE,
          Name.fromWire(name, from)
              + " has more than "
              + (MAX_OWNER_BYTES >> 20)
              + " MiB of records");
    }
  }

  private static @Nullable String fault(Name apex, boolean atApex, byte[] records, int length) {
    boolean alias = false;
    boolean servers = false;
    int otherType = 0;
    for (int previous = -1, at = 0; at < length; previous = at, at = Records.next(records, at)) {
      int type = Records.type(records, at);
      String fault =
          recordFault(
              type,
              Records.ttl(records, at),
              records,
              at + Records.HEADER_BYTES,
              Records.dataLength(records, at));
      if (fault == null && type == Type.SOA) {
        fault = "has an SOA record besides the one of the zone " + apex;
      }
      if (fault == null && previous >= 0 && Records.type(records, previous) == type) {
        fault = pairFault(records, previous, at);
      }
      if (fault != null) {
        return fault;
      }
      alias |= type == Type.CNAME;
      servers |= type == Type.NS;
      otherType = type == Type.CNAME || maySitBesideCname(type) ? otherType : type;
    }
    if (alias && otherType != 0) {
      return "has a CNAME beside other data (" + Type.string(otherType) + ")";
    }
    return atApex && !servers ? "is the zone's apex, and needs an NS record" : null;
  }

  public static void checkSoa(Name apex, Rr soa) {
    if (soa.type() != Type.SOA || !soa.owner().equals(apex)) {
      throw refusal(soa.owner(), "does not have the SOA record of the zone " + apex);
    }
    checkRecord(soa);
  }

  /** Whether the type is for questions or messages only, and so is never stored. */
  public static boolean isMeta(int type) {
    return type == 0 || type == Type.OPT || (type >= FIRST_META_TYPE && type <= Type.ANY);
  }

  /** The DNSSEC types that RFC 2181 and RFC 4035 allow at an alias. */
  public static boolean maySitBesideCname(int type) {
    return isSignature(type) || type == Type.NSEC || type == Type.NXT || type == Type.KEY;
  }

  /** Each signature has the TTL of the set that it covers, so theirs may differ. */
  public static boolean isSignature(int type) {
    return type == Type.RRSIG || type == Type.SIG;
  }

  /** Whether a name may own only one record of the type. */
  public static boolean isSingleton(int type) {
    return type == Type.CNAME || type == Type.DNAME;
  }

  private static @Nullable String pairFault(byte[] records, int first, int second) {
    int type = Records.type(records, first);
    if (isSingleton(type)) {
      return "has more than one " + Type.string(type) + " record";
    }
    if (Records.compareData(records, first, records, second) == 0) {
      return "has the same " + Type.string(type) + " record twice";
    }
    if (Records.ttl(records, first) != Records.ttl(records, second) && !isSignature(type)) {
      return "has %s records with different TTLs (%d and %d)"
          .formatted(Type.string(type), Records.ttl(records, first), Records.ttl(records, second));
    }
    return null;
  }

  /** Refuses a record that no zone may hold. */
  public static void checkRecord(Rr record) {
    String fault = recordFault(record.type(), record.ttl(), record.data(), 0, record.data().length);
    if (fault != null) {
      throw refusal(record.owner(), fault);
    }
  }

  private static @Nullable String recordFault(int type, int ttl, byte[] data, int at, int length) {
    if (type < 0 || type > 0xffff || isMeta(type)) {
      return "has a record of type " + type + ", which a zone cannot hold";
    }
    if (ttl < 0) {
      return "has a TTL over " + Integer.MAX_VALUE;
    }
    if (length > MAX_DATA_BYTES) {
      return "has a record with over " + MAX_DATA_BYTES + " bytes of data";
    }
    return isWellFormed(type, data, at, length)
        ? null
        : "has bad data in its " + Type.string(type) + " record";
  }

  /** Checks the types whose data a lookup reads. */
  private static boolean isWellFormed(int type, byte[] data, int at, int length) {
    if (length == 0) {
      return type == Type.NULL || type == Type.APL || Type.string(type).startsWith("TYPE");
    }
    try {
      return length
          == switch (type) {
            case Type.A -> 4;
            case Type.AAAA -> 16;
            case Type.NS, Type.CNAME, Type.DNAME, Type.PTR -> Name.lengthAt(data, at);
            case Type.MX -> 2 + Name.lengthAt(data, at + 2);
            case Type.SOA -> {
              int first = Name.lengthAt(data, at);
              yield first + Name.lengthAt(data, at + first) + SOA_NUMBER_BYTES;
            }
            default -> length;
          };
    } catch (MalformedException e) {
      return false;
    }
  }

  private static Refusal refusal(Name owner, String fault) {
    return new Refusal(Refusal.Reason.INVALID, owner + " " + fault);
  }
}
