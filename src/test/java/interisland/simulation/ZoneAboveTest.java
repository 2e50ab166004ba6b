package interisland.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.cluster.state.Command;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.ZonePattern;
import interisland.node.config.Scenario.Noise;
import interisland.node.gateway.Gateway;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.origin.update.Transaction;
import interisland.origin.zones.OwnZoneCommand;
import interisland.replication.feed.model.FeedCommand;
import interisland.simulation.Blueprint.Hours;
import interisland.zone.file.RecordText;
import interisland.zone.file.ZoneFiles;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Answer.Status;
import interisland.zone.lookup.Lookup;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** Answers that belong to Earth's zone, though there is or was a zone or a suffix below it. */
class ZoneAboveTest {
  private static final Name EARTH = Name.of("earth.");
  private static final Name CHILD = Name.of("child.earth.");
  private static final Name WWW = Name.of("www.child.earth.");
  private static final Rr ADDRESS = RecordText.parse(WWW + " 60 IN A 10.0.0.1");
  private static final Rr DS = RecordText.parse(CHILD + " 60 IN DS 1 13 2 " + "ab".repeat(32));
  private static final String CUT = "child NS ns.test.\n" + DS + "\n";

  private World world;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aChildsIslandAsksTheParentsForItsDsSet(boolean childHasItsZone) {
    start(
        island("earth", List.of(EARTH), List.of(zone(EARTH, CUT))),
        island("mars", List.of(CHILD), childHasItsZone ? List.of(zone(CHILD, "")) : List.of()));
    assertThat(lookUp("mars", CHILD, Type.DS).status()).isEqualTo(Status.MISS);
    assertThat(fetch("mars", CHILD, Type.DS).records()).containsExactly(DS);
  }

  @Test
  void theChildAnswersOnceItIsKnownThatThereIsNoParent() {
    start(
        island("earth", List.of(EARTH), List.of()),
        island("mars", List.of(CHILD), List.of(zone(CHILD, ""))));
    assertThat(fetch("mars", CHILD, Type.DS).status()).isEqualTo(Status.NODATA);
  }

  @Test
  void aParentsIslandHasTheDsSetThoughItKnowsNothingOfTheChilds() {
    start(
        island("earth", List.of(EARTH), List.of(zone(EARTH, CUT))),
        island("mars", List.of(CHILD), List.of(zone(CHILD, ""))));
    assertThat(lookUp("earth", CHILD, Type.A).status()).isEqualTo(Status.MISS);
    assertThat(lookUp("earth", CHILD, Type.DS).records()).containsExactly(DS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"earth.", "mars."})
  void anIslandsSecondSuffixDoesNotHideItsZoneAbove(String heldWholeAtMars) {
    start(
        island("earth", List.of(EARTH, CHILD), List.of(zone(EARTH, ""), zone(CHILD, ""))),
        island("mars", List.of(Name.of("mars.")), List.of(), heldWholeAtMars));
    update(List.of(ADDRESS));
    order("earth", new OwnZoneCommand.Remove(CHILD));
    world.run(20_000);
    assertThat(lookUp("earth", WWW, Type.A).records()).containsExactly(ADDRESS);
    assertThat(fetch("mars", WWW, Type.A).records()).containsExactly(ADDRESS);
  }

