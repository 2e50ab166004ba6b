package interisland.cluster.state;

import interisland.base.health.AlarmKind;
import interisland.base.store.Keyspace;
import interisland.dns.Name;
import interisland.zone.Zone;
import interisland.zone.ZoneTables;
import interisland.zone.Zones;
import interisland.zone.journal.DigestCheck;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * No comparison finds a fault of a lone gateway, or one that a majority share. So the leader checks
 * each whole zone's records against the digest in the zone's head. A zone that fails is withheld
 * until it passes again or is replaced. The state loop owns it.
 */
public final class ZoneAudit implements StateModule<ZoneAudit.Finding> {
  private static final AlarmKind ALARM = AlarmKind.ZONE_UNSOUND;
  private static final long LEAST_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long LONGEST_PAUSE_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** For an island of several, where comparisons find most faults. */
  private static final long EXTRA_PAUSE_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** The pause, as a multiple of the time that a check took. */
  private static final int REST = 200;

  /** Edits are a drain while they write this much within {@link #CALM_NANOS}. */
  private static final long DRAIN_BYTES = 1 << 20;

  private static final long CALM_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** Edits may never end, so a check waits only about as long as replacing every name takes. */
  private static final long MOST_WAIT_NANOS_A_NAME = 50_000;

  /** One zone's part in a check. It keeps no view, and must be closed. */
  private record Check(Name apex, boolean wasUnsound, BooleanSupplier passes, Runnable close) {
    static Check of(Zone zone) {
      boolean unsound = zone.info().unsound();
      if (!zone.whole()) {
        return new Check(zone.apex(), unsound, () -> true, () -> {});
      }
      if (zone.size() < ZoneTables.LARGE_NAMES) {
        // Keeping such a zone until the check ends is cheaper than listing its shards.
        return new Check(zone.apex(), unsound, () -> fits(zone), () -> {});
      }
      DigestCheck large = new DigestCheck(zone);
      return new Check(zone.apex(), unsound, large::passes, large::close);
    }
  }

  /** The zones that have begun to fail, and those that pass again. */
  public record Finding(List<Name> failing, List<Name> passing) implements Command<Boolean> {}

  private final StateContext replica;
  private final Supplier<View> view;
  private final IntSupplier slices;
  private final Consumer<Name> released;

  /** The zones that fail here, each with the count of agreements at which it was found to. */
  private final Map<Name, Long> suspects = new HashMap<>();

  /** The zones that the alarm speaks of. */
  private List<Name> shown = List.of();

  private boolean busy;
  private long dueNanos;

  /** What edits had written when that last passed another {@link #DRAIN_BYTES}. */
  private long editedBytes;

  /** When the last drain will have been over for long enough. */
  private long calmNanos;

  /** When a check that is due began to wait for that. */
  private @Nullable Long waitsSinceNanos;

  private long mostWaitNanos;

  /** {@code released} hears of each zone that is shown again. */
  public ZoneAudit(IslandState state, Consumer<Name> released) {
    replica = state;
    view = state::view;
    slices = state::digestTurns;
    this.released = released;
  }

  /** Whether a whole zone's records give the digest in its head. It reads them all. */
  public static boolean fits(Zone zone) {
    try (DigestCheck check = new DigestCheck(zone)) {
      return check.passes();
    }
  }

  @Override
  public Keyspace keyspace() {
    return Keyspace.AUDIT;
  }

  @Override
  public Class<Finding> commands() {
    return Finding.class;
  }

  @Override
  public void reload() {
    dueNanos = replica.loop().nanos();
    calmNanos = dueNanos;
    suspects.clear();
    showAlarm(unsound(replica.zones().snapshot()));
  }

  @Override
  public void lead() {
    long start = replica.loop().nanos();
    if (busy || start - dueNanos < (replica.isAlone() ? 0 : EXTRA_PAUSE_NANOS)) {
      return;
    }
    if (waitsForCalm(start)) {
      return;
    }
    busy = true;
    waitsSinceNanos = null;
    List<View> unread = new ArrayList<>(List.of(view.get()));
    var _ =
        CompletableFuture.supplyAsync(
                () -> check(begin(unread.removeFirst())), replica.background())
            .thenComposeAsync(this::report, replica.loop())
            .whenCompleteAsync(
                (_, _) -> {
                  long end = replica.loop().nanos();
                  busy = false;
                  dueNanos =
                      end
                          + Math.clamp(
                              REST * (end - start), LEAST_PAUSE_NANOS, LONGEST_PAUSE_NANOS);
                },
                replica.loop());
  }

