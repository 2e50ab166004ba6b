package interisland.zone;

import interisland.codec.MalformedException;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.health.Refusal;
import java.util.Arrays;
import java.util.List;
import org.xbill.DNS.Type;

/** What a zone must be like, whether it is loaded, updated or received. */
public final class ZoneRules {
  /** The most that one name may own, counting eight bytes and the data for each record. */
  public static final int MAX_OWNER_BYTES = 16 << 20;

  /** So that any record fits one message of a signed transfer, whatever its names. */
  private static final int MAX_DATA_BYTES = 64_000;

  private static final int SOA_NUMBER_BYTES = 20;
  private static final int FIRST_META_TYPE = 128;

  private ZoneRules() {}

  /**
   * Refuses records that one name may not own together.
   *
   * @param records all that it owns, sorted, the SOA aside; none for a name that is deleted
   */
  public static void check(Name apex, Name owner, List<Rr> records) {
    if (!owner.isWithin(apex)) {
      throw refusal(owner, "is outside the zone " + apex);
    }
    boolean alias = false;
    boolean servers = false;
    Rr other = null;
    Rr previous = null;
    for (Rr record : records) {
      checkRecord(record);
      int type = record.type();
      if (type == Type.SOA) {
        throw refusal(owner, "has an SOA record besides the one of the zone " + apex);
      }
      if (previous != null && previous.type() == type) {
        checkPair(previous, record);
      }
      alias |= type == Type.CNAME;
      servers |= type == Type.NS;
      other = type == Type.CNAME || maySitBesideCname(type) ? other : record;
      previous = record;
    }
    if (alias && other != null) {
      throw refusal(owner, "has a CNAME beside other data (" + Type.string(other.type()) + ")");
    }
    if (!servers && owner.equals(apex)) {
      throw refusal(owner, "is the zone's apex, and needs an NS record");
    }
    if (Records.packedBytes(records) > MAX_OWNER_BYTES) {
      throw new Refusal(
          Refusal.Reason.TOO_LARGE,
          owner + " has more than " + (MAX_OWNER_BYTES >> 20) + " MiB of records");
    }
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

  private static void checkPair(Rr first, Rr second) {
    int type = first.type();
    if (isSingleton(type)) {
      throw refusal(first.owner(), "has more than one " + Type.string(type) + " record");
    }
    if (Arrays.equals(first.data(), second.data())) {
      throw refusal(first.owner(), "has the same " + Type.string(type) + " record twice");
    }
    if (first.ttl() != second.ttl() && !isSignature(type)) {
      throw refusal(
          first.owner(),
          "has %s records with different TTLs (%d and %d)"
              .formatted(Type.string(type), first.ttl(), second.ttl()));
    }
  }

  /** Refuses a record that no zone may hold. */
  public static void checkRecord(Rr record) {
    int type = record.type();
    if (type < 0 || type > 0xffff || isMeta(type)) {
      throw refusal(record.owner(), "has a record of type " + type + ", which a zone cannot hold");
    }
    if (record.ttl() < 0) {
      throw refusal(record.owner(), "has a TTL over " + Integer.MAX_VALUE);
    }
    if (record.data().length > MAX_DATA_BYTES) {
      throw refusal(record.owner(), "has a record with over " + MAX_DATA_BYTES + " bytes of data");
    }
    if (!isWellFormed(type, record.data())) {
      throw refusal(record.owner(), "has bad data in its " + Type.string(type) + " record");
    }
  }

  /** Checks the types whose data a lookup reads. */
  private static boolean isWellFormed(int type, byte[] data) {
    if (data.length == 0) {
      return type == Type.NULL || type == Type.APL || Type.string(type).startsWith("TYPE");
    }
    try {
      return data.length
          == switch (type) {
            case Type.A -> 4;
            case Type.AAAA -> 16;
            case Type.NS, Type.CNAME, Type.DNAME, Type.PTR -> Name.lengthAt(data, 0);
            case Type.MX -> 2 + Name.lengthAt(data, 2);
            case Type.SOA -> {
              int first = Name.lengthAt(data, 0);
              yield first + Name.lengthAt(data, first) + SOA_NUMBER_BYTES;
            }
            default -> data.length;
          };
    } catch (MalformedException e) {
      return false;
    }
  }

  private static Refusal refusal(Name owner, String fault) {
    return new Refusal(Refusal.Reason.INVALID, owner + " " + fault);
  }
}
