package interisland.origin.suffixes;

import interisland.dns.Name;
import java.util.Collection;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A flag for every name. The nearest setting at or above a name counts, and with none it is off.
 */
record Switches(SortedSet<Name> on, SortedSet<Name> off) {
  static Switches allOff() {
    return new Switches(new TreeSet<>(), new TreeSet<>());
  }

  boolean isOn(Name name) {
    return !on.isEmpty() && Objects.requireNonNullElse(setting(name), false);
  }

  /** The nearest setting at or above a name, if there is one. */
  @Nullable Boolean setting(Name name) {
    Name above = name;
    while (!above.isRoot() && !on.contains(above) && !off.contains(above)) {
      above = above.parent();
    }
    return (on.contains(above) || off.contains(above)) ? on.contains(above) : null;
  }

  /** Sets the flag at a name, and below it as far as the next setting. */
  void put(Name name, boolean flag) {
    (flag ? on : off).add(name);
    (flag ? off : on).remove(name);
  }

  /** As {@link #put}, but the {@code others} that lie below the name stay as they are. */
  void set(Name name, boolean flag, Collection<Name> others) {
    others.stream().filter(other -> other.isWithin(name)).forEach(other -> put(other, isOn(other)));
    put(name, flag);
  }
}
