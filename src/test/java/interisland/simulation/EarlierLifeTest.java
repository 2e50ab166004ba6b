package interisland.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.health.Alarms;
import interisland.base.health.Refusal;
import interisland.base.store.MemoryDisk;
import interisland.cluster.state.Command;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.dns.ZonePattern;
import interisland.dtn.directory.DirectoryCommand;
import interisland.external.resolver.OutsideCommand;
import interisland.external.resolver.WayOut;
import interisland.external.xfr.Server;
import interisland.external.xfr.Source;
import interisland.external.xfr.UpstreamCommand;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.node.config.Scenario.Noise;
import interisland.node.gateway.Gateway;
import interisland.node.gateway.Genesis;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.origin.serial.CeilingCommand;
import interisland.origin.serial.CeilingCommand.Jump;
import interisland.origin.serial.OwnSerials;
import interisland.origin.serial.Rewind;
import interisland.origin.suffixes.Resume;
import interisland.origin.update.Transaction;
import interisland.origin.zones.OwnZoneCommand;
import interisland.replication.feed.AdoptionLoss;
import interisland.replication.feed.model.FeedCommand;
import interisland.simulation.Blueprint.Hours;
import interisland.zone.Zone;
import interisland.zone.delta.CopyCodec;
import interisland.zone.file.ZoneFiles;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Lookup;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** Earth loses its state at serial 278, and is restored, or formed again as if it were new. */
class EarlierLifeTest {
  private static final Name EARTH = Name.of("earth.");
  private static final Name SHOP = Name.of("shop.earth.");
  private static final Name WWW = Name.of("www.earth.");
  private static final List<ZonePattern> ALL =
      List.of(ZonePattern.of("earth."), ZonePattern.of("*.earth."));

  /** What Mars, the only island that knew Earth, has of it. */
  enum Neighbour {
    WHOLE,
    BY_NAME,
    THROUGH_A_HUB,
    /** Earth holds Mars's zone, and Mars nothing of Earth's. */
    NOTHING
  }

  private World world;

  private void start(Neighbour mars) {
    boolean whole = mars == Neighbour.WHOLE || mars == Neighbour.THROUGH_A_HUB;
    Blueprint blueprint =
        new Blueprint()
            .speed(60)
            .island(
                island(
                    "earth",
                    3,
                    mars == Neighbour.NOTHING ? List.of(ZonePattern.of("mars.")) : List.of()))
            .island(island("mars", 1, whole ? ALL : List.of()));
    if (mars == Neighbour.THROUGH_A_HUB) {
      blueprint
          .island(island("hub", 1, List.of()))
          .link("hub", "mars", Hours.ALWAYS, 64_000, 1000, Noise.NONE);
    }
    blueprint.link(
        "earth",
        mars == Neighbour.THROUGH_A_HUB ? "hub" : "mars",
        Hours.ALWAYS,
        64_000,
        1000,
        Noise.NONE);
    world = new World(blueprint, 1).start();
    if (mars == Neighbour.BY_NAME) {
      ask("mars");
    }
    assertThat(setSerial(278)).isNull();
    world.run(20_000);
  }

  @ParameterizedTest
  @EnumSource
  void anIslandThatIsFormedAgainFindsOutAndHoldsItsZonesBack(Neighbour mars) {
    start(mars);

    formAgain(0);
    world.site("earth").machines().forEach(Machine::kill);
    world.start();

    assertThat(answer("earth").status()).isEqualTo(Answer.Status.MISS);
    assertThat(setSerial(2)).hasMessageContaining("held back");
    assertThat(world.site("earth").machines())
        .allSatisfy(
            machine ->
                assertThat(machine.alarms().active().toString())
                    .contains("formed-again", "--rebuilt"));
  }

  @Test
  void itSendsBackAReaderOfAnInboxFromItsEarlierLife() {
    start(Neighbour.WHOLE);

    formAgain(0);

    assertThatThrownBy(() -> world.await(gateway("earth").counter().inbox(SideZones.HOST, 20, 0)))
        .hasMessageContaining("after=0");
  }

