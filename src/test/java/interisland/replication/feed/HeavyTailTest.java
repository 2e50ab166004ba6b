package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.zone.NameRoom;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change in a tail that a subscriber has no room for stops the zone, and is no fork. */
class HeavyTailTest extends AbsentSubscriber {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theZoneGoesOnOnceThereIsRoom(boolean movedTwice) {
    Island holder = stopMars(movedTwice);
    mars.order(new FeedCommand.Retry(APEX));
    sea.run(70_000);
    requireStopped();

    mars.replica.entry(() -> mars.ledger.setNameRoom(NameRoom.ANY));
    assertMarsGetsEverySerial(holder);
  }

  @Test
  void aRefillSkipsIt() {
    Island holder = stopMars(true);
    mars.order(new FeedCommand.Refill(APEX));
    sea.awaitEqual(FARM, holder, mars);
    sea.run(5000);
    assertThat(mars.alarms()).isEmpty();
  }

  private Island stopMars(boolean movedTwice) {
    startWithTitan();
    mars.replica.entry(() -> mars.ledger.setNameRoom(new NameRoom(10_000)));
    Island maker = movedTwice ? luna : earth;
    if (movedTwice) {
      move(earth, luna);
    }
    edit(maker, 1);
    List<String> heavy =
        IntStream.range(0, 100)
            .mapToObj(i -> "keys.farm.earth. 60 IN TXT " + "x".repeat(200) + i)
            .toList();
    maker.change(FARM, List.of(), heavy.toArray(String[]::new));
    maker.change(FARM, heavy);
    Island holder = sea.islands.get("titan");
    move(maker, holder);
    reconnect();
    mars.restart();
    passAnHour();
    requireStopped();
    return holder;
  }

  private void requireStopped() {
    assertThat(mars.alarms())
        .singleElement()
        .asString()
        .startsWith("zone-stopped")
        .contains("too large for the heap", "refill " + FARM);
  }
}
