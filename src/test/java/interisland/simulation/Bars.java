package interisland.simulation;

import static java.util.Objects.requireNonNull;

import interisland.dns.Serials;
import interisland.shown.Rewind;
import interisland.simulation.ZoneModel.Version;
import interisland.state.IslandState;
import interisland.state.Subject;
import interisland.store.Keyspace;
import interisland.zone.Zone;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Judges one island's replicas by their serials after each log entry (P2). One is barred only if a
 * new epoch has brought a serial older than the last shown, and is then shown only on an order.
 */
final class Bars {
  /** Whether the operator has ordered a rewind here. */
  boolean rewound;

  private final Site site;
  private final Model model;
  private final Referee referee;
  private final Set<Version> everShown = new HashSet<>();
  private final Map<ZoneModel, Version> lastShown = new HashMap<>();
  private final Set<ZoneModel> barred = new HashSet<>();
  private long epoch;
  private long position;

  Bars(Site site, Model model, Referee referee) {
    this.site = site;
    this.model = model;
    this.referee = referee;
  }

  /** Watches the process that is starting on a machine. */
  void watch(Machine machine) {
    IslandState state = machine.gateway().island().state();
    state.add(
        // The product's own subject comes first, and takes these commands.
        new Subject<Rewind>() {
          @Override
          public Keyspace keyspace() {
            return Keyspace.SHOWN;
          }

          @Override
          public Class<Rewind> commands() {
            return Rewind.class;
          }

          @Override
          public Object apply(Rewind command) {
            throw new IllegalStateException("nothing guards the serials");
          }

          @Override
          public void reload() {
            noteShown(state);
          }

          @Override
          public void finishEntry() {
            referee.guard(() -> judge(state));
          }
        });
  }

  /** A seeded island shows its replicas from its founding, before any log entry is judged. */
  private void noteShown(IslandState state) {
    for (Zone zone : state.zones().snapshot().all()) {
      Version first = model.zone(zone.apex()).first();
      if (zone.soa() != null && Serials.of(zone.soa()) == first.serial && !zone.info().withheld()) {
        everShown.add(first);
      }
    }
  }

  /** Nodes that lag or replay repeat the island's past, so each log entry is judged only once. */
  private void judge(IslandState state) {
    if (state.epoch() > epoch) {
      epoch = state.epoch();
      lastShown.clear(); // a restored island knows only what it had shown by its backup
    } else if (state.epoch() < epoch || state.position() <= position) {
      return;
    }
    position = state.position();
    for (Zone zone : state.zones().snapshot().all()) {
      ZoneModel modelled = model.zone(zone.apex());
      if (zone.soa() != null && !modelled.origin.equals(site.name())) {
        judge(zone, requireNonNull(modelled.withSerial(Serials.of(zone.soa()))));
      }
    }
  }

  private void judge(Zone zone, Version held) {
    Version last = lastShown.get(held.zone);
    if (zone.info().barred()) {
      barred.add(held.zone);
      referee.require(
          last == null
              ? everShown.stream().anyMatch(shown -> goesBack(shown, held))
              : goesBack(last, held),
          Invariant.NO_FALSE_ALARM,
          () -> site.name() + " bars " + held + " after showing " + last);
    } else if (!zone.info().behind()) {
      boolean ordered = barred.remove(held.zone) && rewound;
      referee.require(
          last == null || !goesBack(last, held) || ordered,
          Invariant.P2_NEVER_OLDER,
          () -> site.name() + " shows " + held + " of a new epoch after " + last);
      lastShown.put(held.zone, held);
      everShown.add(held);
    }
  }

  private static boolean goesBack(Version shown, Version held) {
    return shown.zone.equals(held.zone)
        && shown.epoch != held.epoch
        && held.serial - shown.serial < 0;
  }
}
