package interisland.simulation;

import static java.util.Objects.requireNonNull;

import interisland.base.store.Keyspace;
import interisland.cluster.state.IslandState;
import interisland.cluster.state.StateModule;
import interisland.dns.Serials;
import interisland.origin.serial.Rewind;
import interisland.origin.suffixes.OwnSuffixes;
import interisland.simulation.ZoneModel.Version;
import interisland.zone.Zone;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Judges one island's replicas by their serials after each log entry (P2). One is barred only if a
 * new epoch has brought a serial older than the last shown, and is then shown only on an order. A
 * restored island must remember all that it had shown by its backup, and shows no replica until its
 * operator has spoken.
 */
final class Bars {
  /** A place in the island's logs. */
  record Place(long epoch, long position) implements Comparable<Place> {
    @Override
    public int compareTo(Place other) {
      return epoch != other.epoch
          ? Long.compare(epoch, other.epoch)
          : Long.compare(position, other.position);
    }
  }

  /**
   * The last version shown of a zone.
   *
   * @param waived its bar went while it was behind, which a rewind may or may not have done
   */
  private record Shown(Version version, boolean waived) {}

  /** The rewinds that the operator has ordered here, less those that have lifted a bar. */
  int rewinds;

  private final Site site;
  private final Model model;
  private final Referee referee;
  private final Map<ZoneModel, Shown> lastShown = new HashMap<>();
  private final NavigableMap<Place, Map<ZoneModel, Shown>> past = new TreeMap<>();
  private final Set<ZoneModel> barred = new HashSet<>();
  private Place judged = new Place(0, 0);

  Bars(Site site, Model model, Referee referee) {
    this.site = site;
    this.model = model;
    this.referee = referee;
  }

  /** Watches the process that is starting on a machine. */
  void watch(Machine machine) {
    IslandState state = machine.gateway().island().state();
    OwnSuffixes suffixes = machine.gateway().island().suffixes();
    state.add(
        // The product's own subject comes first, and takes these commands.
        new StateModule<Rewind>() {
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
            finishEntry(); // a seeded island shows its replicas from its founding
          }

          @Override
          public void finishEntry() {
            referee.guard(() -> judge(state, suffixes));
          }
        });
  }

  /** The island is about to begin an epoch from the checkpoint that it took at this place. */
  void restored(Place backup) {
    lastShown.clear();
    lastShown.putAll(requireNonNull(past.floorEntry(backup)).getValue());
    barred.clear();
    rewinds = 0;
    judged = new Place(judged.epoch, Long.MAX_VALUE);
    past.put(judged, Map.copyOf(lastShown));
  }

  /** Nodes that lag or replay repeat the island's past, so each log entry is judged only once. */
  private void judge(IslandState state, OwnSuffixes suffixes) {
    Place now = new Place(state.epoch(), state.position());
    if (now.compareTo(judged) <= 0) {
      return;
    }
    judged = now;
    boolean rewound = false;
    for (Zone zone : state.zones().snapshot().all()) {
      ZoneModel modelled = model.has(zone.apex()) ? model.zone(zone.apex()) : null;
      if (modelled != null && zone.soa() != null && !modelled.origin.equals(site.name())) {
        Version held = modelled.withSerial(Serials.of(zone.soa()));
        if (held == null) {
          // After a rollback the model cannot follow the origin, and this is not judged.
          referee.fail(
              new Violation(
                  Invariant.P1_ONE_COMPLETE_SERIAL,
                  site.name() + " holds " + zone.soa() + ", which was never made"));
          continue;
        }
        boolean waits = suffixes.barsReplicasOf(modelled.origin);
        referee.require(
            !waits || zone.info().withheld(),
            Invariant.P2_NEVER_OLDER,
            () -> site.name() + " shows " + held + " before `resume` or `serve-stale`");
        rewound |= judge(zone, held, waits);
      }
    }
    rewinds -= rewound ? 1 : 0;
    if (past.isEmpty() || !past.lastEntry().getValue().equals(lastShown)) {
      past.put(now, Map.copyOf(lastShown));
    }
  }

  /** Returns whether it took a rewind to show this. */
  private boolean judge(Zone zone, Version held, boolean waits) {
    Shown last = lastShown.get(held.zone);
    boolean older = last != null && goesBack(last.version, held);
    if (zone.info().barred()) {
      if (older) {
        barred.add(held.zone);
      }
      referee.require(
          older || waits,
          Invariant.NO_FALSE_ALARM,
          () -> site.name() + " bars " + held + " after showing " + last);
      return false;
    }
    boolean freed = barred.remove(held.zone) && rewinds > 0;
    if (zone.info().behind()) {
      if (last != null && freed) {
        lastShown.put(held.zone, new Shown(last.version, true));
      }
      return false;
    }
    referee.require(
        !older || freed || requireNonNull(last).waived,
        Invariant.P2_NEVER_OLDER,
        () -> site.name() + " shows " + held + " of a new epoch after " + last);
    lastShown.put(held.zone, new Shown(held, false));
    return older && freed;
  }

  private static boolean goesBack(Version shown, Version held) {
    return shown.zone.equals(held.zone)
        && shown.epoch != held.epoch
        && held.serial - shown.serial < 0;
  }
}
