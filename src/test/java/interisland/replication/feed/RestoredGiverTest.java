package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.replication.feed.model.FeedCommand;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A tail that is in the giver's backup outlives its restore, and still leaks nothing. */
class RestoredGiverTest extends AbsentSubscriber {
  @Test
  void theSubscriberGetsEverySerialOnceItHasAdopted() {
    moveWhileMarsIsAway();
    earth.restore();

    reconnectAndAdopt("earth");

    assertMarsGetsEverySerial(luna);
    assertNothingIsKept();
  }

  @Test
  void soItDoesIfItWasAlreadyWaitingForTheTail() {
    moveWhileMarsIsAway();
    sea.network.lost = AbsentSubscriber::isBulk;
    reconnect();
    cutMarsOff();
    sea.network.lost = _ -> false;
    earth.restore();

    reconnectAndAdopt("earth");

    assertMarsGetsEverySerial(luna);
  }

  @Test
  void andIfTheIslandInBetweenTwoMovesWasRestored() {
    startWithTitan();
    edit(earth, 2);
    move(earth, luna);
    edit(luna, 3);
    move(luna, sea.islands.get("titan"));
    luna.restore();
    sea.run(70_000);
    earth.order(new FeedCommand.Adopt("luna"));

    assertMarsGetsEverySerial(sea.islands.get("titan"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noTailIsSentIfTheZoneWasHiddenAfterTheBackup(boolean publishedAgain) {
    moveWhileMarsIsAway();
    sea.network.open = (_, _) -> false;
    luna.order(new FeedCommand.Hide(Archipelago.patterns(FARM)));
    if (publishedAgain) {
      luna.edit(FARM);
      luna.order(new FeedCommand.Publish(Archipelago.patterns(FARM)));
    }
    earth.restore();

    assertMarsIsSentNoTail(
        () -> {
          sea.network.open = (from, to) -> !from.equals("luna") && !to.equals("luna");
          sea.couriers.release("mars");
          sea.run(130_000);
          mars.order(new FeedCommand.Adopt("earth"));
          sea.run(130_000);
          reconnect();
        });
    assertThat(mars.zone(FARM)).matches(zone -> zone == null || !zone.info().withheld());
  }

  private void moveWhileMarsIsAway() {
    startAndCutMarsOff();
    edit(earth, 5);
    move(earth, luna);
    edit(luna, 2);
  }

  private void reconnectAndAdopt(String origin) {
    reconnect();
    mars.order(new FeedCommand.Adopt(origin));
  }
}
