package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.Cbor;
import interisland.dns.Serials;
import interisland.dtn.directory.DirectoryCommand;
import interisland.dtn.stream.MemoryTransport.StreamMessage;
import interisland.dtn.stream.Transport;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.feed.state.Carried;
import interisland.replication.feed.state.Moment;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.FeedEnvelope;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.journal.Ledger;
import interisland.zone.journal.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A subscriber keeps a moved zone's last version until the new island's copy is in. */
class CarriedReplicaTest extends AbsentSubscriber {
  @ParameterizedTest
  @CsvSource({"0, titan", "3, titan", "3, earth", "3, titan earth", "0, titan luna"})
  void aCutBetweenTwoMovesSkipsNothing(int before, String takers) {
    hearOfTheOfferToLuna(before);
    cutMarsOff();
    addAtLuna();

    assertMarsGetsEverySerial(moveOn(takers));
    passAnHour();
    assertNothingIsKept();
  }

  @ParameterizedTest
  @ValueSource(strings = {"deeds", "lists", "both"})
  void norDoesACutBetweenTheListAndTheCopy(String first) {
    hearLunasListButNoCopy();
    cutMarsOff();
    sea.network.lost = _ -> false;
    Island titan = moveOn("titan");

    if (first.equals("deeds")) {
      sea.couriers.release("mars");
    } else if (first.equals("lists")) {
      sea.network.open = (_, _) -> true;
    }
    sea.run(70_000);

    assertMarsGetsEverySerial(titan);
  }

  @ParameterizedTest
  @ValueSource(strings = {"titan", "titan vesta"})
  void norDoesACutBetweenTheListAndTheDeed(String takers) {
    sea = new Archipelago("earth-luna", "earth-mars", "luna-mars", "earth-titan", "earth-vesta");
    sea.found("titan");
    sea.found("vesta");
    foundAndCutMarsOff();
    sea.network.open = (_, _) -> true;
    offer("luna");
    cutMarsOff();
    addAtLuna();

    assertMarsGetsEverySerial(moveOn(takers));
  }

  /** Mars still takes Luna for the holder when Luna's tail has led it past Luna's first version. */
  @ParameterizedTest
  @ValueSource(strings = {"titan luna", "earth titan"})
  void norDoesATailThatOvertakesTheListAndTheDeed(String takers) {
    startWithTitan();
    edit(earth, 2);
    move(earth, luna);
    sea.network.lost = sent -> sent.from().equals("earth") && isBulk(sent);
    reconnect();
    sea.couriers.holdUp("mars");
    sea.network.lost = sent -> sent.to().equals("mars") && !isBulk(sent);
    Island holder = moveOn(takers);

    askEarthForTheTailAfter(0);
    sea.run(130_000);
    cutMarsOff();
    sea.network.lost = _ -> false;
    move(holder, earth);

    assertMarsGetsEverySerial(earth);
  }

  /** Mars has the version that the strand began with, which is not Titan's first. */
  @Test
  void norDoesASuffixThatIsOpenedAheadOfItsLongPapers() {
    hearOfTheOfferToLuna(0);
    cutMarsOff();
    addAtLuna();
    edit(luna, 2);
    Island titan = sea.islands.get("titan");
    luna.feeds.sendPapersApart();
    sea.network.lost = sent -> sent.from().equals("luna") && sent.to().equals("titan");
    offer("titan");
    assertThat(titan.feeds.awaitsPapers(APEX)).isTrue();
    titan.order(new FeedCommand.Open(List.of(APEX)));
    Zone export = luna.zone(FARM);
    titan.replica.entry(() -> titan.install(export));
    edit(titan, 2);

    sea.couriers.release("mars");
    sea.network.open = (from, to) -> !(from.equals("luna") && to.equals("mars"));
    sea.run(70_000);

    assertMarsGetsEverySerial(titan);
  }

  /** Mars sees the first moves, in which the zone does not change, and so no tail of it is left. */
  @ParameterizedTest
  @CsvSource({"luna, earth luna", "titan luna, titan luna", "titan luna earth, titan luna"})
  void norDoesAZoneThatComesBackUnchangedAndThenMovesOn(String seen, String unseen) {
    Island holder = moveInSight(seen);
    cutMarsOff();
    for (String name : unseen.split(" ", -1)) {
      move(holder, sea.islands.get(name));
      holder = sea.islands.get(name);
      edit(holder, 2);
    }

    assertMarsGetsEverySerial(holder);
  }

