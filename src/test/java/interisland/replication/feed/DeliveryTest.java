package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.dtn.stream.Transport;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.Copies;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.feed.wire.FeedTable;
import interisland.replication.feed.wire.StoredMap;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;
import interisland.zone.Zones;
import interisland.zone.journal.Draft;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeliveryTest {
  private final Archipelago sea = new Archipelago("earth-mars");
  private final Island earth = sea.found("earth");
  private final Island mars = sea.found("mars", "earth.", "*.earth.");

  /** Runs for a while, and checks what lookups would see after every step. */
  private void throughout(long millis, Runnable check) {
    sea.scheduler.runUntil(
        () -> {
          check.run();
          return false;
        },
        millis);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theFirstPartsOfACopyLeaveBeforeItsLastIsMade(boolean makerRestarts) {
    sea.awaitEqual("earth", earth, mars);
    int kept = keptCopies();
    earth.add("big.earth", 200_000);
    BooleanSupplier begun =
        () -> {
          earth.feeds.lead(); // here a whole copy is made between two of the leader's own turns
          return sea.network.sent.stream()
              .anyMatch(sent -> sent.channel() == Transport.Channel.COPY);
        };
    assertThat(sea.scheduler.runUntil(begun, 60_000)).isTrue();
    assertThat(keptCopies()).isEqualTo(kept);
    earth.edit("big.earth");
    if (makerRestarts) {
      earth.restart();
    }
    sea.awaitEqual("big.earth", earth, mars);
    assertThat(keptCopies()).isEqualTo(kept + 1);
  }

  private int keptCopies() {
    earth.feeds.flush();
    return new StoredMap<>(
            earth.replica.state.store(), FeedTable.COPIES.key("earth"), Copies.Kept.class)
        .keys()
        .size();
  }

  @Test
  void fillsByACopyAndThenAppliesEverySerialThroughTheWrap() {
    earth.replica.entry(() -> earth.create("wrap.earth", 10, -3));
    sea.awaitEqual("wrap.earth", earth, mars);
    for (int i = 0; i < 6; i++) {
      earth.edit("wrap.earth");
      sea.run(70);
    }
    sea.awaitEqual("wrap.earth", earth, mars);
    assertThat(mars.ledger.history(Name.of("wrap.earth"), 0, 1 << 20))
        .extracting(step -> step.delta().serial())
        .containsExactly(-2, -1, 0, 1, 2, 3);
    sea.run(6000);
    assertThat(earth.feeds.trace(Name.of("wrap.earth"), 0).confirmed())
        .containsExactly("earth", "mars");
    assertThat(mars.alarms()).isEmpty();
  }

  @Test
  void aStreamOfChangesSharesFourMessagesASecond() {
    sea.awaitEqual("earth", earth, mars);
    sea.run(1000);
    sea.network.sent.clear();
    for (int i = 0; i < 1000; i++) {
      earth.edit("earth");
      sea.run(2);
    }
    sea.awaitEqual("earth", earth, mars);
    assertThat(sea.network.sent)
        .filteredOn(message -> message.channel() == Transport.Channel.DELTA)
        .hasSizeBetween(8, 10);
  }

  @Test
  void sendsALargeCopyInPartsWhileItsZoneChangesAndBothEndsRestart() {
    earth.add("big.earth", 90_000);
    for (int i = 0; i < 60; i++) {
      earth.edit("big.earth");
      sea.run(13);
      if (i % 9 == 0) {
        (i % 2 == 0 ? earth : mars).restart();
      }
    }
    sea.awaitEqual("big.earth", earth, mars);
    assertThat(sea.network.sent)
        .filteredOn(message -> message.channel() == Transport.Channel.COPY)
        .hasSizeBetween(3, 8);
    assertThat(mars.alarms()).isEmpty();
  }

  @Test
  void stagesATransactionLargerThanAMessage() {
    sea.awaitEqual("earth", earth, mars);

    List<Zone> versions = new ArrayList<>(List.of(earth.zone("earth")));
    earth.edit("earth", 1, 12_000, 250);
    versions.add(earth.zone("earth"));
    Head middle = earth.zone("earth").head();
    earth.edit("earth");
    versions.add(earth.zone("earth"));
    List<Head> seen = new ArrayList<>();
    mars.watch(zones -> seen.add(zones.get(Name.of("earth")).head()));
    throughout(
        5000,
        () -> {
          Zone shown = mars.zone("earth");
          assertThat(versions)
              .as("no step shows a part of the transaction")
              .anyMatch(zone -> zone.head().equals(shown.head()) && zone.size() == shown.size());
        });
    assertThat(seen).containsExactly(middle, earth.zone("earth").head());
    assertThat(sea.network.sent)
        .as("its pieces have the priority of the transactions that follow it")
        .filteredOn(message -> message.bytes().length > 100_000)
        .hasSizeGreaterThan(10)
        .allMatch(message -> message.channel() == Transport.Channel.DELTA);
  }

  @Test
  void joinsTheMessagesOfOneNamesHugeEditAndLetsOtherZonesPassALargeTransaction() {
    earth.add("small.earth", 1);
    sea.awaitEqual("small.earth", earth, mars);
    sea.awaitEqual("earth", earth, mars);
    Random random = new Random(1);
    List<Rr> adds =
        Stream.generate(() -> new Rr(Name.of("big.earth"), 731, 60, new byte[60_000]))
            .limit(50)
            .toList();
    adds.forEach(record -> random.nextBytes(record.data()));
    earth.replica.entry(
        () -> {
          Draft draft = earth.ledger.draft(Name.of("earth"));
          draft.apply(
              new Delta(Serials.with(draft.soa(), Serials.of(draft.soa()) + 1), List.of(), adds));
          earth.ledger.commit(draft);
        });
    sea.awaitEqual("earth", earth, mars);
    assertThat(mars.zone("earth").at(Name.of("big.earth"))).hasSize(50);

    long before = mars.zone("earth").head().sequence();
    earth.edit("earth", 1, 12_000, 250);
    earth.edit("small.earth");
    List<Zones> views = new ArrayList<>();
    mars.watch(views::add);
    sea.awaitEqual("earth", earth, mars);
    assertThat(views)
        .anyMatch(
            zones ->
                zones.get(Name.of("small.earth")).head().sequence() == 1
                    && zones.get(Name.of("earth")).head().sequence() == before);
  }

  @Test
  void aSmallZoneIsCurrentAndFreshWhileALargeOneDrains() {
    earth.add("small.earth", 2);
    sea.awaitEqual("small.earth", earth, mars);
    sea.network.open = (from, to) -> false;
    earth.edit("earth", 3000, 10, 100);
    earth.edit("small.earth");
    sea.skippedMs += 3 * Archipelago.BOUND_MS;
    sea.run(1000);
    assertThat(mars.ageMs("small.earth")).isGreaterThan(Archipelago.BOUND_MS);
    List<Zones> seen = new ArrayList<>();
    List<Long> behind = new ArrayList<>();
    mars.watch(seen::add);
    mars.watch(_ -> behind.add(mars.feeds.status().origins().getFirst().transactionsBehind()));
    sea.network.open = (from, to) -> true;
    sea.awaitEqual("earth", earth, mars);
    Zones early = seen.get(3);
    Zone small = early.get(Name.of("small.earth"));
    Zone large = early.get(Name.of("earth"));
    assertThat(small.head().sequence()).isEqualTo(1);
    assertThat(large.head().sequence()).isLessThan(1500);
    assertThat(behind.get(3)).isEqualTo(3000 - large.head().sequence());
    assertThat(mars.feeds.status().origins().getFirst().transactionsBehind()).isZero();
    assertThat(early.ageMs(small, sea.now())).isLessThan(1000);
    assertThat(early.ageMs(large, sea.now())).isGreaterThan(Archipelago.BOUND_MS);
    assertThat(mars.ageMs("earth")).isLessThan(2000);
  }

  @Test
  void manySmallZonesCostAFewBytesEachAndIdleOnesNothing() {
    int zones = 4500;
    earth.replica.entry(
        () -> IntStream.range(0, zones).forEach(i -> earth.create("z" + i + ".earth", 1, 1)));
    sea.run(20_000);
    assertThat(mars.feeds.status().origins().getFirst().zonesWhole()).isEqualTo(zones + 1);
    sea.network.sent.clear();
    IntStream.range(0, zones).forEach(i -> earth.edit("z" + i + ".earth", 1, 0, 0));
    sea.run(70_000);
    assertThat(mars.zones().all())
        .allMatch(zone -> zone.apex().labels() == 1 || zone.head().sequence() == 1);
    assertThat(sea.bytes("earth", "mars")).isLessThan(zones);
    mars.order(new FeedCommand.Refill(Name.of("z1.earth")));
    sea.run(20_000);
    assertThat(mars.ledger.oldestSequence(Name.of("z1.earth"))).isEqualTo(1);
    assertThat(mars.ledger.oldestSequence(Name.of("z999.earth"))).as("the others go on").isZero();
    sea.network.sent.clear();
    sea.run(600_000);
    assertThat(sea.bytes("earth", "mars") + sea.bytes("mars", "earth")).isLessThan(1200);
    assertThat(mars.ageMs("z7.earth")).isLessThan(61_000);
  }

  @Test
  void anOriginsFastClockCannotMakeAZoneLookFresh() {
    earth.clockErrorMs = 3_600_000;
    sea.awaitEqual("earth", earth, mars);
    sea.run(1000);
    sea.network.open = (from, to) -> false;
    sea.run(100_000);
    assertThat(mars.ageMs("earth")).isBetween(100_000L, 102_000L);
  }

  @Test
  void passesOnAPrimarysConfirmationAndAZonesOwnBound() {
    Name apex = Name.of("earth");
    long confirmed = sea.now() - 500_000;
    earth.replica.entry(
        () -> {
          earth.replica.state.zones().setInfo(apex, new ZoneInfo("earth", 400_000, confirmed));
          earth.feeds.infoChanged(apex);
        });
    sea.run(61_000);
    assertThat(mars.zone("earth").info()).isEqualTo(new ZoneInfo("earth", 400_000, confirmed));
    long again = sea.now();
    earth.replica.entry(
        () -> {
          earth.replica.state.zones().setInfo(apex, new ZoneInfo("earth", 400_000, again));
          earth.feeds.infoChanged(apex);
        });
    sea.run(61_000);
    assertThat(mars.zone("earth").info().confirmedAt()).isEqualTo(again);
  }

  @Test
  void followsZonesThatAreAddedReplacedAndRemoved() {
    earth.add("new.earth", 2);
    earth.edit("new.earth");
    sea.awaitEqual("new.earth", earth, mars);
    earth.add("new.earth", 7);
    sea.awaitEqual("new.earth", earth, mars);
    earth.replica.entry(() -> earth.ledger.remove(Name.of("new.earth")));
    sea.run(1000);
    assertThat(mars.zone("new.earth")).isNull();
    assertThat(mars.alarms()).isEmpty();
  }

  @Test
  void followsAZoneListOnRequest() {
    sea.run(1000);
    assertThat(earth.zones().claim(Name.of("x.mars")).listed()).isFalse();
    earth.replica.entry(() -> earth.feeds.follow("mars"));
    sea.run(1000);
    assertThat(earth.zones().claim(Name.of("x.mars")).listed()).isTrue();
    assertThat(earth.zone("mars").whole()).isFalse();
  }

  @Test
  void unsubscribingLeavesAPartialReplicaAtItsSequenceAndSubscribingFillsItAgain() {
    earth.edit("earth", 4, 1, 1);
    sea.awaitEqual("earth", earth, mars);
    mars.order(new FeedCommand.Unsubscribe(Archipelago.patterns("earth.")));
    assertThat(mars.zone("earth").whole()).isFalse();
    assertThat(mars.zone("earth").head().sequence()).isEqualTo(4);
    sea.run(1000);
    assertThat(earth.feeds.status().subscribers().getFirst().zoneCount()).isZero();
    earth.edit("earth");
    assertThat(mars.order(new FeedCommand.Subscribe(Archipelago.patterns("earth.")))).isTrue();
    sea.awaitEqual("earth", earth, mars);
    assertThatThrownBy(() -> mars.order(new FeedCommand.Subscribe(Archipelago.patterns("pluto."))))
        .hasMessageContaining("no other island");
    assertThatThrownBy(
            () -> mars.order(new FeedCommand.Unsubscribe(Archipelago.patterns("x.earth."))))
        .hasMessageContaining("not among");
  }

  @Test
  void aCopyOlderThanThePartialReplicaIsWithheldUntilItCatchesUp() {
    sea.awaitEqual("earth", earth, mars);
    mars.order(new FeedCommand.Unsubscribe(Archipelago.patterns("earth.")));
    earth.edit("earth", 5, 1, 1);
    Zone ahead = earth.zone("earth");
    mars.replica.entry(
        () ->
            mars.replica
                .state
                .zones()
                .advance(ahead.apex(), ahead.soa(), new Head(1, 5, new byte[0], new byte[0])));
    mars.order(new FeedCommand.Subscribe(Archipelago.patterns("earth.")));
    List<Zone> seen = new ArrayList<>();
    mars.watch(zones -> seen.add(zones.get(ahead.apex())));
    throughout(
        5000,
        () -> {
          Zone zone = mars.zone("earth");
          assertThat(zone.info().withheld() || zone.head().sequence() == 5).isTrue();
        });
    sea.awaitEqual("earth", earth, mars);
    assertThat(seen).extracting(zone -> zone.head().sequence()).containsExactly(0L, 5L);
    assertThat(seen.getLast().info().withheld()).as("until the transactions were in").isTrue();
  }

  @Test
  void refillsOnOrderWithoutEverWithholding() {
    sea.awaitEqual("earth", earth, mars);
    earth.edit("earth", 5, 1, 1);
    sea.awaitEqual("earth", earth, mars);
    mars.order(new FeedCommand.Refill(Name.of("earth")));
    assertThat(sea.scheduler.runUntil(() -> mars.zone("earth").info().withheld(), 3000)).isFalse();
    assertThat(mars.ledger.oldestSequence(Name.of("earth"))).isEqualTo(5);
  }

  @Test
  void keepsHistoryForASilentSubscriberAndSaysSoUntilItIsDismissed() {
    sea.awaitEqual("earth", earth, mars);
    sea.network.open = (from, to) -> false;
    for (int i = 0; i < 8; i++) {
      earth.edit("earth", 50, 100, 250);
    }
    sea.skippedMs += Inspector.SILENCE_ALARM_MS;
    sea.run(40_000);
    assertThat(earth.ledger.oldestSequence(Name.of("earth"))).isZero();
    assertThat(earth.alarms()).singleElement().asString().startsWith("history-held mars");
    earth.order(new FeedCommand.Dismiss("mars"));
    sea.run(40_000);
    assertThat(earth.alarms()).isEmpty();
    assertThat(earth.ledger.oldestSequence(Name.of("earth"))).isPositive();
    sea.network.open = (from, to) -> true;
    sea.awaitEqual("earth", earth, mars);
  }
}
