package interisland.zone.lookup;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Claim;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.Zones;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * A host cannot follow a referral, so a name below a delegation is asked of a recursive resolver,
 * if the island that delegated it has one for the root. Any thread may call.
 */
public final class Delegations {
  /** The server in the SOA of a zone that a recursive resolver fills. */
  public static final Name RESOLVER_SERVER = Name.of("interisland.invalid.");

  /** The mailbox in such an SOA, if the zone's island shares its names. */
  public static final Name SHARING_MAILBOX = Name.of("shared.interisland.invalid.");

  /** The first label of an {@link #echoProbe}. */
  private static final byte[] PROBE_LABEL = "\14_interisland".getBytes(US_ASCII);

  private Delegations() {}

  /**
   * The name just below an outside alias whose CNAME set every gateway denies over DNS, unasked. A
   * resolver that passes that denial on gets the alias from a gateway too. Below a long alias there
   * is no room, so the probe then takes the place of its first labels.
   */
  public static Name echoProbe(Name alias) {
    return PROBE_LABEL.length + alias.length() > Name.MAX_BYTES
        ? echoProbe(alias.parent())
        : Name.fromWire(new ByteWriter().raw(PROBE_LABEL).raw(alias.wire()).toBytes());
  }

  /** The SOA that denies a query which has missed, if it is for an {@link #echoProbe}. */
  static @Nullable Rr echoDenial(Zones zones, Query query) {
    int length = PROBE_LABEL.length;
    if (query.type != Type.CNAME
        || query.nameLength <= length
        || !Arrays.equals(query.name, 0, length, PROBE_LABEL, 0, length)) {
      return null;
    }
    Zone zone = zones.enclosing(query.name());
    Zone source = zone == null || isResolvers(zone) ? zone : resolving(zones, zone, query.name());
    return source != null && isResolvers(source) ? source.soa() : null;
  }

  /** The zone that resolves a name in place of this one, if this one delegates it. */
  public static @Nullable Zone resolving(Zones zones, Zone zone, Name name) {
    Zone root = resolverOf(zones, zone, name);
    Verdict verdict = root == null ? null : zone.verdict(name);
    return verdict != null && verdict.kind() == Verdict.Kind.DELEGATED ? root : null;
  }

  /** Whether the name may be a cut, and the zone that would then have its DS set cannot say yet. */
  public static boolean missesParent(Zones zones, Name name) {
    if (name.isRoot() || (zones.get(name) == null && !isSuffix(zones, name))) {
      return false;
    }
    Name above = name.parent();
    Zone parent = zones.enclosing(above);
    return parent == null
        ? zones.isUnlisted(above.wire(), 0, above.length())
        : parent.info().withheld() || parent.verdict(name) == null;
  }

  static boolean isSuffix(Zones zones, Name name) {
    Claim claim = zones.claim(name);
    return claim != null && claim.suffix().equals(name);
  }

  /**
   * The root zone that resolves this zone's delegated names, if any. One that has had no reply yet
   * may be a resolver's.
   */
  static @Nullable Zone resolverOf(Zones zones, Zone zone, Name name) {
    Zone root = zone.apex().isRoot() ? null : zones.get(Name.ROOT);
    if (root == null
        || !root.info().origin().equals(zone.info().origin())
        || LocalZones.covers(Name.ROOT, name)) {
      return null;
    }
    return mayBeResolvers(root) ? root : null;
  }

  /** Whether the zone's SOA shows that a recursive resolver fills it. */
  public static boolean isResolvers(Zone zone) {
    Rr soa = zone.soa();
    return soa != null && isResolvers(soa);
  }

  /** As {@link #isResolvers(Zone)}, or the zone is a root that has had no reply yet. */
  public static boolean mayBeResolvers(Zone zone) {
    return zone.soa() == null ? zone.apex().isRoot() : isResolvers(zone);
  }

  /** Whether a zone shows the name without this type, which its resolver is still to bring. */
  public static boolean awaits(@Nullable Zone zone, Name name, int type) {
    boolean shown = type == Type.A && zone != null && isResolvers(zone) && !zone.info().withheld();
    Verdict verdict = shown ? requireNonNull(zone).verdict(name) : null;
    return verdict != null && verdict.lists(Verdict.ADDRESS_AWAITED);
  }

  /** Whether the zone's SOA shows that any island may be sent all the names that it has. */
  public static boolean isShared(Zone zone) {
    Rr soa = zone.soa();
    return soa != null
        && !zone.whole()
        && isResolvers(soa)
        && Name.fromWire(soa.data(), RESOLVER_SERVER.length()).equals(SHARING_MAILBOX);
  }

  public static boolean isResolvers(Rr soa) {
    byte[] server = RESOLVER_SERVER.wire();
    return Name.lengthAt(soa.data(), 0) == server.length
        && Arrays.equals(soa.data(), 0, server.length, server, 0, server.length);
  }
}
