package interisland.simulation;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.simulation.ZoneModel.Version;
import interisland.zone.lookup.Answer.Status;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.xbill.DNS.Type;

/** The zones of a whole federation, and what a lookup of them must give. */
final class Model {
  /** The right answer, and the versions that it is read from. */
  record Expected(Status status, List<Rr> records, Set<Version> read) {}

  final List<ZoneModel> zones = new ArrayList<>();

  /** Suffixes that an island claims, and has no zone for. */
  final List<Name> emptySuffixes = new ArrayList<>();

  ZoneModel zone(Name apex) {
    return zones.stream().filter(zone -> zone.apex.equals(apex)).findFirst().orElseThrow();
  }

  /** False for {@link SideZones}. */
  boolean has(Name apex) {
    return zones.stream().anyMatch(zone -> zone.apex.equals(apex));
  }

  Optional<ZoneModel> enclosing(Name name) {
    return zones.stream()
        .filter(zone -> name.isWithin(zone.apex))
        .max(Comparator.comparingInt(zone -> zone.apex.length()));
  }

  /** Follows aliases through the versions that the function gives. */
  Expected lookUp(Name asked, int type, Function<ZoneModel, Version> stated) {
    List<Rr> records = new ArrayList<>();
    Set<Version> read = new LinkedHashSet<>();
    Set<Name> seen = new HashSet<>();
    for (Name name = asked; seen.add(name); ) {
      ZoneModel zone = enclosing(name).orElse(null);
      if (zone == null) {
        return new Expected(records.isEmpty() ? Status.REFUSED : Status.OK, records, read);
      }
      Version version = stated.apply(zone);
      read.add(version);
      if (isDelegated(version, name)) {
        return new Expected(Status.REFERRAL, records, read);
      }
      Name source = version.exists(name) ? name : wildcardFor(version, name);
      if (!version.exists(source)) {
        return new Expected(Status.NXDOMAIN, records, read);
      }
      List<Rr> wanted = set(version, source, type, name);
      List<Rr> alias = set(version, source, Type.CNAME, name);
      if (!wanted.isEmpty() || alias.isEmpty()) {
        records.addAll(wanted);
        return new Expected(wanted.isEmpty() ? Status.NODATA : Status.OK, records, read);
      }
      records.addAll(alias);
      name = Name.fromWire(alias.getFirst().data());
    }
    return new Expected(Status.OK, records, read);
  }

  private static boolean isDelegated(Version version, Name name) {
    for (Name cut = name; !cut.equals(version.zone.apex); cut = cut.parent()) {
      if (!set(version, cut, Type.NS, cut).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  private static Name wildcardFor(Version version, Name name) {
    Name encloser = name.parent();
    while (!version.exists(encloser)) {
      encloser = encloser.parent();
    }
    return Workload.below("*", encloser);
  }

  private static List<Rr> set(Version version, Name source, int type, Name owner) {
    return version.at(source).stream()
        .filter(record -> record.type() == type)
        .map(record -> new Rr(owner, type, record.ttl(), record.data()))
        .toList();
  }
}
