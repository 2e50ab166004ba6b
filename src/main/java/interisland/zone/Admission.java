package interisland.zone;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.Rdata;
import interisland.dns.Rr;
import interisland.dns.Wire;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * What an origin asks of new records, whichever way they come in, so that BIND, Knot and NSD all
 * take the zone. What is already stored, or comes from another island, need only keep {@link
 * ZoneRules}: refusing that would stop a log or a feed.
 */
public final class Admission {
  private static final int RESINFO = Rdata.type("RESINFO");
  private static final String HASHED_LABEL = "([0-9a-v]{8}){1,7}\\..*";

  private Admission() {}

  /** Refuses a record that is wrong by itself, whatever its zone. */
  public static void checkData(Rr record) {
    String fault = Rdata.fault(record.type(), record.data());
    if (fault != null) {
      throw refusal(record.owner(), "has bad " + Rdata.typeName(record.type()) + " data: " + fault);
    }
    ZoneRules.checkRecord(record);
  }

  /** Refuses a record that is wrong by itself, or at its place in the zone. */
  public static void check(Name apex, Rr record) {
    checkData(record);
    String fault = misplaced(apex, record);
    if (fault != null) {
      throw refusal(record.owner(), fault);
    }
  }

  private static @Nullable String misplaced(Name apex, Rr record) {
    Name owner = record.owner();
    return switch (record.type()) {
      case Type.MD, Type.MF -> "has an MD or MF record, which are obsolete; use MX";
      case Type.NULL -> record.data().length == 0 ? "has a NULL record without data" : null;
      case Type.NSEC3PARAM ->
          record.data()[0] == 1
              ? null
              : "has an NSEC3PARAM whose hash is not 1, the only one defined";
      case Type.NS -> owner.isWildcard() ? "is a wildcard, which cannot be delegated" : null;
      case Type.DS -> owner.equals(apex) ? "is the apex; its DS belongs in the parent zone" : null;
      case Type.NSEC3 ->
          !owner.equals(apex)
                  && owner.parent().equals(apex)
                  && owner.toString().matches(HASHED_LABEL)
              ? null
              : "has an NSEC3 record, so it must be a hash just below the apex";
      default -> null;
    };
  }

  /** Refuses a name's new records, each by itself or beside all that it is to own. */
  public static void check(Name apex, Name owner, List<Rr> added, List<Rr> all) {
    for (Rr record : added) {
      check(apex, record);
    }
    checkBeside(apex, owner, added, all);
  }

  /** Refuses a name's new records beside all that it is to own. */
  static void checkBeside(Name apex, Name owner, List<Rr> added, List<Rr> all) {
    if (all.size() > 1) {
      if (!owner.equals(apex)) {
        checkApart(owner, Type.DNAME, Type.NS, added, all);
      }
      for (int type : new int[] {RESINFO, Type.NSEC3PARAM}) {
        if (has(added, type) && hasSeveral(all, type)) {
          throw refusal(owner, "has more than one " + Rdata.typeName(type) + " record");
        }
      }
      // RFC 2181 allows these at an alias, and Knot does not.
      for (int type : new int[] {Type.KEY, Type.SIG, Type.NXT}) {
        checkApart(owner, Type.CNAME, type, added, all);
      }
      checkSpellings(owner, added, all);
    }
  }

  /** Some secondaries take two spellings for one record, and would delete both with either. */
  private static void checkSpellings(Name owner, List<Rr> added, List<Rr> all) {
    Set<Integer> types = new HashSet<>();
    Map<Rr, Rr> spellings = new HashMap<>();
    for (Rr record : added) {
      int type = record.type();
      if (Rdata.keepsCase(type) && (types.contains(type) || hasSeveral(all, type))) {
        types.add(type);
        spellings.put(withoutCase(record), record);
      }
    }
    for (Rr record : types.isEmpty() ? List.<Rr>of() : all) {
      Rr twin = types.contains(record.type()) ? spellings.get(withoutCase(record)) : null;
      if (twin != null && !Arrays.equals(twin.data(), record.data())) {
        throw refusal(
            owner,
            "has two %s records that differ only in the case of a name; delete one"
                .formatted(Rdata.typeName(record.type())));
      }
    }
  }

  private static boolean hasSeveral(List<Rr> records, int type) {
    int found = 0;
    for (int i = 0; i < records.size() && found < 2; i++) {
      found += records.get(i).type() == type ? 1 : 0;
    }
    return found == 2;
  }

  private static Rr withoutCase(Rr record) {
    return new Rr(
        record.owner(), record.type(), 0, Rdata.withoutCase(record.type(), record.data()));
  }

  private static void checkApart(Name owner, int one, int other, List<Rr> added, List<Rr> all) {
    if (has(all, one) && has(all, other) && (has(added, one) || has(added, other))) {
      throw refusal(
          owner,
          "cannot have both %s and %s records"
              .formatted(Rdata.typeName(one), Rdata.typeName(other)));
    }
  }

  public static boolean has(List<Rr> records, int type) {
    for (Rr record : records) {
      if (record.type() == type) {
        return true;
      }
    }
    return false;
  }

  /** A DNAME stands for all that is below its owner (RFC 6672, 2.4). */
  public static Refusal namesBelowDname(Name owner) {
    return refusal(owner, "cannot have both a DNAME and names below it");
  }

  /** The type that a record signs, or 0 if it is no RRSIG. */
  public static int covered(Rr record) {
    return record.type() == Type.RRSIG && record.data().length > 1 ? Wire.u16(record.data(), 0) : 0;
  }

  /** Whether the zone's SOA is signed. */
  public static boolean isSigned(Zone zone) {
    return isSigned(zone.at(zone.apex()));
  }

  public static boolean isSigned(List<Rr> atApex) {
    return atApex.stream().anyMatch(record -> covered(record) == Type.SOA);
  }

  /** Refuses to give a zone another serial than its own if its SOA is signed. */
  public static void checkUnsigned(Zone zone, String remedy) {
    if (isSigned(zone)) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "the zone %s is signed, and a new serial would break its SOA's signature; %s"
              .formatted(zone.apex(), remedy));
    }
  }

  static Refusal refusal(Name owner, String fault) {
    return Refusal.invalid(owner + " " + fault);
  }
}
