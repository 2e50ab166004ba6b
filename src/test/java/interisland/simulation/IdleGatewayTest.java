package interisland.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.node.gateway.Gateway;
import interisland.node.gateway.Genesis.OwnZone;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A gateway with no peer, neighbour or client. */
class IdleGatewayTest {
  private static final Name APEX = Name.of("shop.");

  private final FleetClients clients = new FleetClients();
  private final SplittableRandom random = new SplittableRandom(1);
  private final OwnZone zone = new OwnZone(clients.found(APEX, 10, random), World.DAY);
  private final World world =
      new World(
              new Blueprint()
                  .island(
                      new Blueprint.Island(
                          "shop", 1, List.of(APEX), List.of(zone), List.of(), false)),
              1)
          .start();
  private final Gateway gateway = world.site("shop").machines().getFirst().gateway();

  @Test
  void itLogsItsClockOnlyEveryFewMinutes() {
    world.run(World.MINUTE);
    long before = gateway.cluster().status().committed();

    world.run(World.HOUR);

    assertThat(gateway.cluster().status().committed() - before).isBetween(10L, 30L);
  }

  @Test
  void aCommandAfterTheRestHasThePresentTime() {
    world.run(4 * World.MINUTE);

    world.await(gateway.updater().apply(clients.edits(APEX, 1, random)));

    assertThat(gateway.island().state().elapsed()).isGreaterThan(world.now() - World.SECOND);
  }

  @Test
  void itsPollsSlowDownUntilTheNextCommand() {
    AtomicInteger polls = new AtomicInteger();
    gateway.island().state().loop().repeat(100, polls::incrementAndGet);
    world.run(World.MINUTE);
    polls.set(0);
    world.run(10 * World.SECOND);
    assertThat(polls.getAndSet(0)).isBetween(19, 21);

    world.await(gateway.updater().apply(clients.edits(APEX, 1, random)));
    world.run(10 * World.SECOND);

    assertThat(polls.get()).isBetween(99, 102);
  }
}
