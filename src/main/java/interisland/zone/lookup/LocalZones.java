package interisland.zone.lookup;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.zone.Claim;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.ZoneBuilder;
import interisland.zone.ZoneEditor;
import interisland.zone.ZoneInfo;
import interisland.zone.ZoneTables;
import interisland.zone.Zones;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Address;
import org.xbill.DNS.Type;

/**
 * The names that mean something only on one site (RFC 6303, 6761, 6762, 7686, 7793, 8375, 9462,
 * 9476 and 9665). Each island answers them itself, unless some island has them by name. Any thread
 * may call.
 */
public final class LocalZones {
  /** The origin of these zones, which is no island's name. */
  public static final String ORIGIN = "";

  /** A suffix or a zone with one of these names does not take the local names below it. */
  public static final List<Name> CATCH_ALLS =
      Stream.of(".", "arpa.", "in-addr.arpa.", "ip6.arpa.").map(Name::of).toList();

  private static final int LONGEST_CATCH_ALL = Name.of("in-addr.arpa.").length();
  private static final int TTL_S = 300;
  private static final Name LOCALHOST = Name.of("localhost.");
  private static final String LOOPBACK_6 = "1" + ".0".repeat(31);

  /** For each apex, the name under which {@link Zones#confirmedAt} keeps its serial, less one. */
  private static final Map<Name, String> APEXES =
      apexes().collect(Collectors.toUnmodifiableMap(Name::of, apex -> apex + " serial"));

  /** Built when first needed, as most islands have no catch-all. */
  private static final class Built {
    static final Zones ZONES = build(APEXES.keySet(), 1);
    static final Map<Name, Zone> RENUMBERED = new ConcurrentHashMap<>();
  }

  private LocalZones() {}

  /** Whether the name is local, where a zone or suffix with this name is the nearest above it. */
  public static boolean covers(Name above, Name name) {
    return isCatchAll(above) && Built.ZONES.enclosing(name) != null;
  }

  /** The local zone that answers for a name in place of the zone, if any, that encloses it. */
  static @Nullable Zone inPlaceOf(@Nullable Zone zone, Zones zones, byte[] name, int length) {
    Claim claim = zone == null ? zones.claim(name, 0, length) : null;
    boolean caught =
        zone == null
            ? claim != null && isCatchAll(claim.suffix())
            : !zone.whole() && isCatchAll(zone.apex());
    Zone local = caught ? Built.ZONES.enclosing(name, 0, length) : null;
    return local == null || isTaken(zones, name) ? null : atLastSerial(local, zones);
  }

  /**
   * If a built-in zone has denied the link's name, the root or {@code arpa} zone of another island
   * that may have gained it since. A resolver's zone never does.
   */
  static @Nullable Zone deniedFor(Zones zones, ChainStep link) {
    Zone read = link.zone;
    if (read == null || !read.info().origin().equals(ORIGIN) || Overrides.areIn(read)) {
      return null;
    }
    Zone zone = zones.enclosing(link.name, 0, link.length);
    return zone == null
            || Delegations.isResolvers(zone)
            || zones.confirmedAt(zone.info().origin()) == Zones.ALWAYS
            || denying(link.toName()) == null
        ? null
        : zone;
  }

  private static boolean isTaken(Zones zones, byte[] wire) {
    Name name = Name.fromWire(wire, 0);
    Claim claim = zones.claim(name);
    return claim != null
        && claim.privateNames().stream()
            .anyMatch(taken -> name.isWithin(taken) || taken.isWithin(name));
  }

  /** The apexes of the built-in zones. */
  public static Set<Name> all() {
    return APEXES.keySet();
  }

  /** The apex of the built-in zone that has nothing but a denial for this name, if any has. */
  public static @Nullable Name denying(Name name) {
    Zone zone = Built.ZONES.enclosing(name);
    return zone == null
            || requireNonNull(zone.verdict(name)).records().stream()
                .anyMatch(record -> record.type() == Type.A || record.type() == Type.PTR)
        ? null
        : zone.apex();
  }

