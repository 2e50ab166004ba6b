package interisland.simulation;

import static interisland.simulation.WorldTest.first;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownLimit;
import interisland.base.health.Alarms;
import interisland.base.store.MemoryDisk;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.dtn.stream.TransportStatus;
import interisland.node.config.Scenario.Noise;
import interisland.node.gateway.Gateway;
import interisland.node.gateway.Genesis;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.replication.feed.model.FeedCommand;
import interisland.simulation.Blueprint.Hours;
import interisland.zone.file.ZoneFiles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All that Mars has sent since it was founded reaches a later life of Earth once more. */
class ReplayTest {
  private static final Name MEDICAL = Name.of("medical.earth.");
  private static final List<ZonePattern> ALL =
      List.of(ZonePattern.of("earth."), ZonePattern.of("*.earth."));

  private final List<byte[]> recorded = new ArrayList<>();
  private final World world =
      new World(
          new Blueprint()
              .speed(60)
              .seeded(false)
              .island(island("earth", List.of(), "earth.", "medical.earth."))
              .island(island("mars", ALL, "mars."))
              .island(island("luna", List.of(), "luna."))
              .link("earth", "mars", Hours.ALWAYS, 64_000, 240_000, Noise.NONE)
              .link("earth", "luna", Hours.ALWAYS, 64_000, 1000, Noise.NONE),
          1);

  @BeforeEach
  void recordMars() {
    world.space.tap =
        (from, datagram) -> {
          if (from.equals("mars")) {
            recorded.add(datagram);
          }
        };
    world.start().run(40_000);
  }

  @Test
  void aRestoredOriginStillWaitsForResume() {
    Path backup = backUp();
    var hide = new FeedCommand.Hide(List.of(new ZonePattern(MEDICAL)));
    world.await(gateway("earth").island().state().propose(hide));
    world.run(20_000);
    cutOffMars();
    world.site("earth").restoreClosed(backup, world.site("earth").machines(), 1000, Map.of());
    replay();

    world.await(gateway("luna").island().state().propose(new FeedCommand.Subscribe(ALL)));
    world.run(60_000);
    assertThat(gateway("luna").fence().latest().zones().get(MEDICAL)).isNull();
    assertThat(first(world, "earth").alarms().active())
        .extracting(Alarms.Alarm::kind)
        .contains("awaits-resume");

    world.await(gateway("earth").island().state().propose(hide));
    world.site("earth").resume();
    world.space.cutOff("mars", false);
    world.run(120_000);
    assertThat(gateway("luna").fence().latest().zones().get(Name.of("earth."))).isNotNull();
    assertThat(gateway("luna").fence().latest().zones().get(MEDICAL)).isNull();
  }

  @Test
  void aRebuiltIslandReadsNoneOfIt() {
    formAgain(1000);
    replay();
    assertThat(fragmentsRead()).isZero();

    world.space.cutOff("mars", false);
    world.run(120_000);
    assertThat(fragmentsRead()).isPositive();
  }

  @Test
  void norDoesOneThatIsFormedAgainAsIfItWereNew() {
    formAgain(0);
    replay();
    assertThat(fragmentsRead()).isZero();

    world.space.cutOff("mars", false);
    world.run(120_000);
    assertThat(fragmentsRead()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void norDoesItIfItsClockWasSetBackPastItsFirstLife(int earlierMs) {
    formAgain(0, Genesis.epochAt(gateway("earth").island().state().epoch() - earlierMs, true));
    replay();
    assertThat(fragmentsRead()).isZero();
  }

  @Test
  @KnownLimit("replay-after-plain-form-in-the-past")
  void norDoesItAfterAPlainFormUnderSuchAClock() {
    formAgain(0, Genesis.epochAt(gateway("earth").island().state().epoch() - 1, false));
    replay();
    assertThat(fragmentsRead()).as("replay-after-plain-form-in-the-past").isZero();
  }

  @Test
  void twoIslandsThatAreSaidToBeNewHearEachOther() {
    world.space.cutOff("luna", true);
    cutOffMars();
    formAgain("mars", 0, Genesis.epochAt(world.now(), true));
    formAgain("earth", 0, Genesis.epochAt(world.now(), true));
    world.space.cutOff("mars", false);
    world.run(120_000);

    assertThat(gateway("mars").fence().latest().zones().get(MEDICAL)).isNotNull();
  }

  @Test
  void aRestoredIslandReadsNoneOfIt() {
    assertThat(fragmentsReadAgainAfterRestoring(backUp())).isZero();
  }

  private long fragmentsReadAgainAfterRestoring(Path backup) {
    cutOffMars();
    world.site("earth").restore(backup, world.site("earth").machines(), 1000);
    replay();
    return fragmentsRead();
  }

  private Path backUp() {
    try (var pinned = world.await(gateway("earth").cluster().pinCheckpoint())) {
      return Operator.copy(pinned.folder());
    }
  }

  /** What is still on its way would tell the next life which datagrams are old. */
  private void cutOffMars() {
    world.space.cutOff("mars", true);
    world.run(10_000);
  }

  private void replay() {
    world.run(10_000);
    for (byte[] datagram : List.copyOf(recorded)) {
      first(world, "earth").hearLink(datagram);
      world.run(10);
    }
    world.run(20_000);
  }

  private long fragmentsRead() {
    return world.await(gateway("earth").island().transport().status()).destinations().stream()
        .filter(each -> each.island().equals("mars"))
        .mapToLong(TransportStatus.Destination::receivedFragments)
        .sum();
  }

  private void formAgain(int leap) {
    formAgain(leap, Genesis.epochAt(world.now(), false));
  }

  private void formAgain(int leap, long epoch) {
    cutOffMars();
    formAgain("earth", leap, epoch);
  }

  private void formAgain(String island, int leap, long epoch) {
    Site site = world.site(island);
    Machine machine = first(world, island);
    machine.kill();
    machine.disk = new MemoryDisk();
    Genesis old = site.genesis(world.federation());
    site.found(
        new Genesis(
            island,
            epoch,
            old.voters(),
            old.federation(),
            old.keys(),
            old.zones(),
            old.replicate(),
            old.secret(),
            old.ticketsPerAddress(),
            List.of(),
            leap),
        List.of());
    machine.start();
  }

  private Gateway gateway(String island) {
    return first(world, island).gateway();
  }

  private static Blueprint.Island island(
      String name, List<ZonePattern> replicate, String... apexes) {
    List<OwnZone> zones = new ArrayList<>();
    for (String apex : apexes) {
      String text = "$ORIGIN " + apex + "\n$TTL 60\n@ SOA ns root 1 60 60 60 60\n@ NS ns.test.\n";
      zones.add(new OwnZone(ZoneFiles.parse(text, "zone"), World.DAY));
    }
    return new Blueprint.Island(name, 1, List.of(Name.of(name + ".")), zones, replicate, true);
  }
}