  @Test
  void theNamesOfAMergedZoneAreNotDeniedDuringAnAdoption() {
    start(
        island("earth", List.of(EARTH), List.of(zone(EARTH, ""), zone(CHILD, ADDRESS + "\n"))),
        island("mars", List.of(Name.of("mars.")), List.of(), "earth.", "*.earth."));
    world.space.cutOff("mars", true);
    update(List.of(ADDRESS));
    update(
        IntStream.range(0, 5000)
            .mapToObj(i -> new Rr(Name.of("bulk" + i + ".earth."), Type.A, 60, new byte[4]))
            .toList());
    order("earth", new OwnZoneCommand.Remove(CHILD));
    Path backup;
    try (var pinned = world.await(gateway("earth").cluster().pinCheckpoint())) {
      backup = Operator.copy(pinned.folder());
    }
    world.site("earth").restore(backup, world.site("earth").machines(), 1000);
    world.run(40_000);
    world.space.cutOff("mars", false);
    world.run(40_000);
    assertThat(lookUp("mars", WWW, Type.A).status()).isEqualTo(Status.OK);

    order("mars", new FeedCommand.Adopt("earth"));
    boolean denied =
        world.scheduler.runUntil(
            () -> lookUp("mars", WWW, Type.A).status() == Status.NXDOMAIN, 60_000);
    world.run(60_000);
    assertThat(lookUp("mars", WWW, Type.A).zones().getFirst().zone().apex()).isEqualTo(EARTH);
    assertThat(lookUp("mars", WWW, Type.A).records()).containsExactly(ADDRESS);
    assertThat(denied).isFalse();
  }

  @Test
  void aSuffixStillBarsTheRootZone() {
    start(
        island("earth", List.of(Name.ROOT, EARTH), List.of(zone(Name.ROOT, ""), zone(CHILD, ""))),
        island("mars", List.of(Name.of("mars.")), List.of()));
    assertThat(lookUp("earth", EARTH, Type.A).status()).isEqualTo(Status.REFUSED);
  }

  @Test
  void aSuffixDoesNotHideTheNamesThatARootZoneHas() {
    startWithMergedRoot(".", "*.earth.");
    for (String island : List.of("earth", "mars")) {
      assertThat(lookUp(island, WWW, Type.A).records()).containsExactly(ADDRESS);
      assertThat(lookUp(island, WWW, Type.MX).status()).isEqualTo(Status.NODATA);
      assertThat(List.of(EARTH, CHILD, Name.of("absent.earth.")))
          .allMatch(name -> lookUp(island, name, Type.A).status() == Status.REFUSED);
    }
  }

  @Test
  void aMergedNameComesAndGoesWithItsUpdateAndIsNeverDenied() {
    startWithMergedRoot();
    update(new Transaction(Name.ROOT, List.of(ADDRESS), List.of()));
    assertThat(List.of(EARTH, WWW))
        .allMatch(name -> lookUp("earth", name, Type.A).status() == Status.REFUSED);
    update(new Transaction(Name.ROOT, List.of(), List.of(ADDRESS)));
    assertThat(lookUp("earth", WWW, Type.A).records()).containsExactly(ADDRESS);
  }

  @Test
  void aRootZoneDoesNotAnswerUnderAnotherIslandsSuffix() {
    start(
        island("earth", List.of(Name.ROOT), List.of(zone(Name.ROOT, ADDRESS + "\n"))),
        island("mars", List.of(EARTH), List.of(), "."));
    assertThat(lookUp("mars", WWW, Type.A).status()).isEqualTo(Status.REFUSED);
  }

  @Test
  void aSuffixDoesNotHideThemAtAnIslandThatFetchesTheRootZonesNames() {
    startWithMergedRoot();
    var _ = fetch("mars", Name.of("absent."), Type.A);
    assertThat(lookUp("mars", WWW, Type.A).status()).isEqualTo(Status.MISS);
    assertThat(fetch("mars", WWW, Type.A).records()).containsExactly(ADDRESS);
    assertThat(lookUp("mars", WWW, Type.MX).status()).isEqualTo(Status.NODATA);
  }

  @Test
  void thatIslandRefusesWhatTheRootZoneLacksOrHasOnlyByAWildcard() {
    startWithMergedRoot();
    update(
        new Transaction(
            Name.ROOT, List.of(), List.of(RecordText.parse("*.earth. 60 IN A 10.0.0.9"))));
    for (Name name : List.of(EARTH, CHILD, Name.of("absent." + CHILD), Name.of("any.earth."))) {
      assertThat(fetch("mars", name, Type.A).status()).as("%s", name).isEqualTo(Status.REFUSED);
    }
    assertThat(gateway("mars").island().tickets().open()).isZero();
  }