  /**
   * If a local zone has this apex, it goes on from the serial that another zone has shown there. It
   * takes no later one, or that zone could not come back as it was.
   */
  public static void goOnFrom(ZoneEditor editor, Name apex, int serial) {
    if (APEXES.containsKey(apex)) {
      editor.setConfirmedAt(APEXES.get(apex), Integer.toUnsignedLong(serial - 1));
    }
  }

  private static Zone atLastSerial(Zone first, Zones zones) {
    int serial = 1 + (int) zones.confirmedAt(requireNonNull(APEXES.get(first.apex())));
    if (serial == 1) {
      return first;
    }
    Zone zone = Built.RENUMBERED.get(first.apex());
    if (zone == null || Serials.of(requireNonNull(zone.soa())) != serial) {
      zone = requireNonNull(build(List.of(first.apex()), serial).get(first.apex()));
      Built.RENUMBERED.put(first.apex(), zone);
    }
    return zone;
  }

  private static boolean isCatchAll(Name name) {
    return name.length() <= LONGEST_CATCH_ALL && CATCH_ALLS.contains(name);
  }

  private static Stream<String> apexes() {
    Stream<String> forward =
        Stream.of(
            "localhost localdomain local wpad onion alt internal invalid test home.arpa resolver.arpa service.arpa"
                .split(" ", -1));
    Stream<String> four =
        Stream.of(
                Stream.of("0", "10", "127", "254.169", "168.192", "255.255.255.255"),
                Stream.of("2.0.192", "100.51.198", "113.0.203"),
                IntStream.rangeClosed(16, 31).mapToObj(second -> second + ".172"),
                IntStream.rangeClosed(64, 127).mapToObj(second -> second + ".100"))
            .flatMap(some -> some.map(labels -> labels + ".in-addr.arpa"));
    Stream<String> six =
        Stream.of(
                "0" + ".0".repeat(31),
                LOOPBACK_6,
                "d.f",
                "8.e.f",
                "9.e.f",
                "a.e.f",
                "b.e.f",
                "8.b.d.0.1.0.0.2")
            .map(labels -> labels + ".ip6.arpa");
    return Stream.of(forward, four, six).flatMap(some -> some);
  }

  static Rr soa(Name apex, int ttl) {
    ByteWriter data = new ByteWriter().raw(LOCALHOST.wire()).raw(Name.of("nobody.invalid.").wire());
    data.u32(1).u32(3600).u32(1200).u32(604_800).u32(ttl);
    return new Rr(apex, Type.SOA, ttl, data.toBytes());
  }

  private static Zones build(Collection<Name> apexes, int serial) {
    byte[] four = Address.toByteArray("127.0.0.1", Address.IPv4);
    byte[] six = Address.toByteArray("::1", Address.IPv6);
    Name below = Name.of("*.localhost.");
    List<Rr> loopback =
        List.of(
            new Rr(LOCALHOST, Type.A, TTL_S, four),
            new Rr(LOCALHOST, Type.AAAA, TTL_S, six),
            new Rr(below, Type.A, TTL_S, four),
            new Rr(below, Type.AAAA, TTL_S, six),
            new Rr(Name.of("1.0.0.127.in-addr.arpa."), Type.PTR, TTL_S, LOCALHOST.wire()),
            new Rr(Name.of(LOOPBACK_6 + ".ip6.arpa."), Type.PTR, TTL_S, LOCALHOST.wire()));
    ZoneTables tables = new ZoneTables();
    for (Name apex : apexes) {
      ZoneBuilder builder = new ZoneBuilder(apex);
      builder.add(Serials.with(soa(apex, TTL_S), serial));
      builder.add(new Rr(apex, Type.NS, TTL_S, LOCALHOST.wire()));
      loopback.stream().filter(record -> record.owner().isWithin(apex)).forEach(builder::add);
      tables.install(
          builder.finish(),
          new ZoneInfo(ORIGIN, Long.MAX_VALUE, Zones.ALWAYS),
          new Head(0, 0, new byte[0], new byte[0]));
    }
    return tables.snapshot();
  }
}
