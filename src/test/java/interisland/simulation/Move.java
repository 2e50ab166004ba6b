package interisland.simulation;

import static java.util.Objects.requireNonNull;

import interisland.dns.Name;
import interisland.dtn.directory.DirectoryCommand;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.origin.zones.OwnZoneCommand;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * A zone moves from island to island. A move has three steps, in any order: the authority moves the
 * suffix, the new origin adds the zone, and the old one removes it. Clients go on updating it
 * wherever it is an island's own.
 */
final class Move implements Story {
  private final SideZones zones;
  private final List<Site> sites;
  private final Site home;
  private final Name apex;
  private final Name www;
  private final boolean hasParent;
  private Site target;
  private int serial = 1000;
  private boolean closed;

  Move(SideZones zones) {
    this.zones = zones;
    sites = zones.world.sites();
    home = zones.pick(sites);
    apex = SideZones.name("mover.town", home);
    www = Workload.below("www", apex);
    hasParent = zones.random.nextBoolean();
    target = home;
  }

  @Override
  public void order() {
    List<Runnable> steps = stepsLeft();
    if (zones.random.nextInt(4) == 0) {
      zones.changeSubscription(apex);
    } else if (steps.isEmpty()) {
      target = zones.pick(sites.stream().filter(site -> !site.equals(target)).toList());
      serial = zones.random.nextInt(5) == 0 ? 1 : serial + 1000;
      zones.referee.note(apex + " is to move to " + target.name());
    } else {
      zones.pick(steps).run();
    }
  }

  @Override
  public void use() {
    if (zones.random.nextBoolean()) {
      zones.askAnywhere(www);
    } else {
      sites.forEach(site -> zones.write(site, apex, zones.newAddress(www), () -> {}));
    }
  }

  @Override
  public Optional<String> owed() {
    List<Runnable> steps = stepsLeft();
    if (!steps.isEmpty()) {
      zones.pick(steps).run();
      return Optional.of(apex + " never finishes its move to " + target.name());
    }
    if (!closed) {
      zones.write(target, apex, zones.newAddress(www), () -> closed = true);
      return Optional.of(apex + " takes no update at " + target.name());
    }
    zones.rewindIfBarred(apex);
    return zones.owedEverywhere(target, apex, www);
  }

  private List<Runnable> stepsLeft() {
    List<Runnable> steps = new ArrayList<>();
    if (hasParent && zones.own(home, apex.parent()).isEmpty()) {
      steps.add(() -> zones.require(home, apex.parent(), 1, apex + " 300 IN NS ns.nowhere."));
    }
    zones
        .island(sites.getFirst())
        .map(authority -> authority.directory().federation())
        .map(this::changedParties)
        .filter(file -> !file.parties().isEmpty())
        .map(file -> new DirectoryCommand.Introduce(file, false, false))
        .ifPresent(order -> steps.add(() -> zones.order(sites.getFirst(), order)));
    for (Site site : sites) {
      boolean has = zones.own(site, apex).isPresent();
      if (site.equals(target) && !has) {
        steps.add(() -> zones.require(site, apex, serial, zones.newAddress(www).toString()));
      } else if (!site.equals(target) && has) {
        steps.add(() -> zones.order(site, new OwnZoneCommand.Remove(apex)));
      }
    }
    return steps;
  }

  /** The island that loses the suffix comes first. At home the zone needs none of its own. */
  private Federation changedParties(Federation known) {
    List<Party> changed = new ArrayList<>();
    for (Site site : sites) {
      Party old = requireNonNull(known.party(site.name()));
      List<Name> suffixes = new ArrayList<>(site.blueprint.suffixes());
      if (site.equals(target) && !site.equals(home)) {
        suffixes.add(apex);
      }
      if (!suffixes.equals(old.suffixes())) {
        changed.add(
            new Party(old.name(), old.number(), old.kind(), suffixes, old.keys(), old.authority()));
      }
    }
    changed.sort(Comparator.comparing(party -> party.suffixes().contains(apex)));
    return new Federation(changed, List.of());
  }
}
