package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.Cbor;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.dtn.directory.Directory;
import interisland.dtn.directory.DirectoryCommand;
import interisland.dtn.stream.Transport;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.feed.registry.FollowerTable;
import interisland.replication.feed.registry.Papers;
import interisland.replication.feed.registry.ZoneSettings;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.FeedEnvelope;
import interisland.replication.feed.wire.FeedTable;
import interisland.replication.feed.wire.ListedAt;
import interisland.replication.feed.wire.TailPart;
import interisland.zone.Head;
import interisland.zone.Zone;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A subscriber applies every transaction of a zone that leaves its origin's list and goes on. */
class PartingTest extends AbsentSubscriber {
  @ParameterizedTest
  @CsvSource({"0, 5", "10, 0", "10, 5"})
  void aMoveSkipsNothing(int before, int after) {
    startAndCutMarsOff();
    edit(earth, before);
    move(earth, luna);
    edit(luna, after);
    assertThat(earth.suffixes.outdatedZones()).as("the move waits for nobody").isEmpty();
    sea.islands.values().forEach(Island::restart);

    assertMarsGetsEverySerial(luna);
    assertNothingIsKept();
  }

  @Test
  void norDoesItLoseALargeTransaction() {
    startAndCutMarsOff();
    earth.edit(FARM);
    earth.edit(FARM, 1, 30_000, 200);
    earth.edit(FARM, 200, 20, 250);
    assertThat(earth.ledger.history(APEX, 1, 1).getFirst().pieces()).isPositive();
    move(earth, luna);

    assertMarsGetsEverySerial(luna);
  }

