package interisland.cluster.state;

import interisland.base.health.AlarmKind;
import interisland.base.store.Keyspace;
import interisland.dns.Name;
import interisland.zone.Zone;
import interisland.zone.Zones;
import interisland.zone.journal.Ledger;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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

  /** {@code released} hears of each zone that is shown again. */
  public ZoneAudit(IslandState state, Consumer<Name> released) {
    replica = state;
    view = state::view;
    slices = state::digestTurns;
    this.released = released;
  }

  /** Whether a whole zone's records give the digest in its head. It reads them all. */
  public static boolean fits(Zone zone) {
    return Arrays.equals(Ledger.Copy.of(zone).digest(), zone.head().digest());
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
    suspects.clear();
    showAlarm(unsound(replica.zones().snapshot()));
  }

  @Override
  public void lead() {
    long start = replica.loop().nanos();
    if (busy || start - dueNanos < (replica.isAlone() ? 0 : EXTRA_PAUSE_NANOS)) {
      return;
    }
    busy = true;
    View now = view.get();
    var _ =
        CompletableFuture.supplyAsync(() -> check(now), replica.background())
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

  private static Finding check(View view) {
    List<Zone> changed =
        view.zones().all().stream()
            .filter(zone -> zone.info().unsound() == (!zone.whole() || fits(zone)))
            .toList();
    return new Finding(
        changed.stream().filter(zone -> !zone.info().unsound()).map(Zone::apex).toList(),
        changed.stream().filter(zone -> zone.info().unsound()).map(Zone::apex).toList());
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
