package interisland.simulation;

import static interisland.simulation.World.MINUTE;
import static interisland.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.health.Alarms.Alarm;
import interisland.cluster.state.Command;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.dtn.directory.DirectoryCommand;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.node.config.Scenario;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.node.gateway.Island;
import interisland.origin.suffixes.Resume;
import interisland.replication.feed.model.FeedCommand;
import interisland.ticket.Question;
import interisland.zone.file.ZoneFiles;
import interisland.zone.lookup.Answer.Status;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** Earth is restored, and only some of its neighbours know what it did after its backup. */
class WitnessesTest {
  private static final List<ZonePattern> MEDICAL = List.of(ZonePattern.of("medical.earth."));
  private static final List<ZonePattern> ALL = List.of(ZonePattern.of("*.earth."));
  private static final Resume NO_WAIT = new Resume(List.of(), List.of(), true);

  private final Blueprint blueprint = new Blueprint().seeded(false);
  private World world;
  private Path backup;
  private List<Agreement> agreements = List.of();

  @AfterEach
  void membersAgree() {
    world.run(5 * SECOND);
    agreements.forEach(Agreement::compareStores);
  }

  @ParameterizedTest
  @ValueSource(strings = {"subscriber", "later subscriber", "bystander"})
  void nothingLeavesBeforeTheNeighbourThatSawTheHideIsHeard(String luna) {
    start(luna.equals("subscriber") ? ALL : List.of(), "earth-luna", "earth-mars");
    if (luna.equals("later subscriber")) {
      order("luna", new FeedCommand.Subscribe(ALL));
    }
    without("mars", new FeedCommand.Hide(MEDICAL));
    restoreWithout("luna");

    without("luna", Resume.ALL);

    assertThat(isOffered("mars")).isFalse();
    assertThat(alarms()).anyMatch(it -> it.matches("awaits-neighbours \\[luna].*--no-wait.*"));
    assertThat(status("earth", "www.medical.earth.")).isEqualTo(Status.OK);
    without("");
    adopt("mars");
    assertThat(status("mars", "www.library.earth.")).isEqualTo(Status.OK);
    assertThat(island("mars").state().view().zones().get(Name.of("medical.earth."))).isNull();
    assertThat(alarms()).isEmpty();
  }

  @Test
  void anIslandThatIsNoAuthorityDeniesItsAbsentNamesMeanwhile() {
    start(ALL, "earth-luna", "earth-mars");
    Path own = backUp("luna");
    world.space.cutOff("luna", true);
    var _ = world.site("luna").restore(own, world.site("luna").machines(), 1000);
    world.run(SECOND);

    assertThat(island("luna").feeds().unheardWitnesses()).containsExactly("earth");
    assertThat(status("luna", "www.luna.")).isEqualTo(Status.OK);
    assertThat(status("luna", "typo.luna.")).isEqualTo(Status.NXDOMAIN);
  }

  @Test
  void anAuthorityDeniesNothingUntilEveryNeighbourIsHeard() {
    start(ALL, "earth-luna", "earth-mars");
    restoreWithout("luna");

    without("luna", Resume.ALL);

    assertThat(status("earth", "typo.earth.")).isEqualTo(Status.MISS);
    without("");
    assertThat(status("earth", "typo.earth.")).isEqualTo(Status.NXDOMAIN);
  }

  @Test
  void theOperatorsWordPublishesAllButWhatHasBeenHeardOf() {
    start(ALL, "earth-luna", "earth-mars", "earth-venus");
    without("mars", new FeedCommand.Hide(MEDICAL));
    restoreWithout("venus");
    without("venus", Resume.ALL);

    order("earth", NO_WAIT);

    assertThat(hidden()).isEqualTo(MEDICAL);
    without("venus");
    assertThat(isOffered("mars")).isTrue();
    assertThat(alarms()).noneMatch(it -> it.startsWith("awaits-neighbours"));
  }