  @Test
  void norDoesAnotherIslandsRefillAtTheNewOrigin() {
    startAndCutMarsOff();
    move(earth, luna);
    edit(luna, 3);
    earth.order(new FeedCommand.Subscribe(Archipelago.patterns(FARM)));
    sea.awaitEqual(FARM, luna, earth);
    assertThat(earth.ledger.oldestSequence(APEX)).as("a newcomer starts at the head").isEqualTo(3);
    earth.order(new FeedCommand.Refill(APEX));
    luna.edit(FARM, 100, 100, 250);
    sea.run(70_000);

    assertMarsGetsEverySerial(luna);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesAHubThatHasGoneOn(boolean hubSubscribes) {
    sea = new Archipelago("earth-luna", "earth-hub", "luna-hub", "hub-mars");
    var _ = hubSubscribes ? sea.found("hub", FARM) : sea.found("hub");
    foundAndCutMarsOff();
    edit(earth, 4);
    move(earth, luna);
    edit(luna, 4);

    assertMarsGetsEverySerial(luna);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesOneThatHasYetToReportItsSubscriber(boolean hubAnswersFirst) {
    sea = new Archipelago("earth-luna", "earth-hub", "hub-mars", "hub-vesta");
    sea.found("hub");
    Island vesta = sea.found("vesta", FARM);
    earth = sea.found("earth");
    luna = sea.found("luna");
    mars = sea.found("mars");
    earth.add(FARM, 3);
    sea.awaitEqual(FARM, earth, vesta);
    sea.run(70_000);
    List<String> far = List.of("hub", "mars", "vesta");
    sea.network.open = (from, to) -> far.contains(from) == far.contains(to);
    sea.network.silenceUnnoticed = true;
    far.forEach(sea.couriers::holdUp);
    mars.order(new FeedCommand.Subscribe(Archipelago.patterns(FARM)));
    sea.awaitEqual(FARM, earth, mars);
    edit(earth, 4);
    move(earth, luna);
    edit(luna, 4);
    far.forEach(sea.couriers::release);
    if (hubAnswersFirst) {
      sea.run(70_000);
      cutMarsOff();
      passAnHour();
      passAnHour();
    }

    assertMarsGetsEverySerial(luna);
    passAnHour();
    assertNothingIsKept();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aMoveThatIsCalledOffSkipsNothing(int times) {
    startAndCutMarsOff();
    for (int i = 0; i < times; i++) {
      edit(earth, 5);
      offer("luna");
      offer("earth");
    }
    edit(earth, 5);

    assertMarsGetsEverySerial(earth);
    assertNothingIsKept();
  }

  @Test
  void norDoesOneThatTheSubscriberSees() {
    startAndCutMarsOff();
    edit(earth, 5);
    offer("luna");
    reconnect();
    cutMarsOff();
    offer("earth");
    edit(earth, 5);

    assertMarsGetsEverySerial(earth);
  }

  @Test
  void norDoesHidingAndPublishing() {
    startAndCutMarsOff();
    edit(earth, 5);
    earth.order(new FeedCommand.Hide(Archipelago.patterns(FARM)));
    earth.order(new FeedCommand.Publish(Archipelago.patterns(FARM)));
    edit(earth, 5);

    assertMarsGetsEverySerial(earth);
  }

  @Test
  void norDoesARestartThatForgetsTheLinksSilenceInBetween() {
    startAndCutMarsOff();
    edit(earth, 5);
    earth.order(new FeedCommand.Hide(Archipelago.patterns(FARM)));
    sea.run(10_000);
    earth.restart();
    sea.network.silenceUnnoticed = true;
    sea.run(10_000);
    earth.order(new FeedCommand.Publish(Archipelago.patterns(FARM)));

    assertMarsGetsEverySerial(earth);
  }

  @Test
  void norDoTwoMovesInOneBlackout() {
    startAndCutMarsOff();
    move(earth, luna);
    edit(luna, 5);
    move(luna, earth);

    assertMarsGetsEverySerial(earth);
  }

  @ParameterizedTest
  @CsvSource({"0, luna titan", "3, luna titan", "3, luna earth", "3, luna titan earth"})
  void norDoesARowOfMoves(int before, String takers) {
    startWithTitan();
    edit(earth, before);
    Island holder = earth;
    for (String name : takers.split(" ", -1)) {
      move(holder, sea.islands.get(name));
      holder = sea.islands.get(name);
      edit(holder, 2);
      passAnHour();
    }
    sea.islands.values().forEach(Island::restart);

    assertMarsGetsEverySerial(holder);
    assertNothingIsKept();
  }

  @Test
  void aTailThatBeganFromAnotherFileIsNoFork() {
    startWithTitan();
    offer("luna");
    luna.replica.entry(() -> luna.create(FARM, 9, 50));
    edit(luna, 2);
    move(luna, sea.islands.get("titan"));

    reconnect();

    sea.awaitEqual(FARM, sea.islands.get("titan"), mars);
    assertThat(mars.alarms()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesItMatterWhetherTheDeedsOrTheListsComeFirst(boolean deeds) {
    startWithTitan();
    move(earth, luna);
    edit(luna, 2);
    move(luna, sea.islands.get("titan"));

    if (deeds) {
      sea.couriers.release("mars");
    } else {
      sea.network.open = (_, _) -> true;
    }
    sea.run(70_000);

    assertMarsGetsEverySerial(sea.islands.get("titan"));
  }

  @Test
  void norDoesAZoneThatLeavesOneIslandTwice() {
    startAndCutMarsOff();
    move(earth, luna);
    edit(luna, 2);
    move(luna, earth);
    edit(earth, 2);
    move(earth, luna);

    assertMarsGetsEverySerial(luna);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesHidingAfterAMoveOrAnotherHide(boolean moves) {
    startAndCutMarsOff();
    edit(earth, 3);
    Island holder = moves ? luna : earth;
    if (moves) {
      move(earth, luna);
    } else {
      hideAndPublish(earth);
    }
    edit(holder, 3);
    hideAndPublish(holder);
    edit(holder, 3);

    assertMarsGetsEverySerial(holder);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2 luna 2 earth 2 luna",
        "2 luna 0 earth 2 titan",
        "0 luna 0 earth 2 luna",
        "2 luna 2 earth 0 titan",
        "1 luna 1 earth 1 luna 1 earth 1 titan",
        "1 luna 0 titan 1 luna 1 earth"
      })
  void norDoesAnyRowOfStays(String editsAndTakers) {
    startWithTitan();
    Island holder = earth;
    String[] words = editsAndTakers.split(" ", -1);
    for (int i = 0; i < words.length; i += 2) {
      edit(holder, Integer.parseInt(words[i]));
      move(holder, sea.islands.get(words[i + 1]));
      holder = sea.islands.get(words[i + 1]);
      passAnHour();
    }
    edit(holder, 1);
    hideAndPublish(holder);
    sea.run(70_000);
    sea.islands.values().forEach(Island::restart);

    assertMarsGetsEverySerial(holder);
    passAnHour();
    assertNothingIsKept();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesAPatternThatTheOldIslandHidesAfterwards(boolean publishes) {
    startAndCutMarsOff();
    edit(earth, 5);
    move(earth, luna);
    earth.order(new FeedCommand.Hide(Archipelago.patterns("*.earth.")));
    if (publishes) {
      earth.order(new FeedCommand.Publish(Archipelago.patterns("*.earth.")));
    }

    assertMarsGetsEverySerial(luna);
  }

  @Test
  void norDoUpdatesWhileTheSuffixIsClosedForWantOfPapers() {
    updateAtLunaBeforeThePapers();
    sea.couriers.release("luna");
    sea.run(70_000);
    luna.restart();

    assertMarsGetsEverySerial(luna);
    assertNothingIsKept();
  }

  @Test
  void butAHidePublishesOnlyWhatTheZoneThenHas() {
    updateAtLunaBeforeThePapers();
    luna.order(new FeedCommand.Hide(Archipelago.patterns("*.earth.")));
    luna.order(new FeedCommand.Publish(Archipelago.patterns("*.earth.")));
    sea.couriers.release("luna");
    reconnect();

    sea.awaitEqual(FARM, luna, mars);
    assertThat(mars.ledger.oldestSequence(APEX)).isEqualTo(luna.zone(FARM).head().sequence());
  }

  @ParameterizedTest
  @CsvSource({"true, luna", "false, luna", "true, titan", "false, earth"})
  void noTailIsSentOfAZoneThatChangedWhileItsNewIslandHidIt(boolean heard, String holder) {
    startWithTitan();
    edit(earth, 5);
    move(earth, luna);
    luna.order(new FeedCommand.Hide(Archipelago.patterns(FARM)));
    sea.run(heard ? 70_000 : 0);
    luna.edit(FARM);
    luna.order(new FeedCommand.Publish(Archipelago.patterns(FARM)));
    edit(luna, 2);
    if (!holder.equals("luna")) {
      move(luna, sea.islands.get(holder));
    }
    earth.restart();
    askEarthForTheTail();

    assertMarsIsSentNoTail("earth");
    sea.awaitEqual(FARM, sea.islands.get(holder), mars);
    passAnHour();
    assertNothingIsKept();
  }

  private void askEarthForTheTail() {
    Control question =
        new Control("earth", 0, new Control.AskTails(List.of(Control.Place.inTail(APEX, 0))));
    mars.replica.entry(
        () -> mars.transport.send("earth", Transport.Channel.CONTROL, question.encode()));
  }

  @ParameterizedTest
  @CsvSource({"hub, true", "far, true", "hub, false"})
  void nothingStaysForAnAbsentIslandThatItsHubNeverServed(String itsHub, boolean moves) {
    startWithPallasBehind(itsHub);
    edit(earth, 4);
    if (moves) {
      move(earth, luna);
    } else {
      hideAndPublish(earth);
    }

    assertMarsGetsEverySerial(moves ? luna : earth);
    passAnHour();
    assertNothingIsKept();
  }

  @Test
  void aHubsAnswerDoesNotUndoADismissal() {
    startWithPallasBehind("hub");
    edit(earth, 4);
    move(earth, luna);
    earth.order(new FeedCommand.Dismiss("mars"));
    luna.order(new FeedCommand.Dismiss("mars"));

    passAnHour();

    assertNothingIsKept();
  }

  /** Pallas never runs. */
  private void startWithPallasBehind(String itsHub) {
    sea = new Archipelago("earth-luna", "earth-hub", "hub-far", "far-mars", itsHub + "-pallas");
    sea.found("hub");
    sea.found("far");
    foundAndCutMarsOff();
  }

  @Test
  void papersHaveRoomForAThousandFollowersOfEachOfManyZones() {
    List<String> islands = IntStream.range(1000, 2000).mapToObj(i -> "outpost-" + i).toList();
    List<FollowerTable.Followed> zones =
        IntStream.range(0, 2000)
            .mapToObj(
                i ->
                    new FollowerTable.Followed(
                        Name.of("z" + i + "." + FARM), i, null, islands.subList(i % 7, 1000), null))
            .toList();

    byte[] papers =
        new Papers(
                false, List.of(), List.of(), FollowerTable.of(zones), null, null, false, null, null)
            .toBytes();

    assertThat(papers).hasSizeLessThanOrEqualTo(Directory.MAX_PAPERS_BYTES);
    assertThat(Papers.read(papers).followed().all()).isEqualTo(zones);
  }

  @Test
  void norDoesAZoneThatIsAddedBeforeItsPapers() {
    startAndCutMarsOff();
    sea.couriers.holdUp("luna");
    offer("luna");
    luna.order(new DirectoryCommand.Replace(earth.directory.federation()));
    Zone export = earth.zone(FARM);
    luna.replica.entry(() -> luna.install(export));
    luna.order(new FeedCommand.Open(List.of(APEX)));
    edit(luna, 5);
    sea.couriers.release("luna");
    sea.run(70_000);

    assertMarsGetsEverySerial(luna);
  }

  @Test
  void aZoneThatStaysHiddenSendsNoTail() {
    startAndCutMarsOff();
    edit(earth, 5);
    earth.order(new FeedCommand.Hide(Archipelago.patterns(FARM)));
    sea.network.sent.clear();
    askEarthForTheTail();

    reconnect();

    assertThat(mars.ledger.end(APEX)).isNull();
    assertThat(sea.network.sent)
        .filteredOn(PartingTest::isBulk)
        .singleElement()
        .matches(sent -> TailPart.decode(FeedEnvelope.decode(sent.bytes()).body()).isEnd());
  }

  @ParameterizedTest
  @ValueSource(strings = {"edited", "added afresh", "moved"})
  void norDoesOneThatChangedWhileItWasHidden(String change) {
    startAndCutMarsOff();
    edit(earth, 5);
    earth.order(new FeedCommand.Hide(Archipelago.patterns(FARM)));
    switch (change) {
      case "edited" -> edit(earth, 1);
      case "moved" -> move(earth, luna);
      default -> {
        earth.add(FARM, 7);
        earth.edit(FARM, 5, 2, 9);
      }
    }
    earth.order(new FeedCommand.Publish(Archipelago.patterns(FARM)));

    assertMarsIsSentNoTail();
  }

  @Test
  void norDoesOneThatItsNewIslandHides() {
    startAndCutMarsOff();
    edit(earth, 5);
    move(earth, luna);
    luna.order(new FeedCommand.Hide(Archipelago.patterns(FARM)));

    assertMarsIsSentNoTail();
  }

  @Test
  void norOnceTheHiddenZoneMovesOnToAnIslandOutOfReach() {
    hideAtLunaAndOfferToTitan();

    assertMarsIsSentNoTail(this::reconnectAllButTitan);
  }

  @Test
  void butTheTailGoesOnceThatIslandPublishesIt() {
    hideAtLunaAndOfferToTitan();
    cutMarsOff();
    sea.couriers.release("titan");
    sea.run(70_000);
    Island titan = sea.islands.get("titan");
    Zone export = luna.zone(FARM);
    titan.replica.entry(() -> titan.install(export));
    titan.order(new FeedCommand.Publish(Archipelago.patterns(FARM)));
    sea.run(130_000);

    assertMarsGetsEverySerial(titan);
  }

  private void hideAtLunaAndOfferToTitan() {
    startWithTitan();
    edit(earth, 5);
    move(earth, luna);
    luna.order(new FeedCommand.Hide(Archipelago.patterns(FARM)));
    sea.run(70_000);
    sea.network.open = (from, to) -> List.of("earth", "luna").containsAll(List.of(from, to));
    sea.couriers.holdUp("titan");
    offer("titan");
    earth.restart();
  }

  private void reconnectAllButTitan() {
    sea.network.open = (from, to) -> !from.equals("titan") && !to.equals("titan");
    sea.couriers.release("mars");
    sea.run(130_000);
  }

  @Test
  void aTailWaitsWhileItsNewIslandsSuffixIsClosed() {
    startAndCutMarsOff();
    edit(earth, 5);
    sea.offer("earth.", "luna");
    sea.run(70_000);
    Zone export = earth.zone(FARM);
    luna.replica.entry(() -> luna.suffixes.close(Name.of("earth.")));
    luna.replica.entry(() -> luna.install(export));
    sea.run(70_000);

    assertMarsIsSentNoTail();
    luna.order(new FeedCommand.Open(List.of(Name.of("earth."))));
    assertMarsGetsEverySerial(luna);
  }

  @Test
  void noDeedIsSignedToAnIslandUntilItIsUpgraded() {
    startAndCutMarsOff();
    earth.transport.outdated.add("luna");
    offer("luna");
    assertThat(earth.directory.federation().holder(APEX)).isEqualTo("earth");

    earth.transport.outdated.clear();
    sea.run(70_000);

    assertThat(earth.directory.federation().holder(APEX)).isEqualTo("luna");
  }

  /** An island of 0.5 tells no strand either. */
  @Test
  void noTailIsSentOfAZoneWhoseNewIslandTellsNoStrand() {
    startAndCutMarsOff();
    edit(earth, 5);
    offer("luna");
    luna.order(new FeedCommand.Dismiss("mars"));
    luna.order(new FeedCommand.Hide(Archipelago.patterns(FARM)));
    Zone export = earth.zone(FARM);
    sea.network.open = (_, _) -> false;
    luna.replica.entry(() -> luna.install(export));
    luna.edit(FARM);
    luna.order(new FeedCommand.Publish(Archipelago.patterns(FARM)));
    cutMarsOff();
    sea.run(70_000);

    assertMarsIsSentNoTail("earth");
    sea.awaitEqual(FARM, luna, mars);
  }

  @Test
  void aRefillGivesUpATailThatDoesNotCome() {
    loseTheTail();

    mars.order(new FeedCommand.Refill(APEX));

    sea.awaitEqual(FARM, luna, mars);
  }

  @Test
  void aLostTailIsAskedForAgain() {
    loseTheTail();

    sea.network.lost = _ -> false;
    passAnHour();

    assertMarsGetsEverySerial(luna);
  }

  @Test
  void aReplicaThatItsTailDoesNotFitIsAFork(@TempDir Path folder) {
    startAndCutMarsOff();
    reconnect();
    earth.edit(FARM);
    sea.run(70_000);
    Runnable rollBack = earth.copyMemory(folder);
    earth.edit(FARM);
    sea.awaitEqual(FARM, earth, mars);
    Head held = mars.zone(FARM).head();
    cutMarsOff();
    rollBack.run();
    edit(earth, 3);
    move(earth, luna);

    reconnect();

    assertThat(mars.zone(FARM).head()).isEqualTo(held);
    assertThat(mars.alarms()).anyMatch(alarm -> alarm.startsWith("forked-history"));
  }

  @Test
  void nothingStaysForAnIslandThatHasUnsubscribed() {
    startAndCutMarsOff();
    edit(earth, 5);
    move(earth, luna);
    mars.order(new FeedCommand.Unsubscribe(Archipelago.patterns(FARM)));

    reconnect();
    passAnHour();

    assertNothingIsKept();
  }

  @Test
  void norForOneThatIsDismissed() {
    startAndCutMarsOff();
    edit(earth, 5);
    move(earth, luna);
    assertThat(rows(earth, FeedTable.TAIL_STEPS)).isNotEmpty();
    assertThat(rows(luna, FeedTable.FIRST_COPIES)).isNotEmpty();

    earth.order(new FeedCommand.Dismiss("mars"));
    luna.order(new FeedCommand.Dismiss("mars"));

    assertNothingIsKept();
  }

  /** The papers as 0.5.0 writes and reads them. */
  record EarlierPapers(boolean closed, List<ZonePattern> hidden, List<Papers.Apex> apexes) {}

  @Test
  void papersPassBetweenReleases() {
    var earlier =
        new EarlierPapers(
            true, Archipelago.patterns(FARM), List.of(new Papers.Apex(APEX, null, null)));
    var later =
        new Papers(
            true,
            earlier.hidden(),
            earlier.apexes(),
            FollowerTable.of(
                List.of(new FollowerTable.Followed(APEX, 7, null, List.of("mars"), null))),
            List.of(new ZoneSettings(APEX, 8000, true, true)),
            List.of(APEX),
            true,
            1_000_000L,
            List.of(ListedAt.UNKNOWN));

    assertThat(Cbor.decode(Cbor.encode(later), EarlierPapers.class)).isEqualTo(earlier);
    assertThat(Cbor.decode(Cbor.encode(earlier), Papers.class))
        .isEqualTo(new Papers(true, earlier.hidden(), earlier.apexes()));
  }

  private void loseTheTail() {
    startAndCutMarsOff();
    edit(earth, 5);
    move(earth, luna);
    sea.network.lost = PartingTest::isBulk;
    reconnect();
    mars.restart();
    assertThat(mars.zone(FARM).info().origin()).isEqualTo("earth");
    assertThat(mars.zone(FARM).info().withheld()).isTrue();
  }
}
