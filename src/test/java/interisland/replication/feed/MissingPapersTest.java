package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dtn.directory.DirectoryCommand;
import interisland.federation.trust.CheapCurves;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.feed.wire.FeedTable;
import interisland.zone.Zone;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deed's papers reach its taker in the end, and the next deed waits for them. */
class MissingPapersTest extends AbsentSubscriber {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMoveIsCalledOffAtAnIslandThatHasNoPapersYet(boolean restored) {
    startAndCutMarsOff();
    edit(earth, 2);
    if (restored) {
      restoreLuna();
    }
    sea.couriers.holdUp("luna");
    offer("luna");
    offer("earth");
    luna.order(new DirectoryCommand.Replace(earth.directory.federation()));
    open(luna);
    sea.run(70_000);
    assertThat(luna.directory.federation().holder(APEX)).isEqualTo("luna");

    sea.couriers.release("luna");
    sea.run(70_000);
    assertThat(earth.suffixes.outdatedZones()).isEmpty();
    assertMarsGetsEverySerial(earth);
  }

  /** The statement never comes, as when its key has been retired. */
  @Test
  void theGiverSendsThemAgainUnderItsPresentKey() {
    startAndCutMarsOff();
    edit(earth, 2);
    sea.couriers.holdUp("luna");
    offer("luna");
    earth.order(new DirectoryCommand.Rotate(CheapCurves.key("earth's next").privateText()));
    sea.couriers.release("mars");
    sea.run(70_000);
    earth.order(new DirectoryCommand.Retire(true));
    earth.restart();
    luna.order(new DirectoryCommand.Replace(earth.directory.federation()));
    Zone export = earth.zone(FARM);
    luna.replica.entry(() -> luna.install(export));
    edit(luna, 3);

    sea.asksPastCouriers = true;
    sea.run(70_000);
    assertThat(luna.suffixes.closed()).isEmpty();
    assertMarsGetsEverySerial(luna);
  }

  @Test
  void papersThatComeTwiceUndoNoOrder() {
    startAndCutMarsOff();
    earth.order(new FeedCommand.Hide(Archipelago.patterns(FARM)));
    sea.asksPastCouriers = true;
    addBeforeThePapers(luna, earth);
    sea.run(70_000);
    luna.order(new FeedCommand.Publish(Archipelago.patterns(FARM)));

    sea.couriers.release("luna");
    sea.run(70_000);
    assertThat(luna.feeds.isHidden(APEX)).isFalse();
  }

  @Test
  void aGiverThatWasRestoredAfterTheOfferStillHasThem() {
    startWithTitan();
    edit(earth, 2);
    move(earth, luna);
    sea.couriers.holdUp("luna", "titan");
    offer("titan");
    luna.transport.startOver();
    sea.couriers.release("luna");
    sea.run(70_000);
    offer("earth");
    Island titan = sea.islands.get("titan");
    titan.order(new DirectoryCommand.Replace(earth.directory.federation()));
    sea.run(70_000);
    assertThat(titan.directory.federation().holder(APEX)).isEqualTo("titan");

    sea.couriers.release("titan");
    sea.run(70_000);
    assertThat(earth.feeds.isPromised(APEX, luna.zone(FARM).head().digest(), false)).isTrue();
  }

  @Test
  void aSuffixMovesOnClosedIfItsGiverHasLostThem() {
    startWithTitan();
    earth.feeds.sendPapersApart();
    sea.network.lost = sent -> sent.from().equals("earth") && sent.to().equals("luna");
    offer("luna");
    earth.replica.entry(
        () -> earth.replica.state.store().deletePrefix(FeedTable.GIVEN_PAPERS.key().toBytes()));
    sea.network.lost = _ -> false;
    offer("titan");
    assertThat(luna.directory.federation().holder(APEX)).isEqualTo("luna");

    passAnHour();
    assertThat(sea.islands.get("titan").suffixes.closed()).containsExactly(APEX);
  }

  @Test
  void theyAreKeptOnlyUntilTheSuffixMovesOn() {
    startWithTitan();
    move(earth, luna);
    assertThat(rows(earth, FeedTable.GIVEN_PAPERS)).isNotEmpty();
    move(luna, sea.islands.get("titan"));
    assertThat(rows(earth, FeedTable.GIVEN_PAPERS)).isEmpty();
  }
}
