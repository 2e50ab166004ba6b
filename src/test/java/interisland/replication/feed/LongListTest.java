package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.dns.Name;
import interisland.dtn.stream.MemoryTransport.StreamMessage;
import interisland.dtn.stream.Transport;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.feed.model.FeedEvent;
import interisland.replication.feed.model.ToldList;
import interisland.replication.feed.wire.FeedEnvelope;
import interisland.replication.feed.wire.FeedMessage;
import interisland.zone.Claim;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A zone list that is too long for one command is taken in slices. */
class LongListTest {
  private static final int ZONES = 6000;
  private static final String FIRST = name(0);
  private static final String LAST = name(ZONES - 1);

  private final Archipelago sea = new Archipelago("earth-hub", "hub-mars");
  private final Island earth = sea.found("earth");
  private final Island hub = sea.found("hub");
  private Island mars;

  private static String name(int index) {
    return "zone-%05d.earth.".formatted(index);
  }

  private static void fill(Island origin, int from, int to) {
    origin.replica.entry(
        () -> IntStream.range(from, to).forEach(i -> origin.create(name(i), 0, 100)));
  }

  private static int listed(Island island) {
    return (int)
        island.zones().all().stream().filter(zone -> zone.info().origin().equals("earth")).count();
  }

  /**
   * Runs an entry at a time, restarts the hub at each change of its zones' number, and gives the
   * largest change.
   */
  private int runUntil(BooleanSupplier done, Runnable check) {
    int[] countAndLargest = {listed(hub), 0};
    long[] position = {0};
    BooleanSupplier watch =
        () -> {
          if (hub.replica.state.position() == position[0]) {
            return done.getAsBoolean();
          }
          position[0] = hub.replica.state.position();
          check.run();
          int change = Math.abs(listed(hub) - countAndLargest[0]);
          if (change > 0) {
            countAndLargest[0] = listed(hub);
            countAndLargest[1] = Math.max(countAndLargest[1], change);
            hub.restart();
          }
          return done.getAsBoolean();
        };
    assertThat(sea.scheduler.runUntil(watch, 300_000)).isTrue();
    return countAndLargest[1];
  }

  @Test
  void aListThatWouldNotFitTheSmallestGatewayIsRefusedUntilItHasMoreMemory() {
    hub.order(new FeedCommand.SetNameRoom("small", 1 << 20));
    fill(earth, 0, ZONES);
    hub.order(new FeedCommand.Subscribe(Archipelago.patterns(FIRST)));
    sea.run(60_000);
    assertThat(listed(hub)).isZero();
    assertThat(hub.alarms()).singleElement().asString().contains("needs more memory");

    sea.network.sent.clear();
    sea.run(600_000);
    assertThat(sea.bytes("earth", "hub"))
        .as("the list is not sent again and again")
        .isLessThan(5000);

    hub.order(new FeedCommand.SetNameRoom("small", Long.MAX_VALUE));
    sea.skippedMs += 3_600_000;
    sea.awaitEqual(FIRST, earth, hub);
  }

  @Test
  void soIsOneThatGrowsPastItLittleByLittle() {
    hub.order(new FeedCommand.SetNameRoom("small", 1 << 20));
    hub.order(new FeedCommand.Subscribe(Archipelago.patterns(FIRST)));
    for (int from = 0; from < ZONES; from += 1000) {
      fill(earth, from, from + 1000);
      sea.run(30_000);
    }
    assertThat(listed(hub)).isBetween(4000, 5000);
    assertThat(hub.alarms()).anyMatch(alarm -> alarm.contains("needs more memory"));
  }

  private void subscribe() {
    fill(earth, 0, ZONES);
    mars = sea.found("mars", FIRST, LAST);
  }

  @Test
  void aFirstListComesInSlicesAndCountsOnlyOnceItIsWhole() {
    subscribe();

    int largest =
        runUntil(
            () -> mars.shows(LAST, earth.zone(LAST).head()),
            () -> {
              Claim claim = hub.zones().claim(Name.of("earth"));
              assertThat(!claim.listed() || listed(hub) == ZONES + 1).isTrue();
            });

    assertThat(largest).isLessThanOrEqualTo(ToldList.ZONES_A_SLICE);
    assertThat(listed(mars)).isEqualTo(ZONES + 1);
    sea.awaitEqual(FIRST, earth, hub, mars);
    assertThat(hub.alarms()).isEmpty();
  }

