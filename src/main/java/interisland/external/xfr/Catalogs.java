package interisland.external.xfr;

import interisland.base.codec.ByteWriter;
import interisland.cluster.state.Replica;
import interisland.dns.Name;
import interisland.dns.Rr;
import org.jspecify.annotations.Nullable;

/**
 * The version of each catalog zone that was last taken, and the alarms for members that it ignored.
 * The state loop writes; any thread may read.
 */
final class Catalogs {
  private static final String IGNORED_ALARM = "catalog-member-ignored";

  record Catalog(Rr soa, long confirmedAt, String ignored) {}

  private final Replica replica;
  private final MirroredTable<Name, Catalog> rows;

  Catalogs(Replica replica, ByteWriter prefix) {
    this.replica = replica;
    rows = new MirroredTable<>(replica.store(), prefix, Name.class, Catalog.class);
  }

  void reload() {
    rows.all().keySet().forEach(apex -> showIgnored(apex, ""));
    rows.reload();
    rows.all().forEach((apex, catalog) -> showIgnored(apex, catalog.ignored));
  }

  @Nullable Catalog get(Name apex) {
    return rows.get(apex);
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