  @Test
  void norDoesAMoveThatIsHeardOfBeforeTheCopyOfAZoneThatWasListedAgain() {
    startWithTitan();
    reconnect();
    earth.edit(FARM, 1, 400, 200);
    sea.awaitEqual(FARM, earth, mars);
    cutMarsOff();
    edit(earth, 2);
    hideAndPublish(earth);
    sea.network.lost = sent -> isBulk(sent) && FeedEnvelope.decode(sent.bytes()).session() != 0;
    reconnect();
    cutMarsOff();
    sea.network.lost = _ -> false;
    edit(earth, 2);
    move(earth, luna);

    sea.couriers.release("mars");
    sea.run(70_000);
    passAnHour();

    assertMarsGetsEverySerial(luna);
  }

  /** A restored island has the next one begin so. No transaction leads to that serial. */
  @Test
  void norAreTheChangesSkippedOfAnIslandThatBeganAtALaterSerial() {
    hearOfTheOfferToLuna(2);
    cutMarsOff();
    Zone export = Ledger.Copy.of(earth.zone(FARM)).withSerial(5000).built();
    luna.replica.entry(() -> luna.install(export));
    Island titan = moveOn("titan");

    reconnect();

    sea.awaitEqual(FARM, titan, mars);
    Step oldest = mars.ledger.history(APEX, mars.ledger.oldestSequence(APEX), 1).getFirst();
    assertThat(Serials.of(oldest.soaBefore())).isEqualTo(5000);
    assertThat(mars.alarms()).isEmpty();
  }

  @Test
  void theHistoryOutlastsAZoneThatComesBackUnchanged() {
    assertMarsGetsEverySerial(moveInSight("titan luna earth titan"));
  }

  @Test
  void aQuestionThatFollowsTheLastAnswerAtOnceIsAnsweredToo() {
    startAndCutMarsOff();
    edit(earth, 2);
    move(earth, luna);
    sea.network.sent.clear();
    sea.network.silenceUnnoticed = true;

    for (int i = 0; i < 2; i++) {
      sea.network.open = (from, _) -> from.equals("mars");
      askEarthForTheTailAfter(2);
      sea.run(2000);
    }

    assertThat(sea.network.sent).filteredOn(AbsentSubscriber::isBulk).hasSize(2);
  }

  private void askEarthForTheTailAfter(long sequence) {
    var question = new Control.AskTails(List.of(Control.Place.inTail(APEX, sequence)));
    byte[] message = new Control("earth", 0, question).encode();
    mars.replica.entry(() -> mars.transport.send("earth", Transport.Channel.CONTROL, message));
  }

  private Island moveInSight(String takers) {
    startWithTitan();
    reconnect();
    edit(earth, 1);
    Island holder = earth;
    for (String name : takers.split(" ", -1)) {
      move(holder, sea.islands.get(name));
      holder = sea.islands.get(name);
      sea.run(70_000);
    }
    return holder;
  }

  @Test
  void aRefillEndsTheWaitForAGiverThatMayHaveStepsAndIsOutOfReach() {
    hearOfTheOfferToLuna(2);
    cutMarsOff();
    addAtLuna();
    luna.order(new FeedCommand.Hide(Archipelago.patterns(FARM)));
    luna.edit(FARM);
    luna.order(new FeedCommand.Publish(Archipelago.patterns(FARM)));

    sea.network.open = (from, to) -> !from.equals("earth") && !to.equals("earth");
    sea.run(900_000);
    assertThat(mars.alarms())
        .anyMatch(
            alarm -> alarm.startsWith("feed-stalled earth") && alarm.contains("refill " + FARM));

    mars.order(new FeedCommand.Refill(APEX));

    sea.awaitEqual(FARM, luna, mars);
  }

