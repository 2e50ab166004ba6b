package interisland.zone.lookup;

import static interisland.base.health.Refusal.invalid;
import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteWriter;
import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.zone.Admission;
import interisland.zone.Head;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.ZoneEditor;
import interisland.zone.ZoneInfo;
import interisland.zone.ZoneRules;
import interisland.zone.Zones;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * Names that this island answers in its own way, whatever any zone says. They are held below {@link
 * #APEX} in a partial zone of no origin, so they have a serial and never leave the island.
 */
public final class Overrides {
  public static final Name APEX = Name.of("override.invalid.");
  public static final int MAX_NAMES = 10_000;
  public static final int MAX_RECORDS = 100;

  /** What a client is told of {@link Answer.Status#AWAITS_RESUME}. */
  public static final String WAITING = "this island was restored, and its overrides await resume";

  private static final int TTL_S = 60;
  private static final Set<Integer> STRUCTURAL = Set.of(Type.SOA, Type.NS, Type.DS, Type.DNAME);

  private Overrides() {}

  /**
   * The zone of the overrides, or null if there are none. Earlier formats let an island's zone take
   * its apex, and such a zone is an ordinary one.
   */
  public static @Nullable Zone zone(Zones zones) {
    Zone zone = zones.get(APEX);
    return zone != null && areIn(zone) ? zone : null;
  }

  public static boolean areIn(Zone zone) {
    return zone.info().origin().equals(LocalZones.ORIGIN) && zone.apex().equals(APEX);
  }

  /** Refuses an override while an island's zone is where the overrides belong. */
  public static void requireRoom(Zones zones) {
    Zone zone = zones.get(APEX);
    if (zone != null && zone(zones) == null) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "overrides are kept in %s, and %s has a zone of that name: remove it there first"
              .formatted(APEX, zone.info().origin()));
    }
  }

  /**
   * The SOA for the denial of a type at an overridden name. A resolver rejects an SOA from beside
   * the name, so this is the enclosing zone's, or else one made up at the name itself, which no
   * cache may keep. It is made up below the apex of a resolver's or a built-in zone too, as that
   * may lie above the zone that the client forwards. It is null at an apex whose serial is not
   * known.
   */
  public static @Nullable Rr denial(Zones zones, Name name) {
    Zone enclosing = zones.enclosing(name);
    Zone local = LocalZones.inPlaceOf(enclosing, zones, name.wire(), name.length());
    Zone around = local == null ? enclosing : local;
    boolean atApex =
        around == null ? Delegations.isSuffix(zones, name) : around.apex().equals(name);
    Rr soa = around == null || around.info().withheld() ? null : around.soa();
    if (soa != null && (atApex || (local == null && !Delegations.isResolvers(soa)))) {
      return new Rr(soa.owner(), Type.SOA, Math.min(soa.ttl(), TTL_S), soa.data());
    }
    return atApex ? null : LocalZones.soa(name, 0);
  }

  /** Refuses records that could not stand in for a name's. */
  public static void check(Name name, List<Rr> records) {
    if (name.isRoot() || name.isWildcard() || !fits(name.length())) {
      throw invalid(name + " cannot be overridden: give one name, of at most 238 bytes");
    }
    if (records.size() > MAX_RECORDS) {
      throw invalid("an override has at most " + MAX_RECORDS + " records");
    }
    for (Rr record : records) {
      if (!record.owner().equals(name) || STRUCTURAL.contains(record.type())) {
        throw invalid("an override has records of its own name, and no SOA, NS, DS or DNAME");
      }
      Admission.check(Name.ROOT, record);
    }
    var _ = ZoneRules.check(Name.ROOT, name, records.stream().distinct().sorted().toList());
  }

  /**
   * Replaces a name's records, or with none ends its override. Returns whether that is a change.
   *
   * @param serial the overrides' serial after a change
   */
  public static boolean set(ZoneEditor editor, Name name, List<Rr> records, int serial) {
    Name key = key(name);
    List<Rr> kept = records.stream().map(record -> at(key, record)).distinct().sorted().toList();
    Zone zone = editor.snapshot().get(APEX);
    Verdict before = zone == null ? null : zone.verdict(key);
    if (before == null ? kept.isEmpty() : before.records().equals(kept)) {
      return false;
    }
    if (zone == null) {
      ZoneInfo info = new ZoneInfo(LocalZones.ORIGIN, Long.MAX_VALUE, Zones.ALWAYS);
      editor.installPartial(APEX, info, new Head(0, 0, new byte[0], new byte[0]));
    } else if (before == null && zone.size() >= MAX_NAMES) {
      throw invalid("an island has at most " + MAX_NAMES + " overrides");
    }
    editor.hold(
        APEX, key, kept.isEmpty() ? null : new Verdict(Verdict.Kind.EXISTS, kept, List.of()));
    advance(editor, serial);
    return true;
  }

  /** Gives the overrides, of which there has been one, a new serial. */
  public static void advance(ZoneEditor editor, int serial) {
    long sequence = requireNonNull(zone(editor.snapshot())).head().sequence() + 1;
    Rr soa = Serials.with(LocalZones.soa(APEX, TTL_S), serial);
    editor.advance(APEX, soa, new Head(0, sequence, new byte[0], new byte[0]));
  }

  /** Whether a name, of any length, is overridden. */
  public static boolean has(Zones zones, Name name) {
    return !name.isRoot() && fits(name.length()) && !of(zones, name).isEmpty();
  }

  /** The records that override a name. */
  public static List<Rr> of(Zones zones, Name name) {
    return of(zone(zones), name);
  }

  private static List<Rr> of(@Nullable Zone zone, Name name) {
    Verdict held = zone == null ? null : zone.verdict(key(name));
    return held == null ? List.of() : held.records().stream().map(each -> at(name, each)).toList();
  }

  /** Every overriding record, sorted. They are read a name at a time, as they may be a million. */
  public static Stream<Rr> all(Zones zones) {
    Zone zone = zone(zones);
    Iterable<Name> keys = zone == null ? List.of() : zone.names();
    List<Name> names =
        StreamSupport.stream(keys.spliterator(), false).map(Overrides::name).sorted().toList();
    return names.stream().flatMap(name -> of(zone, name).stream());
  }

  /**
   * Whether the zone of overrides has the link's name. If so, its records are in the link's node.
   */
  static boolean find(Zone zone, ChainStep link, byte[] scratch) {
    if (zone.size() == 0 || link.length == 1 || !fits(link.length)) {
      return false;
    }
    int length = link.length - 1 + APEX.length();
    byte[] key = key(link.name, link.length, scratch);
    return zone.find(key, length, Name.hash(key, 0, length), link.node) != null;
  }

  /**
   * Whether the set is one that makes a zone. Its secondaries ask for SOA and NS, and a validator
   * needs DNSKEY and DS for every name below.
   */
  static boolean leavesToZone(Zones zones, ChainStep link, int type) {
    return switch (type) {
      case Type.SOA, Type.NS -> {
        Zone zone = zones.get(link.toName());
        yield zone != null && zone.whole();
      }
      case Type.DNSKEY ->
          isApex(zones, link.toName())
              && of(zones, link.toName()).stream().noneMatch(record -> record.type() == type);
      case Type.DS -> isApex(zones, link.toName()) || mayLeadToCut(zones, link.toName());
      default -> false;
    };
  }

  private static boolean isApex(Zones zones, Name name) {
    Zone zone = zones.get(name);
    return zone == null ? Delegations.isSuffix(zones, name) : !Delegations.isResolvers(zone);
  }

  /** Whether the name is known to be a cut, or to exist and be no alias. */
  private static boolean mayLeadToCut(Zones zones, Name name) {
    Zone around = zones.enclosing(name);
    Verdict verdict =
        around == null || Delegations.isResolvers(around) ? null : around.verdict(name);
    return verdict != null
        && switch (verdict.kind()) {
          case DELEGATED ->
              verdict.records().stream()
                  .anyMatch(record -> record.type() == Type.NS && record.owner().equals(name));
          case EXISTS -> !Admission.has(verdict.records(), Type.CNAME);
          case ABSENT, REDIRECTED -> false;
        };
  }

  /** The name whose override is held under this key. */
  static Name name(Name key) {
    ByteWriter wire = new ByteWriter().raw(key.wire(), 0, key.length() - APEX.length()).u8(0);
    return Name.fromWire(wire.toBytes());
  }

  private static boolean fits(int length) {
    return length - 1 + APEX.length() <= Name.MAX_BYTES;
  }

  private static Name key(Name name) {
    return Name.fromWire(key(name.wire(), name.length(), new byte[Name.MAX_BYTES]), 0);
  }

  private static byte[] key(byte[] name, int length, byte[] into) {
    System.arraycopy(name, 0, into, 0, length - 1);
    System.arraycopy(APEX.wire(), 0, into, length - 1, APEX.length());
    return into;
  }

  private static Rr at(Name owner, Rr record) {
    return new Rr(owner, record.type(), record.ttl(), record.data());
  }
}
