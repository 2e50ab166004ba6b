package interisland.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.ZonePattern;
import interisland.node.config.Scenario.Noise;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.origin.update.Transaction;
import interisland.zone.Zone;
import interisland.zone.file.RecordText;
import interisland.zone.file.ZoneFiles;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestlessLeadersTest {
  private static final Name EARTH = Name.of("earth.");

  @Test
  void whatARelayLostIsSentAgainThoughNoLeaderLastsARoundTrip() {
    Zone zone =
        ZoneFiles.parse(
            "earth. 300 IN SOA ns.earth. root.earth. 1 60 60 60 60\nearth. 300 IN NS ns.earth.\n",
            "earth");
    var pass =
        new Blueprint.Hours(
            World.HOUR, World.HOUR + 20 * World.MINUTE, 2 * World.HOUR, 100 * World.DAY);
    Blueprint blueprint =
        new Blueprint()
            .speed(60)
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
                    "outpost",
                    1,
                    List.of(Name.of("outpost.")),
                    List.of(),
                    List.of(ZonePattern.of("earth.")),
                    true))
            .relay("orbiter")
            .link("earth", "orbiter", Blueprint.Hours.ALWAYS, 64_000, 20 * World.MINUTE, Noise.NONE)
            .link("orbiter", "outpost", pass, 64_000, 10, Noise.NONE);
    World world = new World(blueprint, 1).start();
    Site earth = world.site("earth");
    Rr added = RecordText.parse("www.earth. 300 IN A 10.0.0.1");
    var update = List.of(new Transaction(EARTH, List.of(), List.of(added)));
    world.await(earth.machines().getFirst().gateway().updater().apply(update));
    world.run(50_000);
    world.relays().getFirst().wipe(world.federation());
    world.relays().getFirst().start();

    for (int halfHour = 0; halfHour < 24; halfHour++) {
      Machine leader = earth.leader().orElseThrow();
      leader.kill();
      world.run(2000);
      leader.start();
      world.run(28_000);
    }

    var outpost = world.site("outpost").machines().getFirst().gateway().island();
    assertThat(requireNonNull(outpost.state().view().zones().get(EARTH)).at(added.owner()))
        .containsExactly(added);
  }
}
