package interisland.simulation;

import static interisland.simulation.WorldTest.first;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.base.health.Alarms;
import interisland.base.store.MemoryDisk;
import interisland.dns.Name;
import interisland.dtn.directory.DirectoryCommand;
import interisland.federation.plan.Contact;
import interisland.node.config.Scenario.Noise;
import interisland.node.config.Scenario.NoisyContact;
import interisland.node.gateway.Gateway;
import interisland.origin.update.Transaction;
import interisland.simulation.Blueprint.Hours;
import interisland.zone.file.RecordText;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Open bugs between an island that is restored and its neighbour. Each asserts what is right. */
class KnownLinkBugsTest {
  private World world;

  @Test
  @KnownBug("ended-plan-and-no-traffic")
  void anIslandThatFallsBackToAnEndedPlanLearnsTheNextThoughNothingIsSentToIt() {
    world = link(false, new Hours(0, World.HOUR, 0, Contact.FOR_EVER)).start();
    List<Contact> plan = restoreTharsisToAnEndedPlan();
    world.run(120_000);

    assertThat(planAtTharsis())
        .as("ended-plan-and-no-traffic")
        .containsExactlyInAnyOrderElementsOf(plan);
  }

  @Test
  @KnownBug("ended-plan-over-one-way-links")
  void soDoesOneThatIsSentUpdatesOverAOneWayLink() {
    var firstHour = new Hours(0, World.HOUR, 0, Contact.FOR_EVER);
    world =
        new World(
                WorldTest.islands(1, true)
                    .relay("orbiter")
                    .oneWay("earth", "tharsis", firstHour, 64_000, 50, Noise.NONE)
                    .oneWay("tharsis", "orbiter", firstHour, 64_000, 50, Noise.NONE)
                    .oneWay("orbiter", "earth", firstHour, 64_000, 50, Noise.NONE),
                1)
            .start();
    List<Contact> plan = restoreTharsisToAnEndedPlan();

    var added = List.of(RecordText.parse("www.earth. 300 IN A 10.0.0.1"));
    var update = new Transaction(Name.of("earth."), List.of(), added);
    world.await(gateway("earth").updater().apply(List.of(update)));
    long before = world.space.direction("earth", "tharsis").bytes();
    world.run(600_000);

    assertThat(world.space.direction("earth", "tharsis").bytes()).isGreaterThan(before);
    assertThat(planAtTharsis())
        .as("ended-plan-over-one-way-links")
        .containsExactlyInAnyOrderElementsOf(plan);
  }

  @Test
  @KnownBug("trial-restore-met-first")
  void aTrialRestoreThatANeighbourMeetsFirstLeavesTheRealIslandServing() {
    world = link(true, Hours.ALWAYS);
    world.space.cutOff("tharsis", true);
    world.start().run(5000);
    Path backup = backUp("earth");
    Machine earth = first(world, "earth");
    earth.kill();
    MemoryDisk real = earth.disk;
    world.space.cutOff("tharsis", false);
    restore("earth", backup);

    earth.kill();
    earth.disk = real;
    world.start().run(60_000);

    assertThat(earth.alarms().active())
        .extracting(Alarms.Alarm::kind)
        .contains("old-epoch")
        .as("trial-restore-met-first")
        .doesNotContain("formed-again");
  }

  /** Returns the next plan, which keeps every link open for a day. */
  private List<Contact> restoreTharsisToAnEndedPlan() {
    world.run(5000);
    Path backup = backUp("tharsis");
    List<Contact> plan =
        world.federation().contacts().stream()
            .map(
                each ->
                    new Contact(
                        each.from(),
                        each.to(),
                        World.START,
                        World.START + World.DAY,
                        0,
                        64_000,
                        50,
                        50))
            .toList();
    world.space.open(plan.stream().map(each -> new NoisyContact(each, Noise.NONE)).toList());
    world.await(
        gateway("earth").island().state().propose(new DirectoryCommand.SetPlan(plan, false)));
    world.run(10_000);
    assertThat(planAtTharsis()).containsExactlyInAnyOrderElementsOf(plan);
    world.skip(2 * World.HOUR);

    restore("tharsis", backup);
    return plan;
  }

  private static World link(boolean whole, Hours hours) {
    return new World(
        WorldTest.islands(1, whole).link("earth", "tharsis", hours, 64_000, 50, Noise.NONE), 1);
  }

  private Path backUp(String island) {
    try (var pinned = world.await(gateway(island).cluster().pinCheckpoint())) {
      return Operator.copy(pinned.folder());
    }
  }

  private void restore(String island, Path backup) {
    world.site(island).restore(backup, world.site(island).machines(), 1000);
    world.run(40_000);
    assertThat(first(world, island).serves()).isTrue();
  }

  private List<Contact> planAtTharsis() {
    return gateway("tharsis").island().directory().federation().contacts();
  }

  private Gateway gateway(String island) {
    return first(world, island).gateway();
  }
}
