package interisland.simulation;

import interisland.dns.Name;
import interisland.zone.lookup.Answer;
import java.util.Optional;
import org.xbill.DNS.Type;

/**
 * Hosts ask with {@code confirm} for a name that is about to be added, and again once it is saved.
 * The denials that the first lookups bring must not answer the later ones.
 */
final class Confirming implements Story {
  private static final int MOST_NAMES = 12;

  private final SideZones zones;
  private final Site home;
  private final Name apex;
  private final Confirmations confirmations;
  private int names;

  Confirming(SideZones zones) {
    this.zones = zones;
    home = zones.pick(zones.world.sites());
    apex = SideZones.name("confirmed", home);
    confirmations =
        new Confirmations(
            zones, Type.A, Answer.Status.NXDOMAIN, Invariant.CONFIRMED_NAME_IS_NOT_DENIED);
  }

  @Override
  public void order() {
    if (zones.require(home, apex, 1)) {
      zones.changeSubscription(apex);
    }
  }

  @Override
  public void use() {
    if (names < MOST_NAMES && zones.require(home, apex, 1)) {
      Name name = Workload.below("n" + names++, apex);
      zones.world.sites().forEach(site -> zones.desk(site).ifPresent(desk -> askEarly(desk, name)));
      zones.world.outside.schedule(zones.random.nextInt(2000), () -> save(name));
    }
    collect();
  }

  private void askEarly(Machine machine, Name name) {
    zones.referee.expect(
        machine, machine.gateway().desk().issue(SideZones.HOST, name, Type.AAAA, true), _ -> {});
  }

  private void save(Name name) {
    zones.write(
        home,
        apex,
        zones.newAddress(name),
        () -> zones.world.sites().forEach(site -> confirmations.confirm(site, name)));
  }

  @Override
  public void collect() {
    confirmations.collect();
  }

  @Override
  public Optional<String> owed() {
    return confirmations.owed();
  }
}
