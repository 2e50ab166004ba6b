package interisland.simulation;

import static java.util.Objects.requireNonNull;

import interisland.dns.Name;
import interisland.dtn.directory.DirectoryCommand;
import interisland.external.resolver.OutsideCommand;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.origin.zones.OwnZoneCommand;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A zone moves from island to island, and often back. A move has three steps, in any order: the
 * authority moves the suffix, the new origin adds the zone, and the old one removes it. Clients go
 * on updating it wherever it is an island's own. Islands hold hundreds of names under its wildcard,
 * so that one update keeps their links busy.
 */
final class Move implements Story {
  /** More than one reply can carry the changes of. */
  private static final int HELD_NAMES = 1200;

  private final SideZones zones;
  private final List<Site> sites;
  private final Site home;
  private final Name apex;
  private final Name www;
  private final boolean hasParent;
  private final Name wildcard;

  /** Whether the old origin keeps the zone until it knows of the move, and the new one has it. */
  private final boolean overlaps;

  private final MoveWatch watch;
  private Site source;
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
    wildcard = Workload.below("*", apex);
    overlaps = zones.random.nextInt(4) > 0;
    watch = new MoveWatch(zones, apex, www, wildcard);
    source = home;
    target = home;
  }

  @Override
  public void order() {
    List<Runnable> steps = stepsLeft();
    if (zones.random.nextInt(4) == 0) {
      zones.changeSubscription(apex);
    } else if (steps.isEmpty()) {
      Site last = source;
      source = target;
      target =
          !last.equals(source) && zones.random.nextBoolean()
              ? last
              : zones.pick(sites.stream().filter(site -> !site.equals(source)).toList());
      serial = zones.random.nextInt(5) == 0 ? 1 : serial + 1000;
      zones.referee.note(apex + " is to move to " + target.name());
    } else {
      zones.pick(steps).run();
    }
  }

  @Override
  public void use() {
    switch (zones.random.nextInt(6)) {
      case 0 -> watch.ask(www);
      case 1 -> watch.ask(Workload.below("new" + zones.random.nextInt(1000), apex));
      case 2 -> preload();
      case 3 -> write(www);
      default -> write(wildcard);
    }
  }

  @Override
  public void collect() {
    watch.collect();
  }

  private void write(Name owner) {
    sites.forEach(site -> zones.write(site, apex, zones.newAddress(owner), () -> {}));
  }

  private void preload() {
    List<Name> names =
        IntStream.range(0, HELD_NAMES).mapToObj(i -> Workload.below("h" + i, apex)).toList();
    zones.order(zones.pick(sites), new OutsideCommand.Preload(names));
  }

  @Override
  public Optional<String> owed() {
    List<Runnable> steps = stepsLeft();
    if (!steps.isEmpty()) {
      zones.pick(steps).run();
      return Optional.of(apex + " never finishes its move to " + target.name());
    }
    if (!closed) {
      zones.removeIfOutdated(target, apex);
      zones.write(target, apex, zones.newAddress(www), () -> closed = true);
      return Optional.of(apex + " takes no update at " + target.name());
    }
    zones.rewindIfBarred(apex);
    return zones.owedEverywhere(target, apex, www).or(watch::owed);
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
        .ifPresent(order -> steps.add(() -> moveSuffix(order)));
    for (Site site : sites) {
      boolean has = zones.own(site, apex).isPresent();
      if (site.equals(target) && !has) {
        steps.add(
            () ->
                zones.require(
                    site,
                    apex,
                    serial,
                    zones.newAddress(www).toString(),
                    zones.newAddress(wildcard).toString()));
      } else if (!site.equals(target) && has) {
        steps.add(() -> remove(site));
      }
    }
    return steps;
  }

  /** The order races a change to every held name. */
  private void moveSuffix(DirectoryCommand order) {
    write(wildcard);
    zones.order(sites.getFirst(), order);
  }

  private void remove(Site site) {
    if (!isReplaced(site)) {
      if (overlaps) {
        return;
      }
      watch.mayHaveEnded();
    }
    zones.order(site, new OwnZoneCommand.Remove(apex));
  }

  private boolean isReplaced(Site old) {
    return zones.own(target, apex).isPresent()
        && zones
            .island(old)
            .map(island -> island.state().view().zones().claim(apex))
            .filter(claim -> claim.island().equals(target.name()))
            .isPresent();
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
