package interisland.external.xfr;

import interisland.base.codec.ByteWriter;
import interisland.base.store.Store;
import interisland.dns.Name;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The members that a catalog lists and may not add, so that each is followed once its way is clear.
 * The state loop owns it.
 */
final class IgnoredMembers {
  /** One source for each catalog that lists the zone, in the order in which they did. */
  private record Listings(List<Source> sources) {}

  private final MirroredTable<Name, Listings> rows;

  IgnoredMembers(Store store, ByteWriter prefix) {
    rows = new MirroredTable<>(store, prefix, Name.class, Listings.class);
  }

  void reload() {
    rows.reload();
  }

  List<Source> at(Name apex) {
    Listings row = rows.get(apex);
    return row == null ? List.of() : row.sources;
  }

  boolean hasWithin(Name suffix) {
    return rows.all().keySet().stream().anyMatch(apex -> apex.isWithin(suffix));
  }

  List<Source> of(Name catalog) {
    return all(rows.all()).filter(member -> member.isMemberOf(catalog)).toList();
  }

  /** Up to this many, from the zone after the one given, or else from the first. */
  List<Source> after(@Nullable Name apex, int limit) {
    return all(apex == null ? rows.all() : rows.all().tailMap(apex, false)).limit(limit).toList();
  }

  void add(Source member) {
    Name catalog = Objects.requireNonNull(member.member()).catalog();
    put(member.apex(), Stream.concat(others(member.apex(), catalog), Stream.of(member)).toList());
  }

  void remove(Name apex, Name catalog) {
    put(apex, others(apex, catalog).toList());
  }

  private Stream<Source> others(Name apex, Name catalog) {
    return at(apex).stream().filter(member -> !member.isMemberOf(catalog));
  }

  private void put(Name apex, List<Source> sources) {
    rows.put(apex, sources.isEmpty() ? null : new Listings(sources));
  }

  private static Stream<Source> all(NavigableMap<Name, Listings> some) {
    return some.values().stream().flatMap(row -> row.sources.stream());
  }
}