  @Test
  void itFollowsAMergedNameAsItComesAndGoes() {
    startWithMergedRoot();
    assertThat(fetch("mars", WWW, Type.A).records()).containsExactly(ADDRESS);
    update(new Transaction(Name.ROOT, List.of(ADDRESS), List.of()));
    world.run(130_000);
    assertThat(lookUp("mars", WWW, Type.A).status()).isEqualTo(Status.REFUSED);
    assertThat(fetch("mars", Name.of("new.earth."), Type.A).status()).isEqualTo(Status.REFUSED);
    update(new Transaction(Name.ROOT, List.of(), List.of(ADDRESS)));
    world.run(130_000);
    assertThat(fetch("mars", WWW, Type.A).records()).containsExactly(ADDRESS);
  }

  private void startWithMergedRoot(String... wholeAtMars) {
    start(
        island("earth", List.of(Name.ROOT, EARTH), List.of(zone(Name.ROOT, ADDRESS + "\n"))),
        island("mars", List.of(Name.of("mars.")), List.of(), wholeAtMars));
  }

  @Test
  void aSuffixIsNotDeniedAtAnIslandThatFetchesTheRootZonesNames() {
    start(
        island("earth", List.of(Name.ROOT, EARTH), List.of(zone(Name.ROOT, ""), zone(CHILD, ""))),
        island("mars", List.of(Name.of("mars.")), List.of()));
    var _ = fetch("mars", Name.of("absent."), Type.A);
    world.await(
        gateway("mars").desk().issue(TicketHolders.REQUESTERS.getFirst(), EARTH, Type.A, false));
    world.run(20_000);
    assertThat(lookUp("mars", EARTH, Type.A).status()).isIn(Status.REFUSED, Status.MISS);
  }

  private void start(Blueprint.Island earth, Blueprint.Island mars) {
    Blueprint blueprint =
        new Blueprint()
            .speed(60)
            .island(earth)
            .island(mars)
            .link("earth", "mars", Hours.ALWAYS, 64_000, 1000, Noise.NONE);
    world = new World(blueprint, 1).start();
    world.run(20_000);
  }

  private Answer fetch(String island, Name name, int type) {
    Gateway gateway = gateway(island);
    String ticket =
        world
            .await(gateway.desk().issue(TicketHolders.REQUESTERS.getFirst(), name, type, false))
            .id();
    world.run(20_000);
    var slip = world.await(gateway.counter().ticket(ticket)).slips().getFirst();
    assertThat(slip.seq()).isNotZero();
    return lookUp(island, name, type);
  }

  private Answer lookUp(String island, Name name, int type) {
    return Lookup.answer(gateway(island).fence().latest().zones(), name, type, world.now());
  }

  private void update(List<Rr> adds) {
    update(new Transaction(EARTH, List.of(), adds));
  }

  private void update(Transaction transaction) {
    assertThat(world.await(gateway("earth").updater().apply(List.of(transaction))).count()).isOne();
  }

  private void order(String island, Command<?> command) {
    world.await(gateway(island).island().state().propose(command));
  }

  private Gateway gateway(String island) {
    return world.site(island).machines().getFirst().gateway();
  }

  private static OwnZone zone(Name apex, String records) {
    String text =
        "$ORIGIN %s\n$TTL 60\n@ SOA ns root 1 60 60 60 60\n@ NS ns.test.\n%s"
            .formatted(apex, records);
    return new OwnZone(ZoneFiles.parse(text, "zone"), World.DAY);
  }

  private static Blueprint.Island island(
      String name, List<Name> suffixes, List<OwnZone> zones, String... whole) {
    return new Blueprint.Island(
        name, 1, suffixes, zones, Stream.of(whole).map(ZonePattern::of).toList(), true);
  }
}
