package interisland.simulation;

import interisland.cluster.state.IslandState;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.node.gateway.Restoration.Renewed;
import interisland.origin.serial.SerialGuard;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.journal.Ledger;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Notes every serial that an island gives a zone of its own. A restore or a salvage must put each
 * zone past all that it was given since that copy of the state, in this life or in any other, with
 * no word from a neighbour. It knows nothing of how ceilings are kept.
 */
final class GivenSerials {
  private static final class Lives {
    final NavigableMap<Bars.Place, Map<Name, Integer>> given = new TreeMap<>();

    /** A copy from before this place is void. */
    Bars.Place voidBefore = new Bars.Place(0, 0);

    boolean superseding;
    boolean restored;

    /** Whether a restore has put its zones at their ceilings, and no backup has raised those. */
    boolean atCeilings;

    /** Whether the last backup may be of a branch that a rollback has lost. */
    boolean forked;

    Bars.Place now() {
      return given.isEmpty() ? voidBefore : given.lastKey();
    }
  }

  private final Referee referee;
  private final Map<Site, Lives> sites = new HashMap<>();

  /** The zones whose serials a neighbour's word has moved, which no copy can know. */
  private final Set<Name> told = new HashSet<>();

  GivenSerials(Referee referee) {
    this.referee = referee;
  }

  /** Watches the process that is starting on a machine. */
  void watch(Machine machine) {
    IslandState state = machine.gateway().island().state();
    Ledger ledger = machine.gateway().island().ledger();
    ledger.listen(
        new Ledger.Listener() {
          @Override
          public void committed(Name apex, Head before, Ledger.Owners owners) {
            if (owners.upTo(1).stream().allMatch(apex::equals) && of(machine.site).restored) {
              told.add(apex);
            }
            replaced(apex);
          }

          @Override
          public void replaced(Name apex) {
            Zone zone = state.zones().snapshot().get(apex);
            if (zone != null && SerialGuard.isNumberedBy(state.island(), zone)) {
              note(
                  machine.site,
                  new Bars.Place(state.epoch(), state.position()),
                  apex,
                  Serials.of(zone.soa()));
            }
          }
        });
  }

  private void note(Site site, Bars.Place place, Name apex, int serial) {
    of(site).given.computeIfAbsent(place, _ -> new HashMap<>()).put(apex, serial);
  }

  void superseding(Site site) {
    of(site).superseding = true;
  }

  void superseded(Site site) {
    of(site).atCeilings = false;
  }

  /** No copy can know what the lost branch did, but those of the new branch must hold. */
  void rolledBack(Site site) {
    of(site).given.clear();
    of(site).forked = true;
    of(site).atCeilings = of(site).restored;
  }

  void backedUp(Site site) {
    of(site).forked = false;
  }

  void restored(Site site, Bars.Place copy, List<Renewed> zones) {
    Lives lives = of(site);
    boolean isVoid = lives.forked || copy.compareTo(lives.voidBefore) < 0;
    for (Renewed zone : isVoid ? List.<Renewed>of() : zones) {
      for (Map<Name, Integer> serials : lives.given.tailMap(copy, false).values()) {
        Integer given = serials.get(zone.apex());
        referee.require(
            given == null
                || zone.after() == zone.before() // it follows a primary
                || told.contains(zone.apex())
                || Serials.isNewer(zone.after(), given),
            Invariant.RESTORE_PASSES_EVERY_SERIAL,
            () -> site.name() + " is restored as " + zone + ", but gave it serial " + given);
      }
    }
    begin(site, lives.superseding);
    zones.forEach(zone -> note(site, lives.now(), zone.apex(), zone.after()));
  }

  void restoredWithoutCeilings(Site site) {
    begin(site, true);
  }

  /** A life that began from a copy with other ceilings voids the rest. */
  private void begin(Site site, boolean voids) {
    Lives lives = of(site);
    Bars.Place start = new Bars.Place(site.world.now(), 0);
    lives.given.put(start, new HashMap<>());
    lives.voidBefore = voids ? start : lives.voidBefore;
    lives.superseding = false;
    lives.restored = true;
    lives.atCeilings = true;
  }

  boolean isAtCeilings(Site site) {
    return of(site).atCeilings;
  }

  private Lives of(Site site) {
    return sites.computeIfAbsent(site, _ -> new Lives());
  }
}
