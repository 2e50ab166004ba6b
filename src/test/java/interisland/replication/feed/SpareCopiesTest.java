package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A hub gives an outpost its first copy of a zone while the origin is cut off. */
class SpareCopiesTest {
  private final Archipelago sea = new Archipelago("earth-hub", "hub-rover");
  private Island earth;
  private Island hub;
  private Island rover;

  @ParameterizedTest
  @ValueSource(ints = {3, 60_000})
  void theCopyThatFilledTheHubIsKept(int names) {
    start();
    earth.add("earth", names);
    earth.edit("earth");

    roverGetsTheZoneInACut();
  }

  @Test
  void aCopyThatHasAgedIsReplacedAndFreesItsHistory() {
    start();
    for (int i = 0; i < 8; i++) {
      earth.edit("earth", 200, 10, 250);
      sea.awaitEqual("earth", earth, hub);
      sea.run(20_000);
    }

    roverGetsTheZoneInACut();
    assertThat(rover.ledger.oldestSequence(Name.of("earth"))).isPositive();
  }

  @Test
  void copiesReturnAsSoonAsADiskThatWasFullHasAmpleRoom() {
    start();
    fillHubForAWhile();

    roverGetsTheZoneInACut();
  }

  @Test
  void aDiskThatFillsAgainFetchesNoCopyThatDay() {
    start();
    earth.add("earth", 5000);
    sea.awaitEqual("earth", earth, hub);
    long first = fillHubForAWhile();

    assertThat(fillHubForAWhile()).isLessThan(first / 2);
  }

  /** Returns how many bytes the hub has had from Earth meanwhile. */
  private long fillHubForAWhile() {
    long before = sea.bytes("earth", "hub");
    hub.replica.diskNearlyFull = true;
    sea.run(20_000);
    hub.replica.diskNearlyFull = false;
    sea.run(120_000);
    return sea.bytes("earth", "hub") - before;
  }

  @Test
  void aHubThatKeptNoneAsksOnceForAnIdleZone() {
    earth = sea.found("earth");
    hub = sea.found("hub", "earth.");
    hub.feeds.keepCopies(false);
    rover = sea.found("rover");
    earth.add("earth", 5000);
    sea.awaitEqual("earth", earth, hub);
    sea.run(20_000);
    long copy = sea.bytes("earth", "hub");

    hub.feeds.keepCopies(true);
    sea.run(600_000);

    assertThat(sea.bytes("earth", "hub")).isBetween(copy * 3 / 2, copy * 5 / 2);
    roverGetsTheZoneInACut();
  }

  @Test
  void aHubThatIsToldToKeepNoneDropsItsCopies() {
    start();
    hub.feeds.keepCopies(false);
    sea.run(20_000);

    subscribeInACut();
    sea.run(120_000);

    assertThat(rover.shows("earth", earth.zone("earth").head())).isFalse();
    sea.network.open = (_, _) -> true;
    sea.awaitEqual("earth", earth, rover);
  }

  @Test
  void anIslandWithNobodyBehindItAsksForNone() {
    earth = sea.found("earth");
    hub = sea.found("hub");
    rover = sea.found("rover", "earth.");
    earth.add("earth", 5000);
    sea.awaitEqual("earth", earth, rover);
    long copy = sea.bytes("hub", "rover");

    sea.run(600_000);

    assertThat(sea.bytes("hub", "rover")).isLessThan(copy * 3 / 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 60_000})
  void aSeededHubHasItsCopyBeforeAnyMessage(int names) {
    sea.network.open = (_, _) -> false;
    List<SeedZone> zones =
        List.of(
            new SeedZone(
                "earth",
                Name.of("earth"),
                Archipelago.BOUND_MS,
                () -> Archipelago.zone("earth", names, 1)));
    for (String name : List.of("earth", "hub", "rover")) {
      Island island = sea.new Island(name);
      island.replica.entry(
          () -> {
            island.create(name, name.equals("earth") ? names : 3, 1);
            island.feeds.seed(
                Map.of("hub", Archipelago.patterns("earth.")),
                zones,
                _ -> sea.federation,
                sea::keyring);
          });
    }
    earth = sea.islands.get("earth");
    hub = sea.islands.get("hub");
    rover = sea.islands.get("rover");

    subscribeInACut();
    sea.awaitEqual("earth", earth, rover);

    sea.network.open = (_, _) -> true;
    earth.edit("earth");
    sea.awaitEqual("earth", earth, rover);
    assertThat(rover.alarms()).isEmpty();
  }

  private void start() {
    earth = sea.found("earth");
    hub = sea.found("hub", "earth.");
    rover = sea.found("rover");
    sea.awaitEqual("earth", earth, hub);
  }

  private void roverGetsTheZoneInACut() {
    sea.awaitEqual("earth", earth, hub);
    sea.run(20_000);
    hub.restart();
    subscribeInACut();
    sea.awaitEqual("earth", earth, rover);
  }

  private void subscribeInACut() {
    sea.network.open = (from, to) -> !from.equals("earth") && !to.equals("earth");
    rover.order(new FeedCommand.Subscribe(Archipelago.patterns("earth.")));
  }
}