  @Test
  void theGiverIsAskedAgainSinceItMayHaveHadTheZoneBack() {
    hearOfTheOfferToLuna(2);
    cutMarsOff();
    offer("earth");
    edit(earth, 2);
    move(earth, luna);

    sea.network.open = (from, to) -> !(from.equals("earth") && to.equals("mars"));
    sea.couriers.release("mars");
    sea.run(70_000);

    assertMarsGetsEverySerial(luna);
  }

  /** An island that was ever restored adds the zone so. */
  @Test
  void theTailIsSentThoughTheNewIslandBeginsAtALaterSerial() {
    startAndCutMarsOff();
    edit(earth, 2);
    offer("luna");
    Zone export = Ledger.Copy.of(earth.zone(FARM)).withSerial(5000).built();
    luna.replica.entry(() -> luna.install(export));
    sea.run(70_000);
    List<Integer> serials = new ArrayList<>();
    mars.watch(
        zones ->
            Optional.ofNullable(zones.get(APEX))
                .map(Zone::soa)
                .map(Serials::of)
                .ifPresent(serials::add));

    reconnect();

    assertThat(serials).contains(3);
  }

  @Test
  void theVersionIsWithheldWhileItIsAwaitedAndRaisesNoAlarm() {
    hearOfTheOfferToLuna(2);
    passAnHour();

    assertThat(mars.zone(FARM).info().withheld()).isTrue();
    assertThat(mars.alarms()).isEmpty();
  }

  @Test
  void itIsShownAtItsTrueAgeWhileTheCopyIsOnItsWay() {
    hearLunasListButNoCopy();

    Zone shown = mars.zone(FARM);
    assertThat(shown.info().withheld()).isFalse();
    assertThat(shown.info().origin()).isEqualTo("luna");
    assertThat(shown.head().digest()).isEqualTo(luna.zone(FARM).head().digest());
    assertThat(mars.ageMs(FARM)).isGreaterThan(200_000);
  }

  @Test
  void butNotAtAnIslandThatMayHaveShownALaterOneBeforeARestore() {
    hearOfTheOfferToLuna(2);
    mars.restore();
    sea.run(130_000);
    sea.network.lost = AbsentSubscriber::isBulk;
    addAtLuna();
    luna.edit(FARM, 1, 30_000, 200);

    assertThat(sea.scheduler.runUntil(() -> isShownBehind(luna), 130_000)).isFalse();
  }

  private boolean isShownBehind(Island origin) {
    Zone zone = mars.zone(FARM);
    return !zone.info().withheld() && !zone.head().equals(origin.zone(FARM).head());
  }

  @ParameterizedTest
  @ValueSource(strings = {"hide", "give up", "unsubscribe", "refill"})
  void itGoesOnceNoCopyCanFollow(String order) {
    hearOfTheOfferToLuna(2);
    switch (order) {
      case "hide" -> luna.order(new FeedCommand.Hide(Archipelago.patterns(FARM)));
      case "give up" -> luna.order(new FeedCommand.GiveUp(APEX));
      case "refill" -> mars.order(new FeedCommand.Refill(APEX));
      default -> mars.order(new FeedCommand.Unsubscribe(Archipelago.patterns(FARM)));
    }
    sea.run(130_000);

    assertThat(mars.zone(FARM)).matches(zone -> zone == null || !zone.whole());
    assertThat(mars.alarms()).isEmpty();
  }

  @Test
  void anotherFileAtTheNewIslandIsNoFork() {
    hearOfTheOfferToLuna(2);

    luna.replica.entry(() -> luna.create(FARM, 9, 50));
    edit(luna, 2);

    sea.awaitEqual(FARM, luna, mars);
    assertThat(mars.alarms()).isEmpty();
  }

  /** The zone is large enough for its copy to take the bulk lane. */
  private void hearOfTheOfferToLuna(int editsBefore) {
    startWithTitan();
    reconnect();
    earth.edit(FARM, 1, 400, 200);
    sea.awaitEqual(FARM, earth, mars);
    sea.run(70_000);
    cutMarsOff();
    edit(earth, editsBefore);
    offer("luna");
    reconnect();
    mars.restart();
  }

  private void hearLunasListButNoCopy() {
    hearOfTheOfferToLuna(2);
    sea.network.lost = sent -> sent.channel() == Transport.Channel.COPY;
    addAtLuna();
    sea.run(70_000);
    mars.restart();
  }

