package interisland.external.xfr;

import interisland.base.codec.ByteWriter;
import interisland.base.health.AlarmKind;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.dns.Rr;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The version of each catalog zone that was last taken, and the alarms for members that it ignored.
 * The state loop writes; any thread may read.
 */
final class Catalogs {
  private static final AlarmKind IGNORED_ALARM = AlarmKind.CATALOG_MEMBER_IGNORED;

  record Catalog(Rr soa, long confirmedAt, String ignored) {}

  private final StateContext replica;
  private final MirroredTable<Name, Catalog> rows;
  private final MirroredTable<Name, Long> revisions;

  Catalogs(StateContext replica, ByteWriter prefix, ByteWriter revisionsPrefix) {
    this.replica = replica;
    rows = new MirroredTable<>(replica.store(), prefix, Name.class, Catalog.class);
    revisions = new MirroredTable<>(replica.store(), revisionsPrefix, Name.class, Long.class);
  }

  void reload() {
    rows.all().keySet().forEach(apex -> showIgnored(apex, ""));
    rows.reload();
    revisions.reload();
    rows.all().forEach((apex, catalog) -> showIgnored(apex, catalog.ignored));
  }

  @Nullable Catalog get(Name apex) {
    return rows.get(apex);
  }

  long revision(Name apex) {
    return Objects.requireNonNullElse(revisions.get(apex), 0L);
  }

  /**
   * Counts a command of a check, or refuses it if the members have changed since the check compared
   * them. The check of an earlier lead may still be proposing its changes.
   */
  void revise(Name apex, long expected) {
    if (expected != revision(apex)) {
      throw FollowedZones.overtaken();
    }
    revisions.put(apex, expected + 1);
  }

  void put(Name apex, Rr soa, long confirmedAt, String ignored) {
    rows.put(apex, new Catalog(soa, confirmedAt, ignored));
    showIgnored(apex, ignored);
  }

  void forget(Name apex) {
    if (rows.put(apex, null) != null) {
      showIgnored(apex, "");
    }
  }

  private void showIgnored(Name catalog, String ignored) {
    if (ignored.isEmpty()) {
      replica.alarms().clear(IGNORED_ALARM, catalog.toString());
    } else {
      replica.alarms().raise(IGNORED_ALARM, catalog.toString(), ignored);
    }
  }
}
