package interisland.external.xfr;

import interisland.base.codec.ByteWriter;
import interisland.base.health.AlarmKind;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.external.xfr.UpstreamCommand.Hold;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Guards against a catalog that was emptied by mistake. Members leave it unasked only while, with
 * those that left in the last day, they are at most half of it, and it keeps half of its greatest
 * size. Its only member may give way to another. Members that come while a removal is held do not
 * make it any smaller a share. The state loop owns it.
 */
final class Departures {
  private static final AlarmKind ALARM = AlarmKind.CATALOG_REMOVAL_HELD;
  private static final long HOUR_MS = 3_600_000;
  private static final long HOURS_COUNTED = 24;

  /**
   * What is known of one catalog.
   *
   * @param left how many members left unasked, by the hour of elapsed time
   * @param shrunk how far it has fallen short of its greatest size, unasked
   * @param held the removal that waits for an operator
   * @param confirmed whether the operator has allowed it
   */
  private record Row(
      SortedMap<Long, Integer> left, int shrunk, @Nullable Hold held, boolean confirmed) {}

  private static final Row NOTHING = new Row(Collections.emptySortedMap(), 0, null, false);

  private final StateContext replica;
  private final MirroredTable<Name, Row> rows;

  /** The catalog of each member that came during the removal that is held. */
  private final MirroredTable<Name, Name> newcomers;

  Departures(StateContext replica, ByteWriter prefix, ByteWriter newcomersPrefix) {
    this.replica = replica;
    rows = new MirroredTable<>(replica.store(), prefix, Name.class, Row.class);
    newcomers = new MirroredTable<>(replica.store(), newcomersPrefix, Name.class, Name.class);
  }

  void reload() {
    Set<Name> catalogs = new TreeSet<>(rows.all().keySet());
    rows.reload();
    newcomers.reload();
    catalogs.addAll(rows.all().keySet());
    catalogs.forEach(this::show);
  }

  /** For the leader: whether these of a catalog's present members must wait for an operator. */
  boolean mustHold(Name catalog, List<Name> leaving, List<Name> members, boolean emptied) {
    Row row = row(catalog);
    Hold held = row.held;
    if ((row.confirmed && held != null && leaving.size() <= held.leaving())) {
      return false;
    }
    boolean unmended =
        held != null
            && !row.confirmed
            && leaving.size() >= held.leaving()
            && leaving.contains(held.example());
    return unmended
        || isMost(row, leaving.size(), members.size(), emptied)
        || isMost(row, earlier(leaving), earlier(members), emptied);
  }

  private long earlier(List<Name> members) {
    return members.stream().filter(member -> newcomers.get(member) == null).count();
  }

  private boolean isMost(Row row, long leaving, long members, boolean emptied) {
    long lately =
        recent(row, replica.clock().elapsed()).values().stream().mapToLong(count -> count).sum();
    long left = Math.max(lately, row.shrunk);
    return leaving > 0 && 2 * (left + leaving) > left + members && (emptied || left + leaving > 1);
  }

  void joined(Name catalog, Name member) {
    Row row = row(catalog);
    if (row.held != null && !row.confirmed) {
      newcomers.put(member, catalog);
    }
  }

  void left(Name member) {
    newcomers.put(member, null);
  }

  /** Counts members that came and went. What an operator has allowed is not held against others. */
  void count(Name catalog, int removed, int added) {
    Row row = row(catalog);
    if (!row.confirmed) {
      SortedMap<Long, Integer> left = recent(row, replica.elapsed());
      if (removed > 0) {
        left.merge(replica.elapsed() / HOUR_MS, removed, Integer::sum);
      }
      put(catalog, new Row(left, Math.max(0, row.shrunk + removed - added), row.held, false));
    }
  }

  /** A version of the catalog has been taken, apart from this removal if there is one. */
  void hold(Name catalog, @Nullable Hold held) {
    Row row = row(catalog);
    put(catalog, new Row(row.left, row.shrunk, held, false));
    if (held == null) {
      newcomers.all().entrySet().stream()
          .filter(each -> each.getValue().equals(catalog))
          .map(Map.Entry::getKey)
          .toList()
          .forEach(this::left);
    }
  }

  /** Allows the removal that is held. Returns whether there is one. */
  boolean confirm(Name catalog) {
    Hold held = row(catalog).held;
    if (held != null) {
      put(catalog, new Row(new TreeMap<>(), 0, held, true));
    }
    return held != null;
  }

  /**
   * Forgets a catalog. Its newcomers remain newcomers, as they stay followed and the catalog may be
   * followed again.
   */
  void forget(Name catalog) {
    put(catalog, NOTHING);
  }

  private static SortedMap<Long, Integer> recent(Row row, long now) {
    return new TreeMap<>(row.left.tailMap(now / HOUR_MS - HOURS_COUNTED));
  }

  private Row row(Name catalog) {
    return Objects.requireNonNullElse(rows.get(catalog), NOTHING);
  }

  private void put(Name catalog, Row row) {
    if (!row.equals(row(catalog))) {
      rows.put(catalog, row.equals(NOTHING) ? null : row);
      show(catalog);
    }
  }

  private void show(Name catalog) {
    Row row = row(catalog);
    if (row.held == null || row.confirmed) {
      replica.alarms().clear(ALARM, catalog.toString());
    } else {
      replica
          .alarms()
          .raise(
              ALARM,
              catalog.toString(),
              ("most of its members have left it. %d zone(s), among them %s, are still followed and served."
                      + " Mend the catalog at its primary, or remove them from every island with `interisland rewind %s`")
                  .formatted(row.held.leaving(), row.held.example(), catalog));
    }
  }
}