  @Test
  void aWordForOneSuffixPublishesNoOther() {
    start(ALL, "earth-luna", "earth-mars");
    restoreWithout("luna");

    order("earth", new Resume(List.of(Name.of("earth.")), List.of(), false));
    without("luna", new Resume(List.of(Name.of("yard.")), List.of(), true));

    assertThat(island("earth").feeds().isClosed(Name.of("www.yard."))).isFalse();
    assertThat(island("earth").feeds().isClosed(Name.of("www.medical.earth."))).isTrue();
    without("");
    assertThat(island("earth").suffixes().isResumeDue()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"luna", "mars"})
  void aLaterPublishCountsWhoeverIsHeardFirst(String last) {
    start(ALL, "earth-luna", "earth-mars");
    without("", new FeedCommand.Hide(MEDICAL));
    without("luna", new FeedCommand.Publish(MEDICAL));

    restoreWithout(last);
    without(last, Resume.ALL);
    without("");

    assertThat(hidden()).isEmpty();
    assertThat(isOffered("mars")).isTrue();
    restoreWithout("");
    assertThat(hidden()).as("after a second restore").isEmpty();
  }

  @Test
  void aHideThatWasOnlyCollectedOutlastsASecondRestore() {
    List<ZonePattern> crew = List.of(ZonePattern.of("*.crew.earth."));
    start(ALL, "earth-luna", "earth-mars");
    without("mars", new FeedCommand.Hide(crew));
    restoreWithout("mars");
    without("mars", new FeedCommand.Hide(MEDICAL));

    restoreWithout("");

    assertThat(hidden()).containsAll(crew).containsAll(MEDICAL);
  }

  @Test
  void neitherADeadRelayNorAnIslandBehindAHubIsAwaited() {
    blueprint.relay("r1").relay("r2");
    start(ALL, "earth-r1", "earth-r2", "r1-luna", "r2-luna", "luna-mars");
    without("", new FeedCommand.Hide(MEDICAL));
    restoreWithout("mars r2");

    without("mars r2", Resume.ALL);

    assertThat(world.runUntil(() -> isOffered("luna"), 60 * MINUTE)).isTrue();
    assertThat(hidden()).isEqualTo(MEDICAL);
  }

  @Test
  void aWitnessThatIsRestoredMeanwhileIsAskedAgain() {
    start(List.of(), "earth-luna", "earth-mars");
    Path own = backUp("luna");
    restoreWithout("luna");
    order("earth", Resume.ALL);
    // Luna gets the question, but its answer is lost with its disk.
    world.space.cutOff("luna", false);
    world.space.direction("luna", "earth").down = true;
    world.run(5 * MINUTE);

    var _ = world.site("luna").restore(own, world.site("luna").machines(), 1000);
    world.space.direction("luna", "earth").down = false;
    without("");

    assertThat(isOffered("mars")).isTrue();
  }

  @Test
  void removingALostWitnessEndsTheWait() {
    start(ALL, "earth-luna", "earth-mars");
    restoreWithout("luna");
    without("luna", Resume.ALL);

    without("luna", new DirectoryCommand.Remove("luna", false));

    assertThat(isOffered("mars")).isTrue();
  }

  @Test
  void onlyASuffixWithNoZoneIsGivenOutMeanwhile() {
    start(ALL, "earth-luna", "earth-mars");
    restoreWithout("luna");
    without("luna", Resume.ALL);

    island("earth").feeds().giving().requireGivable(Name.of("shop.earth."));
    assertThatThrownBy(
            () -> island("earth").feeds().giving().requireGivable(Name.of("medical.earth.")))
        .hasMessageContaining("was restored");
    give("mars", "shop.earth.");
    without("luna");
    assertThat(island("mars").directory().federation().holder(Name.of("shop.earth.")))
        .isEqualTo("mars");
  }

  @Test
  void aSuffixThatComesMeanwhileNeedsNoSecondOrder() {
    start(ALL, "earth-luna", "earth-mars");
    restoreWithout("luna");
    without("luna", Resume.ALL);

    give("earth", "annex.");
    without("");

    assertThat(island("earth").suffixes().all()).contains(Name.of("annex."));
    assertThat(island("earth").suffixes().awaiting()).isEmpty();
  }