  @Test
  void aClockThatGaveItAnEpochBeforeTheLastHidesNothing() {
    start(Neighbour.WHOLE);

    formAgain(0, gateway("earth").island().state().epoch() - 1000);

    assertThat(answer("earth").status()).isEqualTo(Answer.Status.MISS);
    assertThat(alarms("earth")).contains("formed-again", "old-epoch");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRequestForOneOfItsNamesWaitsUntilTheZoneIsShown(boolean rewound) {
    start(Neighbour.NOTHING);
    formAgain(0);

    ask("mars");
    world.run(20_000);
    assertThat(answer("mars").status()).isEqualTo(Answer.Status.MISS);
    assertThat(gateway("mars").island().tickets().open()).isOne();

    if (rewound) {
      order("earth", new Rewind(ALL));
      order("earth", Resume.ALL);
    } else {
      restore(backUp());
    }
    world.run(20_000);
    assertThat(serial("mars")).isEqualTo(rewound ? 1 : 1001);
    assertThat(gateway("mars").island().tickets().open()).isZero();
  }

  @Test
  void aResolversZoneLeapsAsSoonAsTheIslandFindsOut() {
    start(Neighbour.WHOLE);
    Name outside = Name.of("outside.earth.");
    world.site("mars").machines().forEach(Machine::kill);
    formAgain(0);
    var way = new WayOut(outside, Servers.RESOLVER, World.DAY, 300, 99, List.of());
    order("earth", new OutsideCommand.Open(way));

    world.site("mars").machines().forEach(Machine::start);
    world.run(40_000);

    Zone zone = gateway("earth").fence().latest().zones().get(outside);
    assertThat(Serials.of(zone.soa())).isEqualTo(1_000_000_001);
  }

  @Test
  void oneThatSaysItWasRebuiltGoesOn() {
    start(Neighbour.WHOLE);
    formAgain(1000);
    assertThat(serial("earth")).isEqualTo(1001);
    assertThat(alarms("earth")).isEmpty();
  }

  @Test
  void aZoneThatIsAddedAgainLeapsAndMeanwhileNoCopyReplacesTheNeighbours() {
    start(Neighbour.WHOLE);
    formAgain(0);
    order("earth", Resume.ALL);
    world.run(20_000);
    ask("earth");
    order("mars", new FeedCommand.Adopt("earth"));
    world.run(20_000);
    assertThat(serial("mars")).isEqualTo(278);

    order("earth", new OwnZoneCommand.Remove(EARTH));
    add(EARTH, 278);
    world.run(20_000);

    assertThat(List.of(serial("earth"), serial("mars"))).containsOnly(1_000_000_278);
    assertThat(gateway("earth").island().tickets().open()).isZero();
    assertThat(alarms("earth")).isEmpty();
  }

  @Test
  void aRestoreOfWhatItHasNowEndsTheHold() {
    start(Neighbour.WHOLE);
    formAgain(0);

    restore(backUp());

    assertThat(serial("earth")).isEqualTo(1001);
    assertThat(alarms("earth")).isEmpty();
  }

  @Test
  void anOrderToRewindShowsTheZoneAsItIsForGood() {
    start(Neighbour.WHOLE);
    formAgain(0);
    order("earth", Resume.ALL);
    world.run(20_000);
    ask("earth");
    order("mars", new FeedCommand.Adopt("earth"));
    world.run(20_000);

    assertThat(order("earth", new Rewind(ALL))).containsExactly(EARTH);
    world.run(20_000);

    assertThat(serial("earth")).isOne();
    assertThat(gateway("earth").island().tickets().open()).isZero();
    assertThat(alarms("earth")).isEmpty();
    assertThat(alarms("mars")).containsExactly("older-serial");
    assertThat(setSerial(279)).isNull();
    world.run(20_000);
    assertThat(serial("mars")).isEqualTo(279);
  }

  @Test
  void eachIslandIsToldWhatAdoptingARestoredOriginWouldLose() {
    start(Neighbour.THROUGH_A_HUB);
    add(Name.of("quiet.earth."), 1);
    Path backup = backUp();
    Name late = Name.of("late.earth.");
    add(late, 7);
    List.of(279, 280, 281).forEach(this::setSerial);
    world.run(20_000);
    assertThatThrownBy(() -> gateway("hub").island().feeds().adoptionLoss("earth"))
        .hasMessageContaining("no new epoch");

    restore(backup);

    for (String island : List.of("hub", "mars")) {
      AdoptionLoss loss = gateway(island).island().feeds().adoptionLoss("earth");
      assertThat(List.of(loss.removed(), loss.replaced(), loss.intact())).containsOnly(1);
      assertThat(loss.zones())
          .containsExactly(
              new AdoptionLoss.Item(late, 7, 2, true, true, null, null),
              new AdoptionLoss.Item(EARTH, 281, 2, true, false, 3L, 278L));
      assertThat(serial(island)).isEqualTo(281);
      order(island, new FeedCommand.Adopt("earth"));
      world.run(20_000);
      assertThat(serial(island)).isEqualTo(1278);
    }
  }

  @Test
  void ofARebuiltOriginEveryChangeMayBeLost() {
    start(Neighbour.BY_NAME);
    formAgain(1000);

    assertThat(gateway("mars").island().feeds().adoptionLoss("earth").zones())
        .containsExactly(new AdoptionLoss.Item(EARTH, 278, 1, false, false, null, null));
  }

  @ParameterizedTest
  @EnumSource(names = "NOTHING", mode = EnumSource.Mode.EXCLUDE)
  void anOrderToHideThatIsRepeatedBeforeResumeComesInTime(Neighbour mars) {
    start(mars);
    Name medical = Name.of("medical.earth.");
    List<ZonePattern> patterns =
        List.of(ZonePattern.of("medical.earth."), ZonePattern.of("future.earth."));
    add(medical, 1);
    world.run(20_000);
    Path backup = backUp();
    order("earth", new FeedCommand.Hide(patterns));
    world.run(20_000);

    restoreClosed(backup);
    assertThat(alarms("mars")).doesNotContain("new-epoch");
    order("earth", new FeedCommand.Hide(patterns));
    order("earth", Resume.ALL);
    world.run(40_000);
    for (String island :
        mars == Neighbour.THROUGH_A_HUB ? List.of("hub", "mars") : List.of("mars")) {
      order(island, new FeedCommand.Adopt("earth"));
      world.run(40_000);
    }

    assertThat(gateway("earth").island().feeds().status().hidden()).hasSameElementsAs(patterns);
    assertThat(gateway("mars").fence().latest().zones().get(medical)).isNull();
    assertThat(serial("mars")).isEqualTo(1278);
    assertThat(alarms("earth")).isEmpty();
  }

  @Test
  void aRestoredOriginTellsANewIslandNothingUntilItResumes() {
    world =
        new World(
                new Blueprint()
                    .speed(60)
                    .island(island("earth", 1, List.of()))
                    .island(island("mars", 1, ALL))
                    .island(island("luna", 1, List.of()))
                    .link("earth", "mars", Hours.ALWAYS, 64_000, 1000, Noise.NONE)
                    .link("earth", "luna", Hours.ALWAYS, 64_000, 1000, Noise.NONE),
                1)
            .start();
    world.run(20_000);
    Path backup = backUp();
    restoreClosed(backup);

    ask("luna");
    world.run(40_000);
    assertThat(answer("luna").status()).isEqualTo(Answer.Status.MISS);
    assertThat(gateway("luna").island().feeds().isListed(EARTH)).isFalse();
    assertThat(alarms("earth")).contains("awaits-resume");

    order("earth", Resume.ALL);
    world.run(120_000);
    assertThat(serial("luna")).isEqualTo(1001);
    assertThat(gateway("luna").island().feeds().isListed(EARTH)).isTrue();
    assertThat(alarms("earth")).doesNotContain("awaits-resume");
  }

  @ParameterizedTest
  @EnumSource(names = "NOTHING", mode = EnumSource.Mode.EXCLUDE)
  void aZoneThatOutranTheLeapLeapsAgainOnceANeighbourIsHeard(Neighbour mars) {
    start(mars);
    Path backup = backUp();
    assertThat(setSerial(500_000_000)).isNull();
    world.run(20_000);
    restore(backup);
    assertThat(serial("earth")).isEqualTo(600_000_000);
  }

  @Test
  void aNeighboursSerialFromBeforeTheBackupMovesNothing() {
    start(Neighbour.WHOLE);
    world.site("mars").machines().forEach(Machine::kill);
    assertThat(setSerial(Integer.MAX_VALUE)).isNull();
    restore(backUp());
    world.site("mars").machines().forEach(Machine::start);
    world.run(120_000);

    assertThat(alarms("mars")).contains("new-epoch");
    assertThat(serial("earth")).isEqualTo(Integer.MAX_VALUE + 1000);
    order("earth", new OwnZoneCommand.AllowSteps(EARTH));
    assertThat(isReused(serial("earth"))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1280, 1290})
  void serialsThatTwoLivesShareAreKnownOnceANeighbourIsHeard(int reached) {
    start(Neighbour.WHOLE);
    Path backup = backUp();
    assertThat(setSerial(1280)).isNull();
    world.run(20_000);
    world.site("mars").machines().forEach(Machine::kill);
    restore(backup);
    assertThat(setSerial(reached)).isNull();
    world.site("mars").machines().forEach(Machine::start);
    world.run(120_000);

    order("earth", new OwnZoneCommand.AllowSteps(EARTH));
    assertThat(List.of(1278, 1280, reached)).allMatch(this::isReused);
    assertThat(isReused(reached + 1)).isFalse();
    assertThat(serial("earth")).isEqualTo(100_001_280);
  }

  @Test
  void aRestoredIslandThatHasHeardNoNeighbourDoubtsTheSerialsOfItsSecondaries() {
    start(Neighbour.WHOLE);
    Path backup = backUp();
    assertThat(setSerial(1280)).isNull();
    assertThat(isReused(1280)).isFalse();
    world.site("mars").machines().forEach(Machine::kill);
    restore(backup);
    assertThat(isReused(1280)).isTrue();
  }

  private boolean isReused(Name apex, int serial) {
    var earth = gateway("earth").island();
    return new OwnSerials(earth.state(), earth.ledger()).isReused(apex, serial);
  }

  @Test
  void serialsAfterAChosenOneMayHaveBeenShownBefore() {
    start(Neighbour.WHOLE);
    Site earth = world.site("earth");
    earth.restore(backUp(), earth.machines(), 1000, Map.of(EARTH, 300));
    world.run(40_000);
    assertThat(isReused(EARTH, 305)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soMayThoseAfterOneThatIsKeptInPlaceOfALeap(boolean restored) {
    start(Neighbour.WHOLE);
    if (restored) {
      restore(backUp());
    }
    add(SHOP, 1, true);
    assertThat(isReused(SHOP, 3)).isEqualTo(restored);
  }

  @Test
  void aKeptSerialRepeatsNoneBeyondTheLastThatTheIslandKnowsOf() {
    start(Neighbour.WHOLE);
    for (int serial : new int[] {50, 1, 3}) {
      add(SHOP, serial, true);
      order("earth", new OwnZoneCommand.Remove(SHOP));
    }
    assertThat(isReused(SHOP, 50)).isTrue();
    assertThat(isReused(SHOP, 51)).isFalse();
  }

  @Test
  void aFollowedZoneTakesNoChosenSerial() {
    start(Neighbour.WHOLE);
    follow(EARTH);
    Site earth = world.site("earth");
    Path backup = backUp();
    assertThatThrownBy(() -> earth.restore(backup, earth.machines(), 1000, Map.of(EARTH, 300)))
        .hasMessageContaining("follows a primary");
  }

  @Test
  void aFollowedZoneLeapsOnceWhenARestoredIslandTakesItOver() {
    start(Neighbour.NOTHING);
    follow(EARTH);
    restore(backUp());
    order("earth", new UpstreamCommand.Rewind(ALL));
    assertThat(isReused(280)).isTrue();

    order("earth", new UpstreamCommand.Unfollow(EARTH, false));
    world.run(1000);
    assertThat(serial("earth")).isEqualTo(1278);

    follow(EARTH);
    order("earth", new UpstreamCommand.Unfollow(EARTH, false));
    world.run(1000);
    assertThat(serial("earth")).isEqualTo(1278);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneThatItBeganToFollowAfterTheRestore(boolean dropped) {
    start(Neighbour.NOTHING);
    restore(backUp());
    copy(SHOP, 5);
    order("earth", new UpstreamCommand.Unfollow(SHOP, dropped));
    if (dropped) {
      add(SHOP, 1);
    }
    world.run(1000);
    assertThat(serialOf(SHOP)).isEqualTo(1005);
  }

  @Test
  void aFollowedZoneIsTakenOverPastTheSerialThatANeighbourHolds() {
    start(Neighbour.WHOLE);
    follow(EARTH);
    Path backup = backUp();
    order("earth", new UpstreamCommand.Unfollow(EARTH, false));
    assertThat(setSerial(5000)).isNull();
    world.run(20_000);
    restore(backup);
    assertThat(isReused(5000)).isTrue();

    order("earth", new UpstreamCommand.Rewind(ALL));
    order("earth", new UpstreamCommand.Unfollow(EARTH, false));
    world.run(1000);
    assertThat(serial("earth")).isEqualTo(100_005_000);
  }

  /** Its primary never replies. */
  private Source follow(Name apex) {
    Source source = new Source(apex, new Server("192.0.2.1", 53, null), World.DAY, false, null);
    order("earth", new UpstreamCommand.Follow(source));
    return source;
  }

  private void copy(Name apex, int serial) {
    List<byte[]> parts = List.of(CopyCodec.encode(zone(apex, serial)).next());
    order("earth", new UpstreamCommand.Install(follow(apex), parts, world.now()));
  }

  @Test
  void aZoneThatTheBackupLacksIsAddedPastTheSerialThatANeighbourHolds() {
    start(Neighbour.WHOLE);
    Name late = Name.of("late.earth.");
    Path backup = backUp();
    add(late, 500_000_000);
    world.run(20_000);
    restore(backup);

    add(late, 1);

    assertThat(Serials.of(gateway("earth").fence().latest().zones().get(late).soa()))
        .isEqualTo(600_000_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSerialFromBeforeTheBackupMovesNoZoneThatWasRemoved(boolean beforeTheBackup) {
    start(Neighbour.WHOLE);
    add(SHOP, 1);
    world.run(20_000);
    world.site("mars").machines().forEach(Machine::kill);
    assertThat(setSerial(SHOP, Integer.MAX_VALUE)).isNull();
    if (beforeTheBackup) {
      order("earth", new OwnZoneCommand.Remove(SHOP));
    }
    restore(backUp());
    if (beforeTheBackup) {
      add(SHOP, Integer.MAX_VALUE);
    } else {
      order("earth", new OwnZoneCommand.Remove(SHOP));
    }
    hearMars();
    if (!beforeTheBackup) {
      add(SHOP, Integer.MAX_VALUE);
    }

    assertThat(serialOf(SHOP)).isEqualTo(Integer.MAX_VALUE + 1001);
  }

  @ParameterizedTest
  @ValueSource(ints = {1002, 5010})
  void aZoneThatWasRemovedAfterTheRestoreComesBackPastTheMargin(int reached) {
    start(Neighbour.WHOLE);
    add(SHOP, 1);
    Path backup = backUp();
    assertThat(setSerial(SHOP, 5000)).isNull();
    world.run(20_000);
    world.site("mars").machines().forEach(Machine::kill);
    restore(backup);
    assertThat(setSerial(SHOP, reached)).isNull();
    order("earth", new OwnZoneCommand.Remove(SHOP));
    hearMars();

    add(SHOP, 1);

    assertThat(serialOf(SHOP)).isEqualTo(100_005_000);
  }

  @Test
  void aFileFarPastAToldSerialDoesNotLeapRoundTheCircle() {
    start(Neighbour.WHOLE);
    Path backup = backUp();
    add(SHOP, 500_000_000);
    world.run(20_000);
    restore(backup);
    makeRoom(SHOP, (int) 2_600_000_000L);
    add(SHOP, (int) 2_600_000_000L);
    assertThat(serialOf(SHOP)).isEqualTo((int) 2_600_000_000L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSerialOfALaterEpochIsPastAnEndingHoweverTheyCompare(boolean addedFirst) {
    start(Neighbour.WHOLE);
    Site earth = world.site("earth");
    add(SHOP, 1);
    order("earth", new OwnZoneCommand.Remove(SHOP));
    earth.restore(backUp(), earth.machines(), 2_000_000_000);
    world.run(40_000);
    order("mars", new FeedCommand.Adopt("earth"));
    Path backup = backUp();
    add(SHOP, 1);
    int shown = (int) 2_300_000_000L;
    makeRoom(SHOP, shown);
    assertThat(setSerial(SHOP, shown)).isNull();
    world.run(40_000);
    world.site("mars").machines().forEach(Machine::kill);
    restore(backup);

    if (addedFirst) {
      add(SHOP, 1);
    }
    hearMars();
    if (!addedFirst) {
      add(SHOP, 1);
    }

    assertThat(serialOf(SHOP) - shown).isGreaterThanOrEqualTo(100_000_000);
  }

  @Test
  void soIsOneOfALaterSequenceThatHasGoneRoundTheCircle() {
    start(Neighbour.WHOLE);
    add(SHOP, (int) 3_500_000_000L);
    Path backup = backUp();
    int shown = 500_000_000;
    makeRoom(SHOP, shown);
    assertThat(setSerial(SHOP, shown)).isNull();
    world.run(40_000);
    world.site("mars").machines().forEach(Machine::kill);
    restore(backup);

    hearMars();

    assertThat(serialOf(SHOP) - shown).isGreaterThanOrEqualTo(100_000_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aZoneThatComesBackStaysUnderTheCeilingOfABackupFromBeforeItLeft(boolean voided) {
    start(Neighbour.WHOLE);
    add(SHOP, 1);
    order("earth", new CeilingCommand.BackingUp());
    giveMars(SHOP);
    world.run(20_000);
    byte[] part = CopyCodec.encode(zone(SHOP, 1)).next();
    order("mars", new OwnZoneCommand.Add(SHOP, 1, 0, part, true, World.DAY, true));
    order("earth", new OwnZoneCommand.Remove(SHOP));
    long round = order("mars", new CeilingCommand.Supersede(List.of(new Jump(SHOP, 900_000_000))));
    world.run(1000);
    order("mars", new CeilingCommand.Superseded(round));
    if (voided) {
      makeRoom(EARTH, 1);
    }
    giveMars();
    world.run(20_000);

    if (!voided) {
      assertThatThrownBy(() -> add(SHOP, 900_000_000)).hasMessageContaining("above its ceiling");
      makeRoom(SHOP, 900_000_000);
    }
    add(SHOP, 900_000_000);
    assertThat(serialOf(SHOP)).isEqualTo(900_000_000);
  }

  @Test
  void aZoneThatHasMovedAwayAndHasPassedTheToldSerialDoesNotLeap() {
    start(Neighbour.WHOLE);
    add(SHOP, 1);
    Path backup = backUp();
    assertThat(setSerial(SHOP, 5000)).isNull();
    world.run(20_000);
    world.site("mars").machines().forEach(Machine::kill);
    restore(backup);
    assertThat(setSerial(SHOP, 5010)).isNull();
    giveMars(SHOP);
    world.run(1000);
    hearMars();

    assertThat(serialOf(SHOP)).isEqualTo(5010);
    assertThat(isReused(SHOP, 5050)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "false,true", "true,true"})
  void aZoneThatMovedAwayBeforeTheRestoreMisses(boolean knownToTheBackup, boolean undone) {
    start(Neighbour.WHOLE);
    add(SHOP, 1);
    Path before = backUp();
    giveMars(SHOP);
    world.run(20_000);
    Path backup = knownToTheBackup ? backUp() : before;
    byte[] part = CopyCodec.encode(zone(SHOP, 5000)).next();
    order("mars", new OwnZoneCommand.Add(SHOP, 1, 0, part, true, World.DAY, false));
    order("earth", new OwnZoneCommand.Remove(SHOP));
    world.run(20_000);

    restore(backup);
    world.site("earth").machines().forEach(Machine::kill);
    world.start();
    world.run(2000);
    assertThat(statusOfShop()).isEqualTo(Answer.Status.MISS);
    assertThat(alarms("earth")).contains("zone-moved").doesNotContain("formed-again");

    if (undone) {
      giveMars();
      world.run(20_000);
    }
    assertThat(order("earth", new Rewind(ALL))).isEmpty();
    assertThat(order("earth", Resume.ALL)).isEmpty();
    assertThat(statusOfShop()).isEqualTo(Answer.Status.MISS);

    order("earth", new OwnZoneCommand.Remove(SHOP));
    world.run(20_000);
    assertThat(alarms("earth")).doesNotContain("zone-moved", "formed-again");
    if (undone) {
      add(SHOP, 5000);
      world.run(1000);
      assertThat(statusOfShop()).isEqualTo(Answer.Status.OK);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itStillMissesWhenItsSuffixReturnsUntilItIsAddedAgain(boolean restoredAgain) {
    restore(backUpAndShowShopAtMarsSerial());

    giveMars();
    world.run(20_000);
    if (restoredAgain) {
      restore(backUp());
    }
    assertThat(shownSerialsOfShop()).isEmpty();
    assertThat(alarms("earth")).contains("zone-moved").doesNotContain("formed-again");
    assertThat(setSerial(SHOP, 2)).hasMessageContaining("this island was restored");

    order("earth", new OwnZoneCommand.Remove(SHOP));
    add(SHOP, 5000);
    order("earth", new FeedCommand.Publish(List.of(new ZonePattern(SHOP))));
    order("mars", new OwnZoneCommand.Remove(SHOP));
    order("mars", new FeedCommand.Adopt("earth"));
    world.run(40_000);
    assertThat(shownSerialsOfShop()).singleElement().matches(serial -> serial > 5000);
    assertThat(Serials.of(gateway("mars").fence().latest().zones().get(SHOP).soa()))
        .isEqualTo(serialOf(SHOP));
    assertThat(alarms("earth")).containsExactly("serial-ceiling");
  }

  @Test
  void aZoneThatMovedAwayShowsNoOlderSerialBeforeTheMoveIsHeard() {
    Path backup = backUpAndShowShopAtMarsSerial();

    world.space.cutOff("earth", true);
    restoreClosed(backup);
    assertThat(shownSerialsOfShop()).isEmpty();

    order("earth", new Resume(List.of(EARTH), List.of(SHOP)));
    world.run(1000);
    assertThat(serial("earth")).isEqualTo(1278);
    assertThat(statusOfShop()).isEqualTo(Answer.Status.MISS);
  }

  @Test
  void norIfItsSuffixReturnsBeforeThat() {
    Path backup = backUpAndShowShopAtMarsSerial();
    giveMars();
    world.run(20_000);

    restore(backup);

    assertThat(shownSerialsOfShop()).isEmpty();
    assertThat(alarms("earth")).contains("zone-moved");
  }

  /** The backup is from before the zone moved to Mars. */
  private Path backUpAndShowShopAtMarsSerial() {
    start(Neighbour.WHOLE);
    add(SHOP, 1);
    Path backup = backUp();
    giveMars(SHOP);
    world.run(20_000);
    byte[] part = CopyCodec.encode(zone(SHOP, 5000)).next();
    order("mars", new OwnZoneCommand.Add(SHOP, 1, 0, part, true, World.DAY, false));
    order("earth", new OwnZoneCommand.Remove(SHOP));
    order("earth", new FeedCommand.Subscribe(List.of(ZonePattern.of("shop.earth."))));
    world.run(20_000);
    assertThat(shownSerialsOfShop()).containsExactly(5000);
    return backup;
  }

  @Test
  void soDoesOneThatMovesAwayAfterIt() {
    start(Neighbour.WHOLE);
    add(SHOP, 1);
    restore(backUp());
    giveMars(SHOP);
    world.run(20_000);
    assertThat(alarms("earth")).contains("zone-moved");
    assertThat(statusOfShop()).isEqualTo(Answer.Status.MISS);
  }

  private Answer.Status statusOfShop() {
    return answerOfShop().status();
  }

  private List<Integer> shownSerialsOfShop() {
    Answer answer = answerOfShop();
    return answer.status() == Answer.Status.OK
        ? List.of(answer.zones().getFirst().serial())
        : List.of();
  }

  private Answer answerOfShop() {
    return Lookup.answer(gateway("earth").fence().latest().zones(), SHOP, Type.SOA, world.now());
  }

  private void giveMars(Name... more) {
    Party mars = gateway("earth").island().directory().federation().party("mars");
    List<Name> suffixes = Stream.concat(Stream.of(Name.of("mars.")), Stream.of(more)).toList();
    Party heir = new Party("mars", mars.number(), mars.kind(), suffixes, mars.keys(), true);
    order(
        "earth",
        new DirectoryCommand.Introduce(new Federation(List.of(heir), List.of()), false, false));
  }

  private void hearMars() {
    world.site("mars").machines().forEach(Machine::start);
    world.run(120_000);
    assertThat(alarms("mars")).contains("new-epoch");
  }

  private int serialOf(Name apex) {
    return Serials.of(gateway("earth").fence().latest().zones().get(apex).soa());
  }

  @Test
  void aSecondRebuildingLeapsPastTheFirstOnceANeighbourIsHeard() {
    start(Neighbour.WHOLE);
    formAgain(1000);
    order("mars", new FeedCommand.Adopt("earth"));
    assertThat(setSerial(1002)).isNull();
    world.run(20_000);
    formAgain(1000);
    assertThat(serial("earth")).isEqualTo(100_001_002);
  }

  @Test
  void aResolverIsRefusedOnceNoLeapIsSafe() {
    start(Neighbour.NOTHING);
    Name outside = Name.of("outside.earth.");
    var open =
        new OutsideCommand.Open(
            new WayOut(outside, Servers.RESOLVER, World.DAY, 300, 99, List.of()));
    order("earth", open);
    order("earth", new OutsideCommand.Close(outside));
    for (int i = 0; i < 2; i++) {
      world.site("earth").restore(backUp(), world.site("earth").machines(), 1 << 30);
      world.run(40_000);
    }
    assertThatThrownBy(() -> order("earth", open)).hasMessageContaining("no leap is safe");

    add(outside, 7, true);
    order("earth", new OwnZoneCommand.Remove(outside));
    order("earth", open);
    assertThat(Serials.of(gateway("earth").fence().latest().zones().get(outside).soa()))
        .isEqualTo(8);
  }

  @Test
  void aTrialRestoreThatReachesANeighbourLeavesTheRealIslandServing() {
    start(Neighbour.WHOLE);
    Site earth = world.site("earth");
    Path backup = backUp();
    earth.machines().forEach(Machine::kill);
    List<MemoryDisk> real = earth.machines().stream().map(machine -> machine.disk).toList();
    restore(backup);

    for (int i = 0; i < real.size(); i++) {
      earth.machines().get(i).kill();
      earth.machines().get(i).disk = real.get(i);
    }
    world.start();
    order("mars", new FeedCommand.Refill(EARTH));
    world.run(60_000);
    assertThat(alarms("earth")).contains("old-epoch").doesNotContain("formed-again");
    assertThat(serial("earth")).isEqualTo(278);
  }

  private void formAgain(int leap) {
    formAgain(leap, world.now());
  }

  private void formAgain(int leap, long epoch) {
    Site earth = world.site("earth");
    for (Machine machine : earth.machines()) {
      machine.kill();
      machine.disk = new MemoryDisk();
    }
    Genesis old = earth.genesis(world.federation());
    earth.found(
        new Genesis(
            "earth",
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
    earth.machines().forEach(Machine::start);
    if (leap != 0) {
      earth.resume();
    }
    world.run(40_000);
  }

  private Path backUp() {
    try (var pinned = world.await(gateway("earth").cluster().pinCheckpoint())) {
      return Operator.copy(pinned.folder());
    }
  }

  private void restore(Path backup) {
    world.site("earth").restore(backup, world.site("earth").machines(), 1000);
    world.run(40_000);
  }

  private void restoreClosed(Path backup) {
    world.site("earth").restoreClosed(backup, world.site("earth").machines(), 1000, Map.of());
    world.run(40_000);
  }

  /** This voids the backups so far. */
  private void makeRoom(Name apex, int serial) {
    long round = order("earth", new CeilingCommand.Supersede(List.of(new Jump(apex, serial))));
    world.run(1000);
    order("earth", new CeilingCommand.Superseded(round));
  }

  private void add(Name apex, int serial) {
    add(apex, serial, false);
  }

  private void add(Name apex, int serial, boolean keepSerial) {
    byte[] part = CopyCodec.encode(zone(apex, serial)).next();
    order("earth", new OwnZoneCommand.Add(apex, 1, 0, part, true, World.DAY, keepSerial));
  }

  private @Nullable Refusal setSerial(int serial) {
    return setSerial(EARTH, serial);
  }

  private @Nullable Refusal setSerial(Name apex, int serial) {
    var change = new Transaction(apex, List.of(), List.of(zone(apex, serial).soa()));
    return world.await(gateway("earth").updater().apply(List.of(change))).refusal();
  }

  private boolean isReused(int serial) {
    return isReused(EARTH, serial);
  }

  private void ask(String island) {
    world.await(
        gateway(island).desk().issue(TicketHolders.REQUESTERS.getFirst(), WWW, Type.A, false));
  }

  private Answer answer(String island) {
    return Lookup.answer(gateway(island).fence().latest().zones(), WWW, Type.A, world.now());
  }

  private int serial(String island) {
    assertThat(answer(island).status()).isEqualTo(Answer.Status.OK);
    return answer(island).zones().getFirst().serial();
  }

  private List<String> alarms(String island) {
    return world.site(island).machines().getFirst().alarms().active().stream()
        .map(Alarms.Alarm::kind)
        .toList();
  }

  private <R> R order(String island, Command<R> command) {
    return world.await(gateway(island).island().state().propose(command));
  }

  private Gateway gateway(String island) {
    return world.site(island).machines().getFirst().gateway();
  }

  private static Zone zone(Name apex, int serial) {
    return ZoneFiles.parse(
        "$ORIGIN %s\n$TTL 60\n@ SOA ns root %d 60 60 60 60\n@ NS ns.test.\nwww A 10.0.0.1\n"
            .formatted(apex, Integer.toUnsignedLong(serial)),
        "zone");
  }

  private static Blueprint.Island island(String name, int nodes, List<ZonePattern> replicate) {
    Name apex = Name.of(name + ".");
    return new Blueprint.Island(
        name,
        nodes,
        List.of(apex),
        List.of(new OwnZone(zone(apex, 1), World.DAY)),
        replicate,
        true);
  }
}
