package interisland.dns;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import interisland.base.codec.Atom;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * A choice of zones: {@code earth.} is that zone, and {@code *.earth.} is every zone below it, at
 * any depth, but not {@code earth.} itself.
 */
public record ZonePattern(Name name) implements Atom {
  /** Every zone, the root included. It is written {@code *.}. */
  public static final ZonePattern ALL = of("*.");

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static ZonePattern of(String text) {
    return new ZonePattern(Name.of(text));
  }

  /** Every zone below a name. */
  public static ZonePattern below(Name name) {
    return name.isRoot() ? ALL : of("*." + name);
  }

  /** The name that every chosen zone is at or below. */
  public Name base() {
    return name.isWildcard() ? name.parent() : name;
  }

  public boolean matches(Name apex) {
    if (!name.isWildcard()) {
      return apex.equals(name);
    }
    Name base = base();
    return base.isRoot() || (apex.length() > base.length() && apex.isWithin(base));
  }

  /** Whether this chooses every zone that the other does. */
  public boolean covers(ZonePattern other) {
    return other.name.isWildcard()
        ? name.isWildcard() && other.base().isWithin(base())
        : matches(other.name);
  }

  public static boolean anyMatches(Collection<ZonePattern> patterns, Name apex) {
    return patterns.stream().anyMatch(pattern -> pattern.matches(apex));
  }

  public static boolean allCovered(List<ZonePattern> patterns, List<ZonePattern> by) {
    return patterns.stream().allMatch(each -> each.isCovered(by));
  }

  /** What both lists choose. Of two patterns, one covers the other, or they share no name. */
  public static List<ZonePattern> shared(List<ZonePattern> some, List<ZonePattern> others) {
    return Stream.concat(
            some.stream().filter(each -> each.isCovered(others)),
            others.stream().filter(each -> each.isCovered(some)))
        .distinct()
        .toList();
  }

  public boolean isCovered(List<ZonePattern> by) {
    return by.stream().anyMatch(other -> other.covers(this));
  }

  static ZonePattern fromStored(Object text) {
    return of((String) text);
  }

  @Override
  public Object stored() {
    return toString();
  }

  @JsonValue
  @Override
  public String toString() {
    return name.toString();
  }
}
