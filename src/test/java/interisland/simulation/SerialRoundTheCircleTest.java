package interisland.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.cluster.state.Command;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.dns.ZonePattern;
import interisland.node.config.Scenario.Noise;
import interisland.node.gateway.Gateway;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.origin.update.Transaction;
import interisland.replication.feed.model.FeedCommand;
import interisland.simulation.Blueprint.Hours;
import interisland.zone.Zone;
import interisland.zone.file.ZoneFiles;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** An origin's own jumps may take a serial round the circle, and its replicas follow unasked. */
class SerialRoundTheCircleTest {
  private static final Name EARTH = Name.of("earth.");
  private static final List<ZonePattern> WHOLE = List.of(new ZonePattern(EARTH));

  private final World world =
      new World(
              new Blueprint()
                  .speed(60)
                  .island(island(EARTH, List.of()))
                  .island(island(Name.of("mars."), WHOLE))
                  .link("earth", "mars", Hours.ALWAYS, 64_000, 1000, Noise.NONE),
              1)
          .start();

  @Test
  void thoughAReplyOvertakesTheNewsOfTheOriginsNewRun() {
    jump(10);
    world.run(5000);
    order(new FeedCommand.Unsubscribe(WHOLE));
    world.run(5000);

    world.space.cutOff("mars", true);
    world.site("earth").machines().forEach(Machine::kill);
    world.start();
    jump(2_000_000_000);
    jump(-300_000_000);
    world.await(
        gateway("mars")
            .desk()
            .issue(TicketHolders.REQUESTERS.getFirst(), Name.of("www.earth."), Type.A, false));
    world.space.cutOff("mars", false);
    world.run(120_000);

    Zone held = gateway("mars").fence().latest().zones().get(EARTH);
    assertThat(Serials.of(held.soa())).isEqualTo(-300_000_000);
    assertThat(held.info().withheld()).isFalse();
    assertThat(gateway("mars").island().tickets().open()).isZero();
    assertThat(world.site("mars").machines().getFirst().alarms().active()).isEmpty();
  }

  private void jump(int serial) {
    var change = new Transaction(EARTH, List.of(), List.of(zone(EARTH, serial).soa()));
    assertThat(world.await(gateway("earth").updater().apply(List.of(change))).refusal()).isNull();
  }

  private void order(Command<?> command) {
    world.await(gateway("mars").island().state().propose(command));
  }

  private Gateway gateway(String island) {
    return world.site(island).machines().getFirst().gateway();
  }

  private static Zone zone(Name apex, int serial) {
    return ZoneFiles.parse(
        "$ORIGIN %s\n$TTL 60\n@ SOA ns root %s 60 60 60 60\n@ NS ns.test.\nwww A 10.0.0.1\n"
            .formatted(apex, Integer.toUnsignedString(serial)),
        "zone");
  }

  private static Blueprint.Island island(Name apex, List<ZonePattern> replicate) {
    List<OwnZone> zones = List.of(new OwnZone(zone(apex, 1), World.DAY));
    return new Blueprint.Island(
        apex.toString().replace(".", ""), 1, List.of(apex), zones, replicate, true);
  }
}
