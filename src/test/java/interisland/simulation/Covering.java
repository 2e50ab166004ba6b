package interisland.simulation;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.origin.zones.OwnZoneCommand;
import interisland.zone.delta.CopyCodec;
import interisland.zone.file.ZoneFiles;
import java.util.Collections;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/**
 * An island covers another's zone with a local one, and uncovers it again, while both are updated
 * and subscriptions change. No serial may go back, and no local record may reach another island.
 */
final class Covering implements Story {
  private final SideZones zones;
  private final Site home;
  private final Site guest;
  private final Name apex;
  private final Name host;
  private final Set<Rr> localRecords = new HashSet<>();

  Covering(SideZones zones) {
    this.zones = zones;
    home = zones.pick(zones.world.sites());
    guest = zones.pick(zones.world.sites().stream().filter(site -> !site.equals(home)).toList());
    apex = SideZones.name("lan", home);
    host = Workload.below("www", apex);
  }

  @Override
  public void order() {
    var _ = zones.require(home, apex, 1);
    if (zones.random.nextInt(3) == 0) {
      zones.changeSubscription(apex);
    } else if (zones.own(guest, apex).isPresent()) {
      zones.order(guest, new OwnZoneCommand.Remove(apex));
    } else {
      zones.desk(guest).ifPresent(this::cover);
    }
  }

  private void cover(Machine machine) {
    String text = SideZones.soa(apex, 1) + "\n" + apex + " 300 IN NS ns.nowhere.\n";
    byte[] copy = CopyCodec.encode(ZoneFiles.parse(text, "local")).next();
    var install = new OwnZoneCommand.Install(apex, 1, 1, World.DAY, false, null, true);
    zones.referee.expect(
        machine,
        machine
            .gateway()
            .island()
            .state()
            .propose(new OwnZoneCommand.Part(apex, 1, 0, copy, true, false, true)),
        _ -> zones.order(machine, install, () -> {}));
  }

  @Override
  public void use() {
    switch (zones.random.nextInt(8)) {
      case 0 -> order();
      case 1, 2 -> zones.write(home, apex, zones.newAddress(host), () -> {});
      case 3 -> {
        Rr record = zones.newAddress(host);
        localRecords.add(record);
        zones.write(guest, apex, record, () -> {});
      }
      case 4, 5 -> zones.desk(guest).ifPresent(this::ask);
      default -> zones.desk(zones.pick(zones.world.sites())).ifPresent(this::ask);
    }
  }

  private void ask(Machine machine) {
    zones.ask(
        machine,
        host,
        answer ->
            zones.referee.require(
                machine.site.equals(guest) || Collections.disjoint(answer.records(), localRecords),
                Invariant.HIDDEN_STAYS_HOME,
                () -> machine + " shows a record of the local zone " + apex));
  }

  @Override
  public Optional<String> owed() {
    if (zones.own(guest, apex).isPresent()) {
      zones.order(guest, new OwnZoneCommand.Remove(apex));
      return Optional.of(guest.name() + " still covers " + apex);
    }
    if (!zones.require(home, apex, 1)) {
      return Optional.of(home.name() + " lacks " + apex);
    }
    zones.rewindIfBarred(apex);
    return zones.owedEverywhere(home, apex, host);
  }
}
