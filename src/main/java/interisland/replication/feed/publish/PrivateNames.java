package interisland.replication.feed.publish;

import static java.util.Objects.requireNonNull;

import interisland.dns.Name;
import interisland.federation.Deeds;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.lookup.LocalZones;
import java.util.Collection;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Finds the private names that our root and {@code arpa} zones have. The zone list names them, as a
 * partial replica asks for no other private name. It runs only while a command is applied.
 *
 * @param published gives our zone at an apex, if other islands may know of it
 */
record PrivateNames(Function<Name, @Nullable Zone> published) {
  /** Beyond so many in one built-in zone, names are listed by their parents. */
  private static final int MAX_A_ZONE = 64;

  /** Those of the candidates that exist, with any that a search of the chosen zones finds. */
  SortedSet<Name> among(Stream<Name> candidates, Predicate<Zone> searched) {
    Stream<Name> found =
        catchAlls()
            .filter(searched)
            .filter(zone -> apexesIn(zone).findAny().isPresent())
            .flatMap(
                zone ->
                    StreamSupport.stream(zone.names().spliterator(), false)
                        .filter(
                            name -> LocalZones.denying(name) != null && !zone.at(name).isEmpty()));
    return Stream.concat(candidates, found)
        .filter(this::exists)
        .map(
            name ->
                name.isWildcard() && LocalZones.denying(name.parent()) != null
                    ? name.parent()
                    : name)
        .collect(
            Collectors.groupingBy(
                name -> requireNonNull(LocalZones.denying(name)), Collectors.toSet()))
        .values()
        .stream()
        .flatMap(names -> fold(names).stream())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Whether a zone has private names where none is listed, as in a list of an earlier release. */
  boolean lacksSomeOf(Zone zone, Collection<Name> listed) {
    return apexesIn(zone).anyMatch(apex -> listed.stream().noneMatch(name -> name.isWithin(apex)));
  }

  private Stream<Name> apexesIn(Zone zone) {
    return LocalZones.all().stream()
        .filter(apex -> apex.isWithin(zone.apex()) && zone.exists(apex) && exists(apex));
  }

  private Stream<Zone> catchAlls() {
    return LocalZones.CATCH_ALLS.stream()
        .flatMap(apex -> Stream.ofNullable(published.apply(apex)))
        .filter(Zone::whole);
  }

  /** A built-in zone also stands in for a delegation of all its names, as in the public DNS. */
  private boolean exists(Name name) {
    Name apex = LocalZones.denying(name);
    Zone zone = apex == null ? null : Deeds.nearest(apex, published);
    return apex != null
        && zone != null
        && zone.whole()
        && LocalZones.CATCH_ALLS.contains(zone.apex())
        && zone.exists(name)
        && requireNonNull(zone.verdict(apex)).kind() == Verdict.Kind.EXISTS;
  }

  private static Set<Name> fold(Set<Name> names) {
    Set<Name> tops =
        names.stream()
            .filter(
                name ->
                    Deeds.nearest(name.parent(), above -> names.contains(above) ? above : null)
                        == null)
            .collect(Collectors.toSet());
    if (tops.size() <= MAX_A_ZONE) {
      return tops;
    }
    long deepest = tops.stream().mapToLong(PrivateNames::depth).max().orElseThrow();
    return fold(
        tops.stream()
            .map(name -> depth(name) == deepest ? name.parent() : name)
            .collect(Collectors.toSet()));
  }

  private static long depth(Name name) {
    return Stream.iterate(name, each -> !each.isRoot(), Name::parent).count();
  }
}
