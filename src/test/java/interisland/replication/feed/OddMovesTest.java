package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.dtn.directory.DirectoryCommand;
import interisland.dtn.stream.MemoryTransport.StreamMessage;
import interisland.dtn.stream.Transport;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.FeedTable;
import interisland.zone.Zone;
import interisland.zone.journal.Ledger;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No serial is skipped though a deed's papers are late or long, or pass a restored island. */
class OddMovesTest extends AbsentSubscriber {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aZonePassesThroughARestoredIsland(boolean restoredMeanwhile) {
    startWithTitan();
    edit(earth, 2);
    if (!restoredMeanwhile) {
      restoreLuna();
    }
    offer("luna");
    if (restoredMeanwhile) {
      restoreLuna();
    }
    offer("titan");
    Island titan = sea.islands.get("titan");
    Zone export = Ledger.Copy.of(earth.zone(FARM)).withSerial(100_005_000).built();
    titan.replica.entry(() -> titan.install(export));
    titan.order(new FeedCommand.Open(List.of(APEX)));
    edit(titan, 1);
    List<Integer> serials = serialsAtMars();
    reconnect();

    assertThat(serials).containsSubsequence(3, 100_005_000, 100_005_001);
    assertThat(mars.alarms()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "closed, 3, ''",
    "closed, 3, titan",
    "closed, 0, titan",
    "closed, 3, earth titan",
    "opened, 3, ''",
    "opened, 3, titan",
    "opened, 0, titan",
    "opened, 3, earth titan",
    "opened, 0, titan luna titan"
  })
  void aZoneIsAddedBeforeItsPapersAndMovesOn(String suffix, int edits, String takers) {
    startWithTitan();
    edit(earth, 2);
    addBeforeThePapers(luna, earth);
    if (suffix.equals("opened")) {
      luna.order(new FeedCommand.Open(List.of(APEX)));
    }
    edit(luna, edits);
    sea.couriers.release("luna");
    sea.run(70_000);
    luna.restart();

    Island holder = luna;
    for (String name : takers.isEmpty() ? new String[0] : takers.split(" ", -1)) {
      move(holder, sea.islands.get(name));
      holder = sea.islands.get(name);
      edit(holder, 2);
    }

    assertMarsGetsEverySerial(holder);
    passAnHour();
    assertNothingIsKept();
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 2", "true, 0"})
  void aZoneComesBackBeforeItsPapersAndMovesOn(boolean opened, int editsAway) {
    startWithTitan();
    edit(earth, 2);
    move(earth, luna);
    edit(luna, 2);
    Island titan = sea.islands.get("titan");
    move(luna, titan);
    edit(titan, editsAway);
    addBeforeThePapers(luna, titan);
    if (opened) {
      luna.order(new FeedCommand.Open(List.of(APEX)));
    }
    edit(luna, 2);
    sea.couriers.release("luna");
    sea.run(70_000);
    move(luna, titan);

    assertMarsGetsEverySerial(titan);
  }

  @Test
  void aSuffixThatAwaitsItsPapersIsNotSignedOver() {
    startWithTitan();
    edit(earth, 2);
    addBeforeThePapers(luna, earth);
    offer("titan");
    luna.order(new DirectoryCommand.Replace(earth.directory.federation()));
    sea.run(70_000);
    assertThat(luna.directory.federation().holder(APEX)).isEqualTo("luna");

    sea.couriers.release("luna");
    sea.run(70_000);
    Island titan = sea.islands.get("titan");
    Zone export = luna.zone(FARM);
    titan.replica.entry(() -> titan.install(export));
    edit(titan, 2);

    assertMarsGetsEverySerial(titan);
  }

  /** Earth would drop its copy as soon as any file was listed. */
  @ParameterizedTest
  @ValueSource(strings = {"luna", "titan"})
  void aFileThatNoPapersCanCheckMustBeForced(String name) {
    startWithTitan();
    sea.couriers.holdUp("luna");
    offer("luna");
    earth.order(new FeedCommand.Release(APEX));
    sea.offer(FARM, name);
    luna.order(new DirectoryCommand.Replace(earth.directory.federation()));
    luna.order(new FeedCommand.Open(List.of(APEX)));
    tellLunaThatThePapersAreLost();
    sea.run(70_000);
    Island taker = sea.islands.get(name);
    assertThat(taker.feeds.isAwaited(APEX)).isTrue();
    byte[] other = earth.zone("earth.").head().digest();

    assertThatThrownBy(() -> taker.feeds.isPromised(APEX, other, false))
        .hasMessageContainingAll("cannot check this file", "--force");
    assertThat(taker.feeds.isPromised(APEX, other, true)).isFalse();
  }

  @Test
  void aReleasedZoneStaysIfItsSuffixComesBackAheadOfItsPapers() {
    startAndCutMarsOff();
    edit(earth, 2);
    offer("luna");
    earth.order(new FeedCommand.Release(APEX));
    sea.couriers.holdUp("earth");
    offer("earth");
    assertThat(luna.directory.federation().holder(APEX)).isEqualTo("earth");
    earth.order(new DirectoryCommand.Replace(luna.directory.federation()));
    sea.run(70_000);
    assertThat(earth.feeds.awaitsPapers(APEX)).isTrue();
    assertThat(earth.zones().get(APEX)).isNotNull();

    sea.couriers.release("earth");
    sea.run(70_000);

    assertMarsGetsEverySerial(earth);
  }

  @Test
  void latePapersDoNotRenumberAZoneThatOthersHaveSeen() {
    startAndCutMarsOff();
    addBeforeThePapers(luna, earth);
    luna.order(new FeedCommand.Open(List.of(APEX)));
    reconnect();
    edit(luna, 2);
    long seen = mars.zone(FARM).head().sequence();
    luna.order(new FeedCommand.Hide(Archipelago.patterns(FARM)));
    sea.run(70_000);

    sea.couriers.release("luna");
    sea.run(70_000);
    luna.order(new FeedCommand.Publish(Archipelago.patterns(FARM)));

    assertThat(luna.zone(FARM).head().sequence()).isEqualTo(seen);
    sea.awaitEqual(FARM, luna, mars);
  }

  @Test
  void aZoneThatComesBackAheadOfItsLongPapersKeepsItsSequences() {
    startAndCutMarsOff();
    edit(earth, 2);
    offer("luna");
    luna.feeds.sendPapersApart();
    sea.network.open = (from, to) -> !from.equals("mars") && to.equals("luna");
    offer("earth");
    assertThat(earth.feeds.awaitsPapers(APEX)).isTrue();

    cutMarsOff();
    sea.run(70_000);

    assertMarsGetsEverySerial(earth);
  }

  /** Luna passes the suffix back before the papers that name the zone's sequence have come. */
  @Test
  void norDoLongPapersThatHaveLostTheSequenceTakeItBack() {
    sea = new Archipelago("earth-luna");
    earth = sea.found("earth");
    luna = sea.found("luna");
    earth.add(FARM, 3);
    edit(earth, 2);
    restoreLuna();
    earth.feeds.sendPapersApart();
    luna.feeds.sendPapersApart();
    sea.network.open = (_, _) -> false;
    luna.order(new FeedCommand.Subscribe(Archipelago.patterns(FARM)));
    offer("luna");
    open(luna);
    offer("earth");
    assertThat(earth.feeds.awaitsPapers(APEX)).isTrue();

    reconnect();

    assertThat(earth.feeds.awaitsPapers(APEX)).isFalse();
    assertThat(earth.zone(FARM).head().sequence()).isEqualTo(2);
  }

  /** Titan keeps its first version for Luna, and so lists one that Mars's replica is past. */
  @Test
  void aSubscriberTakesAZoneThatBeginsAgainAtALowerSequence() {
    startWithTitan();
    Island titan = sea.islands.get("titan");
    edit(earth, 2);
    restoreLuna();
    sea.network.open = (from, to) -> !from.equals("luna") && !to.equals("mars");
    luna.order(new FeedCommand.Subscribe(Archipelago.patterns(FARM)));
    sea.couriers.holdUp("luna");
    offer("luna");
    sea.offer(FARM, "titan");
    luna.order(new DirectoryCommand.Replace(earth.directory.federation()));
    tellLunaThatThePapersAreLost();
    sea.run(70_000);
    Zone export = earth.zone(FARM);
    titan.replica.entry(() -> titan.install(export));
    titan.order(new FeedCommand.Open(List.of(APEX)));
    edit(titan, 1);
    assertThat(titan.zone(FARM).head().sequence()).isEqualTo(1);

    sea.network.open = (from, _) -> !from.equals("luna");
    sea.couriers.release("mars");

    sea.awaitEqual(FARM, titan, mars);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSuffixMovesOnIfItsLongPapersWereLost(boolean deedComesLast) {
    startWithTitan();
    earth.feeds.sendPapersApart();
    sea.network.lost = sent -> sent.from().equals("earth") && sent.to().equals("luna");
    if (deedComesLast) {
      sea.couriers.holdUp("luna");
    }
    offer("luna");
    sea.network.lost = _ -> false;
    earth.transport.startOver();
    sea.couriers.release("luna");
    sea.run(70_000);
    assertThat(luna.feeds.awaitsPapers(APEX)).isFalse();

    offer("titan");

    assertThat(luna.directory.federation().holder(APEX)).isEqualTo("titan");
  }

  /** Earth's papers reach Luna after Titan's, and both before Titan's deed. */
  @Test
  void longPapersOfAnEarlierStayLeaveTheLaterOnes() {
    startWithTitan();
    earth.feeds.sendPapersApart();
    sea.islands.get("titan").feeds.sendPapersApart();
    sea.network.open = (from, to) -> !(from.equals("earth") && to.equals("luna"));
    offer("luna");
    luna.order(new FeedCommand.Open(List.of(APEX)));
    offer("titan");
    sea.couriers.holdUp("luna");
    offer("luna");
    reconnect();

    sea.couriers.release("luna");
    sea.run(70_000);

    assertThat(luna.directory.federation().holder(APEX)).isEqualTo("luna");
    assertThat(luna.feeds.awaitsPapers(APEX)).as("old-long-papers-oust-new-ones").isFalse();
  }

  @Test
  void theOnlySubscriberPassesAZoneOnAndStillGetsEveryTail() {
    startWithTitan();
    Island titan = sea.islands.get("titan");
    edit(earth, 2);
    move(earth, luna);
    edit(luna, 2);
    sea.couriers.release("mars");
    offer("mars");
    move(luna, titan);
    edit(titan, 2);

    assertMarsGetsEverySerial(titan);
  }

  /** Earth has not heard of Luna's tail, so its own does not lead there. */
  @Test
  void aSubscriberThatIsGivenTheSuffixFetchesEveryTailFirst() {
    startWithTitan();
    Island titan = sea.islands.get("titan");
    edit(earth, 2);
    move(earth, luna);
    edit(luna, 2);
    sea.network.open =
        (from, to) -> !(from.equals("luna") && to.equals("earth")) && !to.equals("mars");
    offer("mars");
    sea.network.open = (from, to) -> !(from.equals("luna") && to.equals("earth"));
    sea.couriers.release("mars");
    sea.run(130_000);
    reconnect();

    move(luna, titan);
    edit(titan, 2);

    assertMarsGetsEverySerial(titan);
  }

  /** A deed has room for the first number of zones without their followers, but not the second. */
  @ParameterizedTest
  @ValueSource(ints = {10_000, 16_000})
  void aDeedNamesVeryManyZones(int zones) {
    startAndCutMarsOff();
    reconnect();
    mars.order(new FeedCommand.Subscribe(Archipelago.patterns("*." + FARM)));
    String parent = ("x".repeat(60) + ".").repeat(3) + "y".repeat(40) + "." + FARM;
    earth.replica.entry(
        () -> {
          for (int i = 0; i < zones; i++) {
            earth.create("z" + i + "." + parent, 0, 1);
          }
        });
    sea.run(70_000);
    cutMarsOff();
    edit(earth, 2);
    move(earth, luna);
    edit(luna, 2);

    assertThat(luna.suffixes.isClosed(APEX)).isFalse();
    assertMarsGetsEverySerial(luna);
    assertThat(rows(luna, FeedTable.LONG_PAPERS)).isEmpty();
  }

  /** The second place is a later version's first copy, which no list has told of yet. */
  @ParameterizedTest
  @ValueSource(longs = {Control.Place.UNLISTED, 99})
  void allIsKeptForASubscriberWhoseFirstCopyIsOnItsWay(long id) {
    sea = new Archipelago("earth-luna", "earth-mars", "luna-mars");
    earth = sea.found("earth");
    luna = sea.found("luna");
    mars = sea.found("mars", FARM);
    sea.network.lost = AbsentSubscriber::isBulk;
    earth.add(FARM, 30_000);
    sea.run(70_000);
    assertThat(mars.zone(FARM).whole()).isFalse();
    sea.network.sent.clear();
    var kept = new Control.Keeping(List.of(new Control.Place(APEX, id, 5)));

    earth.replica.entry(
        () ->
            earth.transport.send(
                "mars", Transport.Channel.CONTROL, new Control("earth", 0, kept).encode()));
    sea.run(5000);

    assertThat(sea.network.sent)
        .filteredOn(sent -> sent.channel() == Transport.Channel.CONTROL)
        .map(sent -> Control.decode(sent.bytes()).body())
        .contains(kept)
        .noneMatch(Control.Unneeded.class::isInstance);
  }

  private void tellLunaThatThePapersAreLost() {
    long generation = luna.directory.federation().deeds().of(APEX).generation();
    byte[] answer = new Control("earth", 0, new Control.NoPapers(APEX, generation)).encode();
    luna.transport.receive(new StreamMessage("earth", "luna", Transport.Channel.CONTROL, answer));
  }

  /** Titan's first copy never reaches Mars, so only Mars's own replica can take Titan's tail. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aSubscriberThatPassesTheSuffixOnKeepsItsReplica(int edits) {
    startWithTitan();
    edit(earth, edits);
    reconnect();
    offer("mars");
    sea.network.open = (from, to) -> !(from.equals("titan") && to.equals("mars"));
    Island titan = sea.islands.get("titan");
    move(earth, titan);
    cutMarsOff();
    edit(titan, 2);
    move(titan, luna);
    assertMarsGetsEverySerial(luna);
  }

  @Test
  void aSubscriberGetsTheGiversTailThoughTheTakerIsRestored() {
    startAndCutMarsOff();
    edit(earth, 2);
    move(earth, luna);
    restoreAndAdoptLuna();
    List<Integer> serials = serialsAtMars();
    reconnect();

    assertThat(serials).contains(3);
    sea.awaitEqual(FARM, luna, mars);
    passAnHour();
    assertThat(mars.alarms()).isEmpty();
    assertNothingIsKept();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butNotIfTheTakerHasHiddenTheZone(boolean afterTheRestore) {
    startAndCutMarsOff();
    edit(earth, 2);
    move(earth, luna);
    if (afterTheRestore) {
      restoreAndAdoptLuna();
    }
    luna.order(new FeedCommand.Hide(Archipelago.patterns(FARM)));
    edit(luna, 1);
    luna.order(new FeedCommand.Publish(Archipelago.patterns(FARM)));
    if (!afterTheRestore) {
      restoreAndAdoptLuna();
    }
    sea.run(70_000);

    assertMarsIsSentNoTail();
    sea.awaitEqual(FARM, luna, mars);
  }

  private void restoreAndAdoptLuna() {
    restoreLuna();
    earth.order(new FeedCommand.Adopt("luna"));
    passAnHour();
  }
}
