package interisland.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.ZonePattern;
import interisland.node.config.Scenario.Noise;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.origin.update.Transaction;
import interisland.simulation.Blueprint.Hours;
import interisland.zone.file.ZoneFiles;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** A running gateway meets a damaged table outside any command or call. */
class DamagedStoreTest {
  private static final Name EARTH = Name.of("earth.");

  private World world;

  /** An exception that leaves a loop's task ends the process, and here the run. */
  @Test
  void aLeaderThatMeetsItWhileItSendsHistoryMendsAndSendsTheRest() {
    world =
        new World(
            new Blueprint()
                .island(island("earth", List.of()))
                .island(island("mars", List.of("earth.")))
                .link("earth", "mars", Hours.ALWAYS, 640_000, 1000, Noise.NONE),
            1);
    Machine origin = world.site("earth").machines().getFirst();
    RottingDisk disk = new RottingDisk(origin.disk);
    origin.realFiles = disk.asDisk();
    world.start().run(10_000);
    // The second waits for the sender's next turn, which is outside any command.
    save(origin, "first");
    Rr second = save(origin, "second");

    disk.failNextScanOfHistory();
    world.run(30_000);
    assertThat(disk.hasFailed()).isTrue();
    Rr third = save(origin, "third");
    world.run(10_000);
    var replica = world.site("mars").machines().getFirst().gateway().fence().read();
    var zone = world.await(replica).zones().get(EARTH);
    assertThat(List.of(second, third)).allMatch(record -> zone.at(record.owner()).contains(record));
  }

  private Rr save(Machine node, String label) {
    Rr record = new Rr(Name.of(label + ".earth."), Type.A, 60, new byte[4]);
    var update = List.of(new Transaction(EARTH, List.of(), List.of(record)));
    assertThat(world.await(node.gateway().updater().apply(update)).count()).isOne();
    return record;
  }

  private static Blueprint.Island island(String name, List<String> replicated) {
    String text =
        "%s. 300 IN SOA ns.test. root.test. 1 60 60 60 60\n%1$s. 300 IN NS ns.test.\n"
            .formatted(name);
    var own = List.of(new OwnZone(ZoneFiles.parse(text, name), World.DAY));
    var patterns = replicated.stream().map(ZonePattern::of).toList();
    return new Blueprint.Island(name, 1, List.of(Name.of(name + ".")), own, patterns, true);
  }
}
