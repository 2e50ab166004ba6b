package interisland.simulation;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.external.resolver.OutsideCommand;
import interisland.external.resolver.WayOut;
import interisland.zone.Zone;
import interisland.zone.lookup.Answer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Islands pin outside names, while a resolver below the one that has them is added and removed. A
 * gateway that has answered a pinned name never misses it. Restores are excepted, and so is an
 * island that is two such changes behind, which is the known bug KO90.
 */
final class Resolving implements Story {
  private static final int NAMES = 6;
  private static final long LOOK_MS = 20;
  private static final int CHANGE_ODDS = 4;

  private final SideZones zones;
  private final Site home;
  private final Name outer;
  private final Name inner;
  private final List<Name> names;
  private final Set<Site> pinned = new HashSet<>();

  /** For each run of a gateway, since one that starts again may be behind for a while. */
  private final Map<Object, Set<Name>> answered = new HashMap<>();

  /** How many changes had been made when each run last had all names from their present zone. */
  private final Map<Object, Integer> caughtUp = new HashMap<>();

  private int changesOrdered;
  private int changesMade;

  Resolving(SideZones zones) {
    this.zones = zones;
    home = zones.pick(zones.world.sites());
    outer = SideZones.name("out", home);
    inner = Workload.below("com", outer);
    names = IntStream.range(0, NAMES).mapToObj(i -> Workload.below("n" + i, inner)).toList();
    zones.world.outside.repeat(LOOK_MS, this::look);
  }

  @Override
  public void order() {
    if (zones.own(home, outer).isEmpty()) {
      zones.order(home, open(outer));
    } else if (zones.random.nextInt(CHANGE_ODDS) == 0) {
      var change = zones.own(home, inner).isEmpty() ? open(inner) : new OutsideCommand.Close(inner);
      zones
          .desk(home)
          .ifPresent(
              machine -> {
                changesOrdered++;
                zones.order(machine, change, () -> changesMade++);
              });
    }
  }

  @Override
  public void use() {
    Site site = zones.pick(zones.world.sites());
    if (zones.own(home, outer).isPresent() && !pinned.contains(site)) {
      var pin = new OutsideCommand.Preload(names, true);
      zones.desk(site).ifPresent(machine -> zones.order(machine, pin, () -> pinned.add(site)));
    }
    zones.askAnywhere(zones.pick(names));
  }

  @Override
  public Optional<String> owed() {
    zones.rewindIfBarred(outer);
    zones.rewindIfBarred(inner);
    return zones.world.sites().stream()
        .filter(
            site ->
                zones
                    .island(site)
                    .filter(island -> !island.state().view().zones().formers().isEmpty())
                    .isPresent())
        .map(site -> site.name() + " keeps a former zone")
        .findFirst();
  }

  private void look() {
    for (Site site : zones.world.sites()) {
      for (Machine machine : site.voters()) {
        if (pinned.contains(site) && machine.serves() && !zones.hasRestored()) {
          look(machine, answered.computeIfAbsent(machine.gateway(), _ -> new HashSet<>()));
        }
      }
    }
  }

  private void look(Machine machine, Set<Name> before) {
    if (changesMade == changesOrdered && isCaughtUp(machine)) {
      caughtUp.put(machine.gateway(), changesMade);
    }
    if (!machine.site.equals(home)
        && changesOrdered - caughtUp.getOrDefault(machine.gateway(), 0) > 1) {
      before.clear();
    }
    for (Name name : names) {
      Answer answer = SideZones.lookUp(machine, name);
      zones.referee.require(
          answer.status() != Answer.Status.MISS || !before.contains(name),
          Invariant.PIN_STAYS,
          () -> machine + " has lost " + name);
      if (answer.status() == Answer.Status.OK) {
        before.add(name);
      }
    }
  }

  /** Whether the gateway has all the names, at the version that each of the origin's has. */
  private boolean isCaughtUp(Machine machine) {
    Rr held = version(machine);
    return held != null
        && home.voters().stream()
            .allMatch(origin -> origin.serves() && held.equals(version(origin)));
  }

  private @Nullable Rr version(Machine machine) {
    Zone zone = machine.gateway().island().state().view().zones().enclosing(inner);
    return zone != null && names.stream().allMatch(name -> zone.verdict(name) != null)
        ? zone.soa()
        : null;
  }

  private static OutsideCommand open(Name apex) {
    return new OutsideCommand.Open(
        new WayOut(apex, Servers.INTERNET, World.DAY, 300, 99, List.of()));
  }
}
