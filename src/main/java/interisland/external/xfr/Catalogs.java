package interisland.external.xfr;

import interisland.base.codec.ByteWriter;
import interisland.base.health.AlarmKind;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The version of each catalog zone that was last taken, the newest that was seen, and the alarms
 * for members that it ignored. The state loop writes; any thread may read.
 */
final class Catalogs {
  private static final AlarmKind IGNORED_ALARM = AlarmKind.CATALOG_MEMBER_IGNORED;

  record Catalog(Rr soa, long confirmedAt, String ignored) {}

  private final StateContext replica;
  private final MirroredTable<Name, Catalog> rows;
  private final MirroredTable<Name, Long> revisions;

  /** The newest serial seen of each. It outlasts every order but one to rewind. */
  private final MirroredTable<Name, Integer> seen;

  Catalogs(
      StateContext replica, ByteWriter prefix, ByteWriter revisionsPrefix, ByteWriter seenPrefix) {
    seen = new MirroredTable<>(replica.store(), seenPrefix, Name.class, Integer.class);
    this.replica = replica;
    rows = new MirroredTable<>(replica.store(), prefix, Name.class, Catalog.class);
    revisions = new MirroredTable<>(replica.store(), revisionsPrefix, Name.class, Long.class);
  }

  void reload() {
    rows.all().keySet().forEach(apex -> showIgnored(apex, ""));
    rows.reload();
    revisions.reload();
    seen.reload();
    rows.all().forEach((apex, catalog) -> showIgnored(apex, catalog.ignored));
  }

  @Nullable Catalog get(Name apex) {
    return rows.get(apex);
  }

  /**
   * For the leader: asks a primary for a version of a catalog, and has the log note its serial. A
   * version that is older than one seen before proves nothing, and is refused.
   */
  <T> CompletableFuture<T> read(
      Source catalog, Supplier<CompletableFuture<T>> request, ToIntFunction<T> serialOf) {
    Integer before = newest(catalog.apex());
    return request
        .get()
        .thenComposeAsync(
            version -> {
              int serial = serialOf.applyAsInt(version);
              if (before != null && !Serials.isAtLeast(serial, before)) {
                throw new Check.Behind(RefreshFailure.older(serial, before));
              }
              return Objects.equals(serial, newest(catalog.apex()))
                  ? CompletableFuture.completedFuture(version)
                  : replica
                      .propose(new UpstreamCommand.Seen(catalog, serial))
                      .thenApply(_ -> version);
            },
            replica.loop());
  }

  boolean isOutdated(Name apex, int serial) {
    Integer newest = newest(apex);
    return newest != null && !Serials.isAtLeast(serial, newest);
  }

  void see(Name apex, int serial) {
    if (!isOutdated(apex, serial)) {
      seen.put(apex, serial);
    }
  }

  /** A catalog that was last taken under 0.5.0 has only that version's serial. */
  private @Nullable Integer newest(Name apex) {
    Integer serial = seen.get(apex);
    Catalog taken = rows.get(apex);
    return serial != null || taken == null ? serial : Integer.valueOf(Serials.of(taken.soa));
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

  /** Has the catalog's next version taken, whatever its serial. */
  void rewind(Name apex) {
    forget(apex);
    seen.put(apex, null);
  }

  /** Has the catalog read whole again, at its newest serial or a later one. */
  void forget(Name apex) {
    seen.put(apex, newest(apex));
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