  /** Earth is the authority, and is backed up. All others but Luna subscribe to its zones. */
  private void start(List<ZonePattern> ofLuna, String... links) {
    var zones = Stream.of("earth.", "yard.", "medical.earth.", "library.earth.");
    blueprint.island(
        new Blueprint.Island(
            "earth",
            3,
            List.of(Name.of("earth."), Name.of("yard.")),
            zones.map(WitnessesTest::zone).toList(),
            List.of(),
            false));
    Stream.of(links)
        .flatMap(link -> Stream.of(link.split("-", -1)))
        .filter(name -> !name.equals("earth") && !blueprint.relays.contains(name))
        .distinct()
        .forEach(
            name ->
                blueprint.island(
                    new Blueprint.Island(
                        name,
                        1,
                        List.of(Name.of(name)),
                        List.of(zone(name + ".")),
                        name.equals("luna") ? ofLuna : ALL,
                        false)));
    for (String link : links) {
      String[] ends = link.split("-", -1);
      blueprint.link(
          ends[0], ends[1], Blueprint.Hours.ALWAYS, 64_000, Fleet.LIGHT_MS, Scenario.Noise.NONE);
    }
    world = new World(blueprint, 1).start();
    without("");
    backup = backUp("earth");
  }

  private static OwnZone zone(String apex) {
    String records = "@ SOA ns.test. root.test. 1 60 60 60 60\n@ NS ns.test.\nwww TXT x\n";
    return new OwnZone(
        ZoneFiles.parse("$ORIGIN " + apex + "\n$TTL 60\n" + records, "zone"), World.DAY);
  }

  private Path backUp(String island) {
    try (var pinned = world.await(machine(island).gateway().cluster().pinCheckpoint())) {
      return Operator.copy(pinned.folder());
    }
  }

  /** One of the restored gateways keeps reloading its state. */
  private void restoreWithout(String away) {
    cutOff(away);
    Site earth = world.site("earth");
    var _ = earth.restoreClosed(backup, earth.machines(), 1000, Map.of());
    if (agreements.isEmpty()) {
      Reloading.begin(earth);
    }
    agreements = List.of(new Agreement(earth, new Referee(world, _ -> {})));
    without(away);
  }

  /** Gives Earth some orders, and lets them spread, while these parties are out of reach. */
  private void without(String away, Command<?>... orders) {
    cutOff(away);
    Stream.of(orders).forEach(each -> order("earth", each));
    world.run(2 * MINUTE);
  }

  private void cutOff(String away) {
    List<String> names = List.of(away.split(" ", -1));
    Stream.concat(world.sites().stream().map(Site::name), blueprint.relays.stream())
        .forEach(name -> world.space.cutOff(name, false));
    names.stream().filter(name -> !name.isEmpty()).forEach(name -> world.space.cutOff(name, true));
  }

  private void give(String taker, String suffix) {
    Party old = island("earth").directory().federation().party(taker);
    var names = Stream.concat(old.suffixes().stream(), Stream.of(Name.of(suffix))).toList();
    var entry = new Party(taker, old.number(), old.kind(), names, old.keys(), old.authority());
    var file = new Federation(List.of(entry), List.of());
    order("earth", new DirectoryCommand.Introduce(file, false, false));
  }

  private void adopt(String island) {
    order(island, new FeedCommand.Adopt("earth", null));
    world.run(MINUTE);
  }

  private boolean isOffered(String island) {
    return island(island).feeds().awaitsAdoption("earth");
  }

  private List<ZonePattern> hidden() {
    return island("earth").feeds().status().hidden();
  }

  private List<String> alarms() {
    List<Alarm> active = island("earth").state().alarms().active();
    return active.stream()
        .map(alarm -> alarm.kind() + " " + alarm.cause())
        .filter(it -> it.startsWith("awaits"))
        .toList();
  }

  private Status status(String island, String name) {
    Question question = new Question(Name.of(name), Type.TXT, false);
    return Hosts.lookUp(machine(island), island(island).state().view().zones(), question).status();
  }

  private void order(String island, Command<?> command) {
    world.await(island(island).state().propose(command));
  }

  private Island island(String name) {
    return machine(name).gateway().island();
  }

  private Machine machine(String island) {
    Site site = world.site(island);
    world.runUntil(() -> site.leader().filter(Machine::serves).isPresent(), 30 * SECOND);
    return site.leader().orElseThrow();
  }
}
