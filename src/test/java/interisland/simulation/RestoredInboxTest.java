package interisland.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import interisland.KnownBug;
import interisland.dns.Name;
import interisland.node.config.Scenario.Noise;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.simulation.Blueprint.Hours;
import interisland.ticket.TicketReader;
import interisland.zone.file.ZoneFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/**
 * After a restore, a reader gets its first answer from Mars's leader, and reads on at a slow
 * follower.
 */
class RestoredInboxTest {
  private final World world =
      new World(
              new Blueprint()
                  .speed(60)
                  .island(island("earth", 1))
                  .island(island("mars", 3))
                  .link("earth", "mars", Hours.ALWAYS, 64_000, 1000, Noise.NONE),
              1)
          .start();
  private final Site mars = world.site("mars");
  private TicketReader.Place place = new TicketReader.Place(0, OptionalLong.empty());

  @BeforeEach
  void readTheFirstAnswer() {
    Path backup;
    try (var pinned = world.await(leader().gateway().cluster().pinCheckpoint())) {
      backup = Operator.copy(pinned.folder());
    }
    var _ = mars.restore(backup, mars.machines(), 0);
    world.run(10_000);
    world.await(
        leader().gateway().desk().issue(SideZones.HOST, Name.of("a.earth."), Type.A, false));
    world.run(10_000);
    mars.lan.stall(leader().address, follower().address);
    world.outside.schedule(100, () -> mars.lan.endStall(leader().address, follower().address));
    TicketReader.InboxPage page = read(leader());
    assertThat(page.slips()).hasSize(1);
    place = new TicketReader.Place(page.slips().getLast().seq(), OptionalLong.of(page.epoch()));
  }

  @Test
  void aFollowerKnowsItsPlaceASecondLater() {
    world.run(1000);
    assertThat(read(follower()).slips()).isEmpty();
  }

  @Test
  @KnownBug("inbox-numbers-unfenced")
  void aFollowerKnowsItsPlaceAtOnce() {
    assertThatCode(() -> read(follower())).as("inbox-numbers-unfenced").doesNotThrowAnyException();
  }

  private TicketReader.InboxPage read(Machine machine) {
    return world.await(machine.gateway().counter().inbox(SideZones.HOST, place, 0, () -> true));
  }

  private Machine leader() {
    return mars.leader().orElseThrow();
  }

  private Machine follower() {
    return mars.machines().stream().filter(each -> !each.equals(leader())).findAny().orElseThrow();
  }

  private static Blueprint.Island island(String name, int nodes) {
    String text =
        "$ORIGIN %s.\n$TTL 60\n@ SOA ns root 1 60 60 60 60\n@ NS ns.test.\n".formatted(name);
    var zone = new OwnZone(ZoneFiles.parse(text, name), World.DAY);
    return new Blueprint.Island(
        name, nodes, List.of(Name.of(name + ".")), List.of(zone), List.of(), true);
  }
}
