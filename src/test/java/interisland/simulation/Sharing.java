package interisland.simulation;

import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.external.resolver.OutsideCommand;
import interisland.external.resolver.WayOut;
import interisland.node.gateway.Island;
import interisland.zone.Zone;
import java.util.List;
import java.util.Optional;

/** An island shares its resolver's zone. Each subscriber must get the names that others ask for. */
final class Sharing implements Story {
  private static final int NAMES = 12;

  private final SideZones zones;
  private final Site home;
  private final Name apex;

  Sharing(SideZones zones) {
    this.zones = zones;
    home = zones.pick(zones.world.sites());
    apex = SideZones.name("shared", home);
  }

  @Override
  public void order() {
    if (isOpen()) {
      zones.changeSubscription(apex);
    }
  }

  @Override
  public void use() {
    if (isOpen()) {
      zones.askAnywhere(Workload.below("n" + zones.random.nextInt(NAMES), apex));
    }
  }

  @Override
  public Optional<String> owed() {
    zones.rewindIfBarred(apex);
    Zone own = zones.own(home, apex).orElse(null);
    for (Site site : zones.world.sites()) {
      Island island = zones.island(site).orElse(null);
      if (own != null
          && island != null
          && island.feeds().status().patterns().contains(new ZonePattern(apex))) {
        Zone held = island.state().view().zones().get(apex);
        for (Name name : own.names()) {
          if (held == null || held.verdict(name) == null) {
            return Optional.of(site.name() + " is never sent " + name);
          }
        }
      }
    }
    return Optional.empty();
  }

  private boolean isOpen() {
    boolean open = zones.own(home, apex).isPresent();
    if (!open) {
      var way = new WayOut(apex, Servers.RESOLVER, World.DAY, 300, 99, List.of()).sharing(true);
      zones.order(home, new OutsideCommand.Open(way));
    }
    return open;
  }
}
