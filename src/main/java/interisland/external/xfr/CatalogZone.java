package interisland.external.xfr;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Zone;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.xbill.DNS.Type;

/**
 * Reads a catalog zone (RFC 9432). Properties, such as {@code group} and {@code coo}, are ignored.
 */
final class CatalogZone {
  private static final byte[] VERSION = {1, '2'};

  private CatalogZone() {}

  /** The catalog's members by apex. A broken catalog is refused whole. */
  static SortedMap<Name, Source> members(Zone zone, Source catalog) {
    List<Rr> versions = records(zone, below("version", zone.apex()), Type.TXT);
    if (versions.size() != 1 || !Arrays.equals(versions.getFirst().data(), VERSION)) {
      throw broken("it needs exactly one version record, TXT \"2\"");
    }
    Name entries = below("zones", zone.apex());
    SortedMap<Name, Source> members = new TreeMap<>();
    for (Name entry : zone.names()) {
      List<Rr> pointers =
          entry.parent().equals(entries) ? records(zone, entry, Type.PTR) : List.of();
      if (pointers.size() > 1) {
        throw broken(entry + " has more than one PTR record");
      }
      for (Rr pointer : pointers) {
        Name apex = Name.fromWire(pointer.data());
        var membership = new Source.Membership(catalog.apex(), entry);
        if (members.put(
                apex,
                new Source(apex, catalog.primary(), catalog.staleAfterMs(), false, membership))
            != null) {
          throw broken("it lists " + apex + " twice");
        }
      }
    }
    return members;
  }

  private static List<Rr> records(Zone zone, Name owner, int type) {
    return zone.at(owner).stream().filter(record -> record.type() == type).toList();
  }

  private static Name below(String label, Name apex) {
    return Name.of(apex.isRoot() ? label : label + "." + apex);
  }

  private static Refusal broken(String cause) {
    return new Refusal(Refusal.Reason.INVALID, "the catalog is broken: " + cause);
  }
}
