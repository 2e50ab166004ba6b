package interisland.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.origin.update.Transaction;
import interisland.zone.file.ZoneFiles;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.xbill.DNS.Type;

/** A machine that was suspended, and replaced at its address, has too low a floor in the fence. */
class ResumedMachineTest {
  private static final Name EARTH = Name.of("earth.");

  @ParameterizedTest
  @CsvSource({"3, true", "3, false", "5, true", "5, false"})
  void itCountsInNoReadUntilItIsRefilled(int size, boolean greetingsArrive) {
    String text = "$ORIGIN earth.\n$TTL 60\n@ SOA ns root 1 60 60 60 60\n@ NS ns.test.\n";
    List<OwnZone> zones = List.of(new OwnZone(ZoneFiles.parse(text, "zone"), World.DAY));
    var earth = new Blueprint.Island("earth", size, List.of(EARTH), zones, List.of(), true);
    World world = new World(new Blueprint().island(earth), 1).start();
    Site site = world.site("earth");
    List<Machine> all = site.machines();
    world.run(3000);
    Machine suspended = all.getLast();
    List<Machine> holders = all.subList(0, size / 2);
    List<Machine> behind = all.subList(size / 2, size - 1);

    suspended.pause();
    behind.stream().skip(1).forEach(site::isolate); // Of five, one may miss the refill.
    Machine substitute = new Machine(site, size - 1);
    substitute.start();
    assertThat(world.runUntil(substitute::serves, 20_000)).isTrue();
    behind.forEach(site::isolate);
    world.run(3000);
    Rr record = new Rr(Name.of("saved.earth."), Type.A, 60, new byte[4]);
    var update = List.of(new Transaction(EARTH, List.of(), List.of(record)));
    assertThat(world.await(substitute.gateway().updater().apply(update)).count()).isEqualTo(1);
    substitute.kill();
    holders.forEach(Machine::kill);

    site.lan.heal();
    suspended.plugIn();
    suspended.resume();
    List<Machine> running = all.subList(size / 2, size);
    if (!greetingsArrive) {
      running.forEach(Machine::stallRaft);
    }
    List<Machine> answered = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      for (Machine machine : running) {
        var _ = machine.gateway().fence().read().thenRun(() -> answered.add(machine));
      }
      world.run(30);
    }
    assertThat(answered).isEmpty();

    running.forEach(Machine::resume);
    holders.forEach(Machine::start);
    assertThat(world.runUntil(() -> all.stream().allMatch(Machine::serves), 20_000)).isTrue();
    world.run(2000);
    holders.forEach(Machine::kill);
    for (Machine machine : running) {
      assertThat(world.await(machine.gateway().fence().read()).zones().get(EARTH).size())
          .isEqualTo(2);
    }
  }
}