  private void addAtLuna() {
    Zone export = earth.zone(FARM);
    luna.replica.entry(() -> luna.install(export));
    sea.run(10_000);
  }

  /** Each island changes the zone and gives it to the next. Returns the last. */
  private Island moveOn(String takers) {
    Island holder = luna;
    for (String name : takers.split(" ", -1)) {
      edit(holder, 2);
      move(holder, sea.islands.get(name));
      holder = sea.islands.get(name);
    }
    edit(holder, 2);
    return holder;
  }

  @Test
  void aRowOfTheLastReleaseIsRead() {
    record Earlier(
        String maker, Head head, List<String> holders, long generation, List<String> asked) {}
    Head head = new Head(1, 2, new byte[32], new byte[32]);
    byte[] row = Cbor.encode(new Earlier("earth", head, List.of("luna"), 7, List.of()));

    assertThat(Cbor.decode(row, Carried.class))
        .isEqualTo(new Carried("earth", head, new Moment(0, 0), List.of("luna"), 7, List.of()));
  }

  /** Earth's list of its second stay comes after Luna's, whose copy Mars has declined meanwhile. */
  @Test
  void aLateListOfAnEarlierHolderDoesNotKeepTheCopyAway() {
    startAndCutMarsOff();
    mars.order(new FeedCommand.Subscribe(Archipelago.patterns("*.earth.")));
    mars.order(new FeedCommand.Unsubscribe(Archipelago.patterns(FARM)));
    reconnect();
    cutMarsOff();
    offer("luna");
    offer("earth");
    List<StreamMessage> late = new ArrayList<>();
    sea.network.lost =
        sent -> sent.from().equals("earth") && sent.to().equals("mars") && late.add(sent);
    sea.network.open = (_, _) -> true;
    sea.run(5000);
    move(earth, luna);
    mars.order(new DirectoryCommand.Replace(earth.directory.federation()));
    sea.run(70_000);

    sea.network.lost = _ -> false;
    late.forEach(mars.transport::receive);
    assertMarsGetsEverySerial(luna);
  }

  /** Mars sees no deed of Earth's second stay, and no list of it. */
  @Test
  void theIslandThatMadeAReplicaIsAskedForASecondStayThatNobodySaw() {
    startWithTitan();
    offer("luna");
    reconnect();
    cutMarsOff();
    offer("earth");
    edit(earth, 1);
    offer("luna");
    Island titan = sea.islands.get("titan");
    move(earth, titan);
    sea.network.open = (from, to) -> !(from.equals("earth") && to.equals("mars"));
    mars.order(new DirectoryCommand.Replace(earth.directory.federation()));
    sea.run(130_000);

    assertMarsGetsEverySerial(titan);
  }

  @Test
  void aGatewayThatReloadsAfterAReplicaIsDroppedActsAsTheOthers() {
    assertThat(openingsAfterADrop(true)).isEqualTo(openingsAfterADrop(false));
  }

  /** Mars once had a local zone at the apex. */
  private long openingsAfterADrop(boolean reloads) {
    startAndCutMarsOff();
    mars.replica.entry(
        () -> {
          mars.feeds.localPlaces().take(APEX);
          mars.create(FARM, 1, 2);
        });
    mars.replica.entry(() -> mars.remove(APEX));
    edit(earth, 3);
    reconnect();
    sea.awaitEqual(FARM, earth, mars);
    cutMarsOff();
    edit(earth, 1);
    offer("luna");
    luna.replica.entry(() -> luna.create(FARM, 9, 50));
    edit(luna, 1);
    sea.network.open = (_, _) -> true;
    sea.couriers.release("mars");
    assertThat(
            sea.scheduler.runUntil(
                () -> mars.zone(FARM) == null || !mars.zone(FARM).whole(), 70_000))
        .isTrue();
    if (reloads) {
      mars.restart();
    }
    sea.network.sent.clear();
    sea.run(70_000);
    return sea.network.sent.stream()
        .filter(sent -> sent.from().equals("mars") && sent.channel() == Transport.Channel.CONTROL)
        .filter(sent -> Control.decode(sent.bytes()).body() instanceof Control.Open)
        .count();
  }
}
