package interisland.replication.feed.publish;

import static java.util.Objects.requireNonNull;

import interisland.dns.Name;
import interisland.federation.Deeds;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.lookup.LocalZones;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Finds the private names that our root and {@code arpa} zones have. The zone list names them, as a
 * partial replica asks for no other private name. It runs only while a command is applied.
 *
 * <p>A zone is too large to search at each change. So the origin keeps an <em>outline</em>, finer
 * than the list, from which it can tell what a deletion leaves. Each of its names either owns
 * records, or is <em>folded</em>, and stands for all below it.
 *
 * @param published gives our zone at an apex, if other islands may know of it
 */
record PrivateNames(Function<Name, @Nullable Zone> published) {
  /** Beyond so many in one built-in zone, names are listed by their parents. */
  private static final int MAX_LISTED = 64;

  private static final int MAX_OUTLINED = 256;

  /** Names by their built-in zone, with whether each is folded, and never more than a bound. */
  private record Outline(int bound, Map<Name, NavigableMap<Name, Boolean>> zones) {
    Outline(int bound) {
      this(bound, new HashMap<>());
    }

    void add(Name name, boolean folded) {
      var names =
          zones.computeIfAbsent(requireNonNull(LocalZones.denying(name)), _ -> new TreeMap<>());
      put(names, name, folded);
      while (names.size() > bound) {
        int deepest = names.keySet().stream().mapToInt(Name::labels).max().orElseThrow();
        names.keySet().stream()
            .filter(each -> each.labels() == deepest)
            .toList()
            .forEach(each -> put(names, each.parent(), true));
      }
    }

    private static void put(NavigableMap<Name, Boolean> names, Name name, boolean folded) {
      // Nothing lies below a folded name, so only the one before can stand for this one.
      var before = names.floorEntry(name);
      if (before != null && before.getValue() && name.isWithin(before.getKey())) {
        return;
      }
      if (folded) {
        names.tailMap(name).keySet().stream()
            .takeWhile(each -> each.isWithin(name))
            .toList()
            .forEach(names::remove);
      }
      names.put(name, folded);
    }

    NavigableMap<Name, Boolean> all() {
      NavigableMap<Name, Boolean> all = new TreeMap<>();
      zones.values().forEach(all::putAll);
      return all;
    }
  }

  /** The outline after these names have changed. The chosen zones are searched afresh. */
  NavigableMap<Name, Boolean> outline(
      Map<Name, Boolean> before, Collection<Name> changed, Predicate<Zone> chosen) {
    List<Zone> searched = catchAlls().filter(chosen).toList();
    Outline outline = new Outline(MAX_OUTLINED);
    before.forEach(
        (name, folded) -> {
          Zone zone = zoneOf(name);
          if (zone != null && !searched.contains(zone) && (folded || !zone.at(name).isEmpty())) {
            outline.add(name, folded);
          }
        });
    Stream<Name> found =
        searched.stream()
            .filter(zone -> apexesIn(zone).findAny().isPresent())
            .flatMap(zone -> StreamSupport.stream(zone.names().spliterator(), false));
    Stream.concat(changed.stream(), found)
        .filter(this::ownsRecords)
        .forEach(name -> outline.add(name, false));
    return outline.all();
  }

  /** The names to list. Each stands for all below it, and a wildcard's parent for the wildcard. */
  static Set<Name> listed(Map<Name, Boolean> outline) {
    Outline listed = new Outline(MAX_LISTED);
    outline.keySet().stream()
        .map(
            name ->
                name.isWildcard() && LocalZones.denying(name.parent()) != null
                    ? name.parent()
                    : name)
        .sorted()
        .forEach(name -> listed.add(name, true));
    return listed.all().keySet();
  }

  /** Whether a zone has private names where an outline has none. */
  boolean lacksSomeOf(Zone zone, Collection<Name> outlined) {
    return apexesIn(zone)
        .anyMatch(apex -> outlined.stream().noneMatch(name -> name.isWithin(apex)));
  }

  private Stream<Name> apexesIn(Zone zone) {
    return LocalZones.all().stream()
        .filter(apex -> apex.isWithin(zone.apex()) && zone.exists(apex) && zoneOf(apex) != null);
  }

  private Stream<Zone> catchAlls() {
    return LocalZones.CATCH_ALLS.stream()
        .flatMap(apex -> Stream.ofNullable(published.apply(apex)))
        .filter(Zone::whole);
  }

  private boolean ownsRecords(Name name) {
    Zone zone = zoneOf(name);
    return zone != null && !zone.at(name).isEmpty();
  }

  /**
   * The catch-all in which a private name exists. A built-in zone also stands in for a delegation
   * of all its names, as in the public DNS.
   */
  private @Nullable Zone zoneOf(Name name) {
    Name apex = LocalZones.denying(name);
    Zone zone = apex == null ? null : Deeds.nearest(apex, published);
    return apex != null
            && zone != null
            && zone.whole()
            && LocalZones.CATCH_ALLS.contains(zone.apex())
            && zone.exists(name)
            && requireNonNull(zone.verdict(apex)).kind() == Verdict.Kind.EXISTS
        ? zone
        : null;
  }
}
