package interisland.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.config.Scenario.Noise;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.ZonePattern;
import interisland.gateway.Genesis.OwnZone;
import interisland.update.Transaction;
import interisland.zone.Zone;
import interisland.zonefile.RecordText;
import interisland.zonefile.ZoneFiles;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorldTest {
  private static final Name EARTH = Name.of("earth.");

  @Test
  void anUpdateCrossesARelayToEveryNode() {
    Zone zone =
        ZoneFiles.parse(
            "earth. 300 IN SOA ns.earth. root.earth. 1 60 60 60 60\nearth. 300 IN NS ns.earth.\n",
            "earth");
    Blueprint blueprint =
        new Blueprint()
            .speed(60)
            .seeded(false)
            .island(
                new Blueprint.Island(
                    "earth",
                    3,
                    List.of(EARTH),
                    List.of(new OwnZone(zone, World.DAY)),
                    List.of(),
                    true))
            .island(
                new Blueprint.Island(
                    "tharsis",
                    3,
                    List.of(Name.of("tharsis.")),
                    List.of(),
                    List.of(ZonePattern.of("earth.")),
                    true))
            .relay("orbiter")
            .link("earth", "orbiter", Blueprint.Hours.ALWAYS, 64_000, 4 * World.MINUTE, Noise.NONE)
            .link("orbiter", "tharsis", Blueprint.Hours.ALWAYS, 64_000, 10, Noise.NONE);
    World world = new World(blueprint, 1).start();
    Rr added = RecordText.parse("www.earth. 300 IN A 10.0.0.1");

    var update = List.of(new Transaction(EARTH, List.of(), List.of(added)));
    world.await(world.site("earth").machines().getFirst().gateway().updater().apply(update));
    world.run(40_000);

    for (Machine machine : world.site("tharsis").machines()) {
      Zone replica =
          requireNonNull(world.await(machine.gateway().fence().read()).zones().get(EARTH));
      assertThat(replica.at(added.owner())).containsExactly(added);
    }
  }
}
