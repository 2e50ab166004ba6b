package interisland.simulation;

import static interisland.simulation.WorldTest.first;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Alarms;
import interisland.base.store.MemoryDisk;
import interisland.dns.Name;
import interisland.dtn.directory.Directory;
import interisland.dtn.directory.DirectoryCommand;
import interisland.dtn.link.NeighbourStatus;
import interisland.federation.plan.Contact;
import interisland.federation.trust.CheapCurves;
import interisland.node.config.Scenario.Modem;
import interisland.node.config.Scenario.Noise;
import interisland.node.config.Scenario.NoisyContact;
import interisland.origin.update.Transaction;
import interisland.simulation.Blueprint.Hours;
import interisland.zone.Zone;
import interisland.zone.file.RecordText;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A party that has lost its state, or gone back, learns the plan and the keys from neighbours. */
class LostStateTest {
  private static final Name EARTH = Name.of("earth.");

  private World world = found(60);
  private int updates;

  @Test
  void aRelayThatRestartsBetweenTwoPlansLearnsTheSecondAtOnce() {
    planUntil(2 * World.HOUR);
    world.skip(3 * World.HOUR);
    relay().kill();
    relay().start();

    planUntil(World.DAY);

    assertThat(directory("tharsis").federation()).isEqualTo(directory("earth").federation());
    assertUpdateArrives();
  }

  @Test
  void anIslandWithALocalOrderLearnsTheNextPlan() {
    planUntil(2 * World.HOUR);
    world.skip(3 * World.HOUR);
    order("tharsis", new DirectoryCommand.SetPlan(List.of(), true));

    planUntil(World.DAY);

    assertUpdateArrives();
  }

  @Test
  void aWipedRelayWhosePlanHasRunOutLearnsTheNext() {
    planUntil(World.DAY);
    world.skip(2 * World.HOUR);

    wipeRelay();

    assertUpdateArrives();
  }

  /** It is too far away to be invited, so it answers nothing until it has the plan. */
  @ParameterizedTest
  @ValueSource(ints = {1280, 576, 296})
  void soDoesAFarOneOnAPathThatDropsLargeDatagrams(int mtu) {
    Noise narrow = Noise.NONE.through(new Modem(64_000, mtu));
    Blueprint blueprint =
        WorldTest.islands(1, true)
            .relay("orbiter")
            .link("earth", "orbiter", firstHour(), 64_000, 4000, narrow)
            .link("orbiter", "tharsis", firstHour(), 64_000, 4000, narrow);
    world = new World(blueprint, 1).start();
    world.run(5000);
    world.skip(2 * World.HOUR);
    Blueprint next =
        new Blueprint()
            .link("earth", "orbiter", Hours.ALWAYS, 64_000, 4000, narrow)
            .link("orbiter", "tharsis", Hours.ALWAYS, 64_000, 4000, narrow);
    var random = new SplittableRandom(1);
    for (long at = World.DAY; at < 200 * World.DAY; at += World.DAY) {
      Hours later = new Hours(at, at + random.nextLong(World.HOUR), 0, Contact.FOR_EVER);
      next.oneWay("earth", "tharsis", later, random.nextInt(8000, 900_000), 50, narrow);
    }
    world.space.open(next.contacts);

    order(
        "earth",
        new DirectoryCommand.SetPlan(
            next.contacts.stream().map(NoisyContact::contact).toList(), false));

    assertUpdateArrives();
  }

  @Test
  void aRestoredIslandWhosePlanHasRunOutLearnsTheNext() {
    Runnable restore = backUp("tharsis");
    planUntil(World.DAY);
    world.skip(2 * World.HOUR);

    restore.run();

    assertUpdateArrives();
  }

  @Test
  void aWipedRelayLearnsTheKeysThatItsNeighboursHaveSwitchedTo() {
    rotate("earth");
    rotate("tharsis");

    wipeRelay();

    assertUpdateArrives();
  }

  @Test
  void aWipedRelayLearnsAPlanAndKeysTogether() {
    rotate("earth");
    rotate("tharsis");
    planUntil(World.DAY);
    world.skip(2 * World.HOUR);

    wipeRelay();

    assertUpdateArrives();
  }

