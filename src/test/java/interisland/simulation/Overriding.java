package interisland.simulation;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.external.resolver.OutsideCommand;
import interisland.external.resolver.WayOut;
import interisland.replication.partial.wire.PartialCommand;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import java.util.List;
import java.util.Optional;
import org.xbill.DNS.Type;

/**
 * An island overrides an outside name, changes the override and ends it. Its resolver passes that
 * name to its gateways, and knows no address otherwise. So no island may ever hold one for it.
 */
final class Overriding implements Story {
  private final SideZones zones;
  private final Site home;
  private final Name apex;
  private final Name name;

  Overriding(SideZones zones) {
    this.zones = zones;
    home = zones.pick(zones.world.sites());
    apex = SideZones.name("net", home);
    name = Workload.below("time", apex);
    zones.world.outside.repeat(200, this::search);
  }

  @Override
  public void order() {
    if (isHeld()) {
      List<Rr> records = zones.random.nextInt(4) == 0 ? List.of() : List.of(zones.newAddress(name));
      zones.order(home, new PartialCommand.SetOverride(name, records));
    }
  }

  @Override
  public void use() {
    if (isHeld() && zones.random.nextInt(10) == 0) {
      order();
    }
    zones.askAnywhere(name);
  }

  @Override
  public Optional<String> owed() {
    return Optional.empty();
  }

  /** Gives the orders that come before an override, if any are missing. */
  private boolean isHeld() {
    Zone zone = zones.own(home, apex).orElse(null);
    if (zone == null) {
      var way = new WayOut(apex, Servers.RESOLVER, World.DAY, 5, 99, List.of());
      zones.order(home, new OutsideCommand.Open(way));
    } else if (zone.verdict(name) == null) {
      zones.order(home, new OutsideCommand.Preload(List.of(name), false));
    }
    return zone != null && zone.verdict(name) != null;
  }

  private void search() {
    for (Site site : zones.world.sites()) {
      for (Machine machine : site.machines()) {
        Zone zone =
            machine.isUp() ? machine.gateway().island().state().view().zones().get(apex) : null;
        Verdict verdict = zone == null ? null : zone.verdict(name);
        zones.referee.require(
            verdict == null || verdict.records().stream().noneMatch(each -> each.type() == Type.A),
            Invariant.HIDDEN_STAYS_HOME,
            () -> machine + " holds the override " + verdict);
      }
    }
  }
}