  @Test
  void aZoneThatANewEpochListsUnderAnotherNumberIsNeverAbsent() {
    subscribe();
    sea.awaitEqual(LAST, earth, hub, mars);
    Island rebuilt = sea.found("earth");
    rebuilt.replica.entry(rebuilt.feeds::restored);
    fill(rebuilt, ZONES / 2, ZONES + ZONES / 2);
    sea.run(70_000);
    assertThat(hub.feeds.adoptionLoss("earth").removed()).as("of those that it holds").isOne();

    hub.order(new FeedCommand.Adopt("earth"));
    int largest =
        runUntil(
            () -> hub.shows(LAST, rebuilt.zone(LAST).head()),
            () -> {
              assertThat(hub.zone(LAST).whole()).isTrue();
              assertThat(hub.zone(name(ZONES - 2))).isNotNull();
            });

    assertThat(largest).isLessThanOrEqualTo(ToldList.ZONES_A_SLICE);
    assertThat(hub.zone(FIRST)).isNull();
    sea.run(70_000);
    mars.order(new FeedCommand.Adopt("earth"));
    sea.awaitEqual(LAST, rebuilt, mars);
    assertThat(listed(mars)).isEqualTo(ZONES + 1);
  }

  @Test
  void aZoneThatIsBehindNeverLooksAsFreshAsTheHeartbeat() {
    subscribe();
    sea.awaitEqual(LAST, earth, hub, mars);
    sea.network.open = (_, _) -> false;
    sea.skippedMs += 3_600_000;
    earth.edit(LAST);
    fill(earth, ZONES, 2 * ZONES);
    sea.network.open = (_, _) -> true;

    runUntil(
        () -> hub.shows(LAST, earth.zone(LAST).head()),
        () ->
            assertThat(hub.shows(LAST, earth.zone(LAST).head()) || hub.ageMs(LAST) >= 3_600_000)
                .isTrue());

    assertThat(hub.ageMs(FIRST)).isLessThan(60_000);
    sea.awaitEqual(LAST, earth, mars);
    assertThat(listed(mars)).isEqualTo(2 * ZONES + 1);
  }

  /** Updates are applied only between two log entries. */
  @Test
  @KnownBug("order-about-every-zone")
  void anOrderAboutEveryZoneIsCarriedOutInSlices() {
    fill(earth, 0, ZONES);
    Map<Long, Integer> zonesByEntry = new HashMap<>();
    earth
        .feeds
        .events()
        .listen(
            FeedEvent.HidingChanged.class,
            _ -> zonesByEntry.merge(earth.replica.state.position(), 1, Integer::sum));

    earth.order(new FeedCommand.Hide(Archipelago.patterns("*.earth.")));
    sea.run(5000);

    assertThat(zonesByEntry.values().stream().mapToInt(zones -> zones).sum()).isEqualTo(ZONES);
    assertThat(Collections.max(zonesByEntry.values()))
        .as("order-about-every-zone")
        .isLessThanOrEqualTo(ToldList.ZONES_A_SLICE);
  }

  @Test
  void aListThatItsOriginDidNotSignLeavesNoTrace() {
    sea.network.damage =
        message -> {
          FeedEnvelope old =
              message.channel() == Transport.Channel.DELTA
                  ? FeedEnvelope.decode(message.bytes())
                  : null;
          if (old == null
              || !(FeedMessage.decode(old.body()) instanceof FeedMessage.Bulletin told)) {
            return message;
          }
          byte[] body =
              new FeedMessage.Bulletin(
                      told.beat(),
                      true,
                      told.entries().subList(0, ZONES),
                      List.of(),
                      told.timeline())
                  .encode();
          byte[] bytes =
              new FeedEnvelope("earth", old.session(), old.after(), false, body).encode();
          return new StreamMessage(message.from(), message.to(), message.channel(), bytes);
        };
    subscribe();
    sea.run(5000);

    assertThat(listed(hub)).isZero();
    assertThat(hub.alarms()).singleElement().asString().contains("not what earth signed");
    sea.network.damage = message -> message;
    sea.awaitEqual(LAST, earth, hub, mars);
  }
}
