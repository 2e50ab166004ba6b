package interisland.external.xfr;

import interisland.base.codec.ByteWriter;
import interisland.base.health.AlarmKind;
import interisland.base.health.Alarms;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Each followed zone's trouble. It is replicated, so every node raises the alarms: one for each
 * kind and primary, however many zones it concerns. The state loop owns it.
 */
final class Troubles {
  private record Row(String primary, RefreshFailure trouble) {
    Group group() {
      return new Group(trouble.kind().alarm, primary);
    }
  }

  private record Group(AlarmKind alarm, String primary) {}

  private final Alarms alarms;
  private final MirroredTable<Name, Row> rows;
  private final Map<Group, NavigableSet<Name>> groups = new LinkedHashMap<>();

  Troubles(StateContext replica, ByteWriter prefix) {
    alarms = replica.alarms();
    rows = new MirroredTable<>(replica.store(), prefix, Name.class, Row.class);
  }

  void reload() {
    groups.values().forEach(Set::clear);
    rows.reload();
    rows.all().forEach((apex, row) -> zones(row.group()).add(apex));
    List.copyOf(groups.keySet()).forEach(this::show);
  }

  @Nullable RefreshFailure of(Name apex) {
    Row row = rows.get(apex);
    return row == null ? null : row.trouble;
  }

  void set(Source source, @Nullable RefreshFailure trouble) {
    Row row = trouble == null ? null : new Row(source.primary().toString(), trouble);
    Row old = rows.put(source.apex(), row);
    if (old != null) {
      zones(old.group()).remove(source.apex());
    }
    if (row != null) {
      zones(row.group()).add(source.apex());
      show(row.group());
    }
    if (old != null) {
      show(old.group());
    }
  }

  private NavigableSet<Name> zones(Group group) {
    return groups.computeIfAbsent(group, _ -> new TreeSet<>());
  }

  private void show(Group group) {
    NavigableSet<Name> zones = zones(group);
    if (zones.isEmpty()) {
      groups.remove(group);
      alarms.clear(group.alarm, group.primary);
      return;
    }
    alarms.raise(
        group.alarm,
        group.primary,
        "%s%s: %s. What is held ages, and after a restore is withheld and does not move; see `interisland primary list`"
            .formatted(
                zones.first(),
                zones.size() > 1 ? " (one of " + zones.size() + " zones)" : "",
                Objects.requireNonNull(of(zones.first())).cause()));
  }
}
