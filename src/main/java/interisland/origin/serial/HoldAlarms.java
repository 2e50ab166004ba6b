package interisland.origin.serial;

import static java.util.Objects.requireNonNull;

import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The zones that are withheld for their serials, with one alarm for each origin and {@link Hold}.
 * The state loop owns it.
 */
final class HoldAlarms {
  private record Group(String origin, Hold hold) {}

  private static final Comparator<Group> ORDER =
      Comparator.comparing(Group::origin).thenComparing(Group::hold);

  private final StateContext state;
  private final Map<Name, Group> groupOf = new TreeMap<>();
  private final Map<Group, NavigableSet<Name>> zones = new TreeMap<>(ORDER);
  private final Set<Group> due = new TreeSet<>(ORDER);

  HoldAlarms(StateContext state) {
    this.state = state;
  }

  List<Name> withheld() {
    return List.copyOf(groupOf.keySet());
  }

  @Nullable Hold holdOf(Name apex) {
    Group group = groupOf.get(apex);
    return group == null ? null : group.hold;
  }

  void add(Name apex, String origin, Hold hold) {
    Group group = new Group(origin, hold);
    groupOf.put(apex, group);
    zones.computeIfAbsent(group, _ -> new TreeSet<>()).add(apex);
    due.add(group);
  }

  void remove(Name apex) {
    Group group = groupOf.remove(apex);
    if (group != null) {
      requireNonNull(zones.get(group)).remove(apex);
      due.add(group);
    }
  }

  /** Brings the alarms up to date with the changes since the last call. */
  void show() {
    for (Group group : due) {
      NavigableSet<Name> held = requireNonNull(zones.get(group));
      if (held.isEmpty()) {
        zones.remove(group);
        state.alarms().clear(group.hold.reason(), group.origin);
      } else {
        state.alarms().raise(group.hold.reason(), group.origin, cause(group, held));
      }
    }
    due.clear();
  }

  private String cause(Group group, NavigableSet<Name> held) {
    Name apex = held.first();
    String zone = apex + (held.size() > 1 ? " (one of " + held.size() + " zones)" : "");
    return switch (group.hold) {
      case OLDER_SERIAL -> {
        int serial = OwnSerials.serialOf(requireNonNull(state.zones().snapshot().get(apex)));
        int shown = requireNonNull(LastShown.read(state.store(), apex)).serial();
        yield ("%s is at serial %s, but this island has shown %s%s, so its names miss."
                + " Raise the serial at %s, or accept it with `interisland rewind %s`")
            .formatted(
                zone,
                Integer.toUnsignedString(serial),
                Integer.toUnsignedString(shown),
                shown == serial ? " with other records" : "",
                group.origin,
                apex);
      }
      case AWAITS_SIGNER -> {
        Line line = requireNonNull(ApexSerials.read(state.store(), apex).line);
        yield ("%s is signed, so its serial could not pass its ceiling after a restore or a move, and its names miss."
                + " `zone export` it, sign it with serial %s, and `zone load` it."
                + " `interisland rewind %s` shows it as it is")
            .formatted(zone, Integer.toUnsignedString(line.serial(line.floor())), apex);
      }
      case FORMED_AGAIN ->
          ("this island ran before it was formed, so clients may have seen later serials. %s misses and takes no updates."
                  + " Restore the island, or form it with --rebuilt; or `zone remove` the zone and `zone add` it from another island's export."
                  + " `interisland rewind %s` shows it as it is")
              .formatted(zone, apex);
    };
  }
}