  /** A check in a drain takes a core from it, and keeps the old shards that it has yet to read. */
  private boolean waitsForCalm(long now) {
    if (now - calmNanos >= 0) {
      return false;
    }
    if (waitsSinceNanos == null) {
      waitsSinceNanos = now;
      mostWaitNanos =
          MOST_WAIT_NANOS_A_NAME * view.get().zones().all().stream().mapToLong(Zone::size).sum();
    }
    return now - waitsSinceNanos < mostWaitNanos;
  }

  private static List<Check> begin(View view) {
    return view.zones().all().stream().map(Check::of).toList();
  }

  private static Finding check(List<Check> checks) {
    List<Check> changed;
    try {
      changed =
          checks.stream().filter(zone -> zone.wasUnsound == zone.passes.getAsBoolean()).toList();
    } finally {
      checks.forEach(zone -> zone.close.run());
    }
    return new Finding(
        changed.stream().filter(zone -> !zone.wasUnsound).map(Check::apex).toList(),
        changed.stream().filter(Check::wasUnsound).map(Check::apex).toList());
  }

  private CompletableFuture<Boolean> report(Finding finding) {
    suspects.keySet().retainAll(Set.copyOf(finding.failing));
    List<Name> failing = finding.failing.stream().filter(this::isShared).toList();
    return failing.isEmpty() && finding.passing.isEmpty()
        ? CompletableFuture.completedFuture(false)
        : replica.propose(new Finding(failing, finding.passing));
  }

  /** A fault of this member alone is left to the comparisons, so that the others go on serving. */
  private boolean isShared(Name failing) {
    long agreements = replica.log().agreements();
    long since = suspects.computeIfAbsent(failing, _ -> agreements);
    return replica.isAlone() || agreements - since > slices.getAsInt();
  }

  @Override
  public Object apply(Finding finding) {
    Zones zones = replica.zones().snapshot();
    finding.failing.stream()
        .filter(apex -> zones.get(apex) != null)
        .forEach(apex -> replica.zones().setUnsound(apex, true));
    for (Name apex : finding.passing) {
      if (zones.get(apex) != null) {
        replica.zones().setUnsound(apex, false);
        released.accept(apex);
      }
    }
    showAlarm(unsound(replica.zones().snapshot()));
    return true;
  }

  /** A zone that has failed may since have been removed or replaced. */
  @Override
  public void finishEntry() {
    if (replica.zones().editedBytes() - editedBytes >= DRAIN_BYTES) {
      editedBytes = replica.zones().editedBytes();
      calmNanos = replica.loop().nanos() + CALM_NANOS;
    }
    if (!shown.isEmpty()) {
      Zones zones = replica.zones().snapshot();
      List<Name> left = shown.stream().filter(apex -> isUnsound(zones.get(apex))).toList();
      if (left.size() < shown.size()) {
        showAlarm(left);
      }
    }
  }

  private static boolean isUnsound(@Nullable Zone zone) {
    return zone != null && zone.info().unsound();
  }

  private static List<Name> unsound(Zones zones) {
    return zones.all().stream().filter(ZoneAudit::isUnsound).map(Zone::apex).toList();
  }

  private void showAlarm(List<Name> apexes) {
    shown = apexes;
    if (apexes.isEmpty()) {
      replica.alarms().clear(ALARM, replica.island());
    } else {
      replica
          .alarms()
          .raise(
              ALARM,
              replica.island(),
              ("the records of %d zone(s), among them %s, do not fit their digest, so their names miss."
                      + " Restart each gateway, which rebuilds them from its disk. If that does not help, replace each zone:"
                      + " `refill` a replica; `primary remove --drop` and `primary add` a followed zone;"
                      + " for another, first get a right file, as by `zone export` at an island that holds it whole,"
                      + " then `zone remove` and `zone add`. Test the machine's memory")
                  .formatted(apexes.size(), apexes.getFirst()));
    }
  }
}