  @Test
  void aRestoredIslandLearnsTheKeyThatItsNeighbourHasSwitchedTo() {
    plan(
        List.of(
            contact("earth", "tharsis", World.DAY),
            contact("tharsis", "earth", World.DAY),
            contact("earth", "orbiter", World.DAY),
            contact("orbiter", "earth", World.DAY)));
    Runnable restore = backUp("tharsis");
    rotate("earth");

    restore.run();

    assertUpdateArrives();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneWhoseDiskHasGoneBackAndItIsTold(boolean byRelay) {
    if (byRelay) {
      planUntil(World.DAY);
    } else {
      Blueprint direct =
          WorldTest.islands(1, true)
              .speed(60)
              .link("earth", "tharsis", Hours.ALWAYS, 64_000, 50, Noise.NONE);
      world = new World(direct, 1).start();
    }
    assertUpdateArrives();
    Machine tharsis = first(world, "tharsis");
    MemoryDisk copy = tharsis.disk.snapshot();
    rotate("earth");
    assertUpdateArrives();
    world.run(10_000);

    tharsis.kill();
    tharsis.disk = copy;
    tharsis.start();

    assertUpdateArrives();
    assertThat(tharsis.alarms().active())
        .extracting(Alarms.Alarm::kind)
        .contains("rolled-back")
        .doesNotContain("unknown-key");
  }

  @ParameterizedTest
  @ValueSource(strings = {"tharsis", "earth"})
  void anIslandRestoredFromEarlyInItsRotationIsHeardByItsNewKey(String island) {
    planUntil(World.DAY);
    world.space.cutOff(island, true);
    order(island, new DirectoryCommand.Rotate(CheapCurves.key("new").privateText()));
    Runnable restore = backUp(island);
    world.space.cutOff(island, false);
    awaitSwitch(island);
    order(island, new DirectoryCommand.Retire(false));
    world.run(10_000);

    restore.run();

    assertThat(world.runUntil(() -> directory(island).status().rotation().equals("none"), 20_000))
        .as("it has heard of the retirement")
        .isTrue();
  }

  @Test
  void aRetiredKeyIsNotUsedForARelayThatKnowsNoOther() {
    planUntil(World.DAY);
    rotate("earth");
    order("earth", new DirectoryCommand.Retire(false));
    world.run(10_000);

    world.space.cutOff("tharsis", true); // it would pass the new key on
    wipeRelay();
    update();
    world.run(120_000);

    assertThat(relay().relay().link().status())
        .noneMatch(each -> each.neighbour().equals("earth") && each.receivedBytes() > 0);
    assertThat(relay().alarms().active()).extracting(Alarms.Alarm::kind).contains("bad-bundles");
  }

  /** In real time the limit is a tenth of the link. In a fast lab it is a packet a real second. */
  @ParameterizedTest
  @CsvSource({"1, 48000", "60, 100000"})
  void aDeadNeighbourIsNotSentALargePlanOverAndOver(int speed, int limit) {
    world = found(speed);
    silenceRelayAfterLargePlan();
    world.run(60_000);
    long before = sentToRelay();

    world.run(60_000);

    assertThat(sentToRelay() - before).isLessThan(limit);
  }

  /** In a fast lab, much of the reminder would follow the update while Tharsis applies it. */
  @Test
  void aNeighbourThatHasLostNothingGetsUpdatesAheadOfTheReminder() {
    world = found(1);
    silenceRelayAfterLargePlan();
    world.run(2000);
    long before = sentToRelay();

    world.space.cutOff("orbiter", false);

    assertThat(world.runUntil(this::hasArrived, 120_000)).isTrue();
    assertThat(sentToRelay() - before).isLessThan(30_000);
  }

  /** At a packet a second, the plan would take over a minute. */
  @ParameterizedTest
  @ValueSource(ints = {0, 137, 274, 411})
  void aWipedRelayWhosePlanHasRunOutGetsALargeOneAtTheLinksRate(int phaseMs) {
    world = found(1);
    world.run(phaseMs);

    wipeRelayAfterLargePlan();

    assertThat(world.runUntil(this::hasArrived, 40_000)).isTrue();
  }

  @Test
  void soDoesOneThatAllReachThroughAgents() {
    world =
        new World(
                WorldTest.islands(1, true)
                    .speed(1)
                    .relay("orbiter")
                    .agent("ion")
                    .agent("hdtn")
                    .link("earth", "ion", firstHour(), 64_000, 50, Noise.NONE)
                    .link("ion", "orbiter", firstHour(), 64_000, 50, Noise.NONE)
                    .link("orbiter", "hdtn", firstHour(), 64_000, 50, Noise.NONE)
                    .link("hdtn", "tharsis", firstHour(), 64_000, 50, Noise.NONE),
                1)
            .start();
    wipeRelayAfterLargePlan();

    assertArrivesAtTheLinksRate();
  }

  @Test
  void aRelayThatIsWipedAgainBeforeItHasReportedGetsThePlanAtTheLinksRate() {
    world = found(1);
    wipeRelayAfterLargePlan();
    assertThat(world.runUntil(() -> !hopToRelay().silent(), 40_000)).isTrue();
    relay().kill();
    assertThat(world.runUntil(() -> hopToRelay().silent(), 120_000)).isTrue();
    world.run(60_000);

    wipeRelay();

    assertArrivesAtTheLinksRate();
  }

  /** It answers an invitation, but its own order leaves it no contact in which to report. */
  @Test
  void aNeighbourThatWillNotTakeThePlanIsNotSentItOverAndOver() {
    world = found(1);
    silenceRelayAfterLargePlan();
    order("tharsis", new DirectoryCommand.SetPlan(List.of(), true));
    world.space.cutOff("orbiter", false);
    world.run(120_000);
    long before = world.space.direction("orbiter", "tharsis").bytes();

    world.run(60_000);

    assertThat(world.space.direction("orbiter", "tharsis").bytes() - before).isLessThan(48_000);
  }

  /** The founding plan ends after an hour. */
  private static World found(int speed) {
    return new World(
            WorldTest.islands(1, true)
                .speed(speed)
                .relay("orbiter")
                .link("earth", "orbiter", firstHour(), 64_000, 50, Noise.NONE)
                .link("orbiter", "tharsis", firstHour(), 64_000, 50, Noise.NONE),
            1)
        .start();
  }

  private Orbiter relay() {
    return world.relays().getFirst();
  }

  private void silenceRelayAfterLargePlan() {
    planUntil(World.DAY);
    var random = new SplittableRandom(1);
    var plan = new ArrayList<>(directory("earth").federation().contacts());
    long at = World.START + 2 * World.DAY;
    for (int i = 0; i < 8000; i++) {
      long start = at + random.nextInt(600_000, 7_200_000);
      at = start + random.nextInt(300_000, 900_000);
      plan.add(
          new Contact("earth", "orbiter", start, at, 0, random.nextInt(8000, 900_000), 50, 50));
    }
    order("earth", new DirectoryCommand.SetPlan(plan, false));
    world.run(60_000);
    world.space.cutOff("orbiter", true);
    update();
    assertThat(world.runUntil(() -> hopToRelay().silent(), 120_000)).isTrue();
  }

  private void wipeRelayAfterLargePlan() {
    silenceRelayAfterLargePlan();
    world.skip(2 * World.HOUR);
    world.run(60_000);
    world.space.cutOff("orbiter", false);
    wipeRelay();
  }

  private void assertArrivesAtTheLinksRate() {
    long began = world.now();
    assertThat(world.runUntil(this::hasArrived, 640_000)).isTrue();
    assertThat(world.now() - began).isLessThanOrEqualTo(40_000);
  }

  private long sentToRelay() {
    return hopToRelay().sentBytes();
  }

  private NeighbourStatus hopToRelay() {
    return world
        .await(first(world, "earth").gateway().island().transport().status())
        .neighbours()
        .stream()
        .filter(each -> each.neighbour().equals("orbiter"))
        .findFirst()
        .orElseThrow();
  }

  private static Hours firstHour() {
    return new Hours(0, World.HOUR, 0, Contact.FOR_EVER);
  }

  private void planUntil(long ms) {
    plan(world.federation().contacts().stream().map(c -> contact(c.from(), c.to(), ms)).toList());
  }

  private static Contact contact(String from, String to, long untilMs) {
    return new Contact(from, to, World.START, World.START + untilMs, 0, 64_000, 50, 50);
  }

  private void plan(List<Contact> plan) {
    world.space.open(plan.stream().map(c -> new NoisyContact(c, Noise.NONE)).toList());
    order("earth", new DirectoryCommand.SetPlan(plan, false));
    world.run(3000);
  }

  private void rotate(String island) {
    order(island, new DirectoryCommand.Rotate(CheapCurves.key("new " + island).privateText()));
    awaitSwitch(island);
  }

  private void awaitSwitch(String island) {
    assertThat(
            world.runUntil(() -> directory(island).status().rotation().equals("switched"), 120_000))
        .isTrue();
    world.run(10_000);
  }

  private void wipeRelay() {
    relay().wipe(world.federation());
    relay().start();
  }

  /** Returns what restores the backup. */
  private Runnable backUp(String island) {
    Site site = world.site(island);
    try (var pinned = world.await(first(world, island).gateway().cluster().pinCheckpoint())) {
      var backup = Operator.copy(pinned.folder());
      return () -> {
        site.restore(backup, site.machines(), 1000);
        assertThat(world.runUntil(first(world, island)::serves, 10_000)).isTrue();
      };
    }
  }

  private void order(String island, DirectoryCommand command) {
    world.await(first(world, island).gateway().island().state().propose(command));
  }

  private Directory directory(String island) {
    return first(world, island).gateway().island().directory();
  }

  private void update() {
    var added = RecordText.parse("www.earth. 300 IN A 10.0.0." + ++updates);
    world.await(
        first(world, "earth")
            .gateway()
            .updater()
            .apply(List.of(new Transaction(EARTH, List.of(), List.of(added)))));
  }

  private void assertUpdateArrives() {
    update();
    assertThat(world.runUntil(this::hasArrived, 120_000)).as("Tharsis has the update").isTrue();
  }

  private boolean hasArrived() {
    Zone zone = first(world, "tharsis").gateway().fence().latest().zones().get(EARTH);
    return zone != null && zone.at(Name.of("www.earth.")).size() == updates;
  }
}
