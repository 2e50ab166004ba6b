package interisland.origin.suffixes;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import interisland.dns.Name;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A flag for every name. The nearest setting at or above a name counts, and with none it is off.
 */
record Switches(@JsonValue SortedMap<Name, Boolean> settings) {
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  Switches {}

  Switches() {
    this(new TreeMap<>());
  }

  boolean isOn(Name name) {
    if (settings.isEmpty()) {
      return false;
    }
    for (Name above = name; ; above = above.parent()) {
      Boolean on = settings.get(above);
      if (on != null || above.isRoot()) {
        return on != null && on;
      }
    }
  }

  /** Sets the flag at and below a name. The {@code others} that lie below it stay as they are. */
  void set(Name name, boolean on, Collection<Name> others) {

    others.stream()
        .filter(other -> other.isWithin(name))
        .forEach(other -> settings.put(other, isOn(other)));
    settings.put(name, on);
  }

  /** The names at which the flag was turned on. */
  List<Name> turnedOn() {
    return settings.entrySet().stream().filter(Map.Entry::getValue).map(Map.Entry::getKey).toList();
  }
}
