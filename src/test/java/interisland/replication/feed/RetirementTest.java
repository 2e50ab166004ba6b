package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An island that gave a zone away is not removed while a subscriber may need its tail. */
class RetirementTest extends AbsentSubscriber {
  @Test
  void theTakerHoldsBackTheGiversRemovalUntilEverySubscriberHasItsTail() {
    startAndCutMarsOff();
    edit(earth, 10);
    move(earth, luna);
    assertThatThrownBy(() -> luna.feeds.retirement().requireDispensable("earth"))
        .hasMessageContaining("such as mars");
    luna.feeds.retirement().requireDispensable("mars");

    assertMarsGetsEverySerial(luna);
    sea.run(70_000);
    luna.feeds.retirement().requireDispensable("earth");
  }

  @Test
  void orUntilItsOwnReplicaHasIt() {
    startAndCutMarsOff();
    reconnect();
    luna.order(new FeedCommand.Subscribe(Archipelago.patterns(FARM)));
    sea.awaitEqual(FARM, earth, luna);
    mars.order(new FeedCommand.Unsubscribe(Archipelago.patterns(FARM)));
    sea.run(70_000);
    sea.network.open = (from, to) -> !from.equals("earth") || !to.equals("luna");
    edit(earth, 3);
    offer("luna");

    assertThatThrownBy(() -> luna.feeds.retirement().requireDispensable("earth"))
        .hasMessageContaining("such as luna");

    reconnect();
    luna.feeds.retirement().requireDispensable("earth");
  }

  @ParameterizedTest
  @ValueSource(strings = {"vesta", "vesta titan", "vesta earth"})
  void soDoesAnAuthorityThatIsNotTheTaker(String takers) {
    giveToLunaAmongFive();
    edit(luna, 10);
    Island holder = luna;
    for (String name : takers.split(" ", -1)) {
      move(holder, sea.islands.get(name));
      holder = sea.islands.get(name);
    }
    sea.islands.values().forEach(Island::restart);
    assertThat(objectionTo("luna")).contains("such as mars");

    assertMarsGetsEverySerial(holder);
    sea.network.open = (from, to) -> !from.equals("luna") && !to.equals("luna");
    assertThat(objectionTo("luna")).isNull();
  }

  @Test
  void anAnswerFromBeforeTheLastDeedDoesNotCount() {
    giveToLunaAmongFive();
    Island vesta = sea.islands.get("vesta");
    move(luna, vesta);
    assertMarsGetsEverySerial(vesta);
    sea.run(70_000);
    cutMarsOff();
    assertThat(objectionTo("luna")).isNull();
    move(vesta, luna);
    edit(luna, 3);

    sea.network.lost = sent -> sent.from().equals("luna") && sent.to().equals("earth");
    move(luna, vesta);
    assertThat(objectionTo("luna")).contains("luna has yet to say");

    sea.network.lost = _ -> false;
    earth.order(new FeedCommand.AskGiver("luna"));
    sea.run(10_000);
    assertThat(objectionTo("luna")).contains("such as mars");
  }

  @Test
  void subscribersThatLackNothingHoldUpNoRemoval() {
    giveToLunaAmongFive();
    assertMarsGetsEverySerial(luna);

    move(luna, sea.islands.get("vesta"));

    assertThat(objectionTo("luna")).isNull();
  }

  private void giveToLunaAmongFive() {
    sea = new Archipelago("earth-luna", "earth-mars", "luna-mars", "earth-vesta", "earth-titan");
    sea.found("vesta");
    sea.found("titan");
    foundAndCutMarsOff();
    move(earth, luna);
  }

  /** Why the authority refuses to remove an island, or null if it does not. */
  private String objectionTo(String island) {
    Throwable refusal = catchThrowable(() -> earth.feeds.retirement().requireDispensable(island));
    return refusal == null ? null : refusal.getMessage();
  }
}
