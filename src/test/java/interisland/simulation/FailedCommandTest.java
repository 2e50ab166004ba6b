package interisland.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Alarms;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.ZonePattern;
import interisland.node.config.Scenario.Noise;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.origin.update.Applied;
import interisland.origin.update.Transaction;
import interisland.simulation.Blueprint.Hours;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.file.RecordText;
import interisland.zone.file.ZoneFiles;
import interisland.zone.journal.Ledger;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole gateways meet an update that throws after it has changed the zone, history and feed. */
class FailedCommandTest {
  private static final Name EARTH = Name.of("earth.");
  private static final Name POISON = Name.of("poison.earth.");

  private World world;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void itLeavesNoTraceHereOrAtAReplica(int count) {
    Zone zone =
        ZoneFiles.parse(
            "earth. 300 IN SOA ns.test. root.earth. 1 60 60 60 60\nearth. 300 IN NS ns.test.\n",
            "earth");
    var own = List.of(new OwnZone(zone, World.DAY));
    var follow = List.of(ZonePattern.of("earth."));
    world =
        new World(
                new Blueprint()
                    .speed(60)
                    .island(
                        new Blueprint.Island("earth", count, List.of(EARTH), own, List.of(), true))
                    .island(
                        new Blueprint.Island(
                            "luna", 1, List.of(Name.of("luna.")), List.of(), follow, true))
                    .link("earth", "luna", Hours.ALWAYS, 640_000, 1000, Noise.NONE),
                1)
            .start();
    world.run(1000);
    List<Machine> nodes = world.site("earth").machines();
    Machine first = nodes.getFirst();
    assertThat(world.await(add(first, "before")).count()).isOne();
    world.run(1000);
    nodes.forEach(node -> node.gateway().island().ledger().listen(new Trap()));

    for (int round = 0; round < 2; round++) {
      CompletableFuture<Applied> failing = add(first, "poison");
      while (!failing.isDone()) {
        assertThat(shown(nodes.getLast()).head().sequence()).isEqualTo(1 + round);
        world.run(1);
      }
      assertThat(failing.join().refusal()).isNotNull();
      world.run(5000);
      assertThat(world.await(add(nodes.getLast(), "after" + round)).count()).isOne();
    }
    world.run(5000);
    for (Machine node : world.machines().toList()) {
      assertThat(shown(node).head().sequence()).isEqualTo(3);
      assertThat(shown(node).head().chain()).isEqualTo(shown(first).head().chain());
      assertThat(shown(node).exists(POISON)).isFalse();
      assertThat(node.alarms().active())
          .extracting(Alarms.Alarm::kind)
          .isEqualTo(nodes.contains(node) ? List.of("entry-skipped") : List.of());
    }
  }

  private Zone shown(Machine node) {
    return world.await(node.gateway().fence().read()).zones().get(EARTH);
  }

  private static CompletableFuture<Applied> add(Machine node, String label) {
    Rr added = RecordText.parse(label + ".earth. 300 IN A 10.0.0.1");
    return node.gateway()
        .updater()
        .apply(List.of(new Transaction(EARTH, List.of(), List.of(added))));
  }

  private static final class Trap implements Ledger.Listener {
    @Override
    public void committed(Name apex, Head before, Ledger.Owners owners) {
      if (owners.upTo(10).contains(POISON)) {
        throw new IllegalStateException("a bug");
      }
    }

    @Override
    public void replaced(Name apex) {}
  }
}
