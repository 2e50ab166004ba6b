package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.dtn.stream.MemoryTransport.StreamMessage;
import interisland.dtn.stream.Transport;
import interisland.federation.Party;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.feed.wire.Choice;
import interisland.replication.feed.wire.Control;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HubTest {
  private final Archipelago sea = new Archipelago("earth-hub", "hub-ceres", "hub-vesta");

  @Test
  void eachLinkCarriesAFeedOnceAndConfirmationsMerge() {
    Island earth = sea.found("earth");
    Island hub = sea.found("hub");
    Island ceres = sea.found("ceres", "earth.");
    Island vesta = sea.found("vesta", "earth.");
    sea.awaitEqual("earth", earth, hub, ceres, vesta);
    sea.network.sent.clear();
    earth.edit("earth", 2000, 5, 50);
    sea.awaitEqual("earth", earth, hub, ceres, vesta);
    assertThat(sea.bytes("earth", "ceres")).isZero();
    assertThat(sea.bytes("earth", "hub")).isLessThan(sea.bytes("hub", "ceres") * 11 / 10);
    sea.network.open = (from, to) -> !from.equals("vesta") && !to.equals("vesta");
    earth.edit("earth");
    sea.awaitEqual("earth", earth, ceres);
    sea.run(15_000);
    FeedStatus.Trace trace = earth.feeds.trace(Name.of("earth"), 2002);
    assertThat(trace.confirmed()).containsExactly("ceres", "earth", "hub");
    assertThat(trace.waiting()).containsExactly("vesta");
  }

  /** An upstream at 0.7 reads so many patterns as every zone. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHubWithOverAThousandPatternsCopiesOnlyTheirZones(boolean upstreamReadsAll) {
    if (!upstreamReadsAll) {
      sea.network.damage = HubTest::asReadBy07;
    }
    Island earth = sea.found("earth");
    Island hub = sea.found("hub");
    Island ceres = sea.found("ceres", zones(0));
    Island vesta = sea.found("vesta", zones(1));
    List.of("z0.earth", "z1.earth").forEach(apex -> earth.add(apex, 3));
    earth.add("archive.earth", 3);
    sea.awaitEqual("z0.earth", earth, hub, ceres);
    sea.awaitEqual("z1.earth", earth, hub, vesta);
    earth.add("later.earth", 3);
    sea.run(30_000);
    sea.network.sent.clear();
    earth.edit("archive.earth", 10, 100, 250);
    earth.edit("z0.earth");
    sea.awaitEqual("z0.earth", earth, hub, ceres);
    sea.run(30_000);
    assertThat(List.of("archive.earth", "later.earth")).noneMatch(apex -> hub.zone(apex).whole());
    assertThat(sea.bytes("earth", "hub")).isLessThan(20_000);

    ceres.order(new FeedCommand.Subscribe(Archipelago.patterns("archive.earth.")));
    sea.awaitEqual("archive.earth", earth, hub, ceres);
    assertThat(List.of(earth, hub, ceres)).allMatch(island -> island.alarms().isEmpty());
  }

  private static String[] zones(int first) {
    return IntStream.range(0, 501)
        .mapToObj(n -> "z" + (first + 2 * n) + ".earth.")
        .toArray(String[]::new);
  }

  private static StreamMessage asReadBy07(StreamMessage message) {
    if (!message.to().equals("earth") || message.channel() != Transport.Channel.CONTROL) {
      return message;
    }
    Control control = Control.decode(message.bytes());
    Control.Body body =
        switch (control.body()) {
          case Control.Open open ->
              new Control.Open(
                  new Choice(open.patterns()).patterns(),
                  open.epoch(),
                  open.beat(),
                  open.root(),
                  open.positions(),
                  open.more());
          case Control.Widen widen -> new Control.Widen(new Choice(widen.patterns()).patterns());
          default -> control.body();
        };
    byte[] bytes = new Control(control.origin(), control.session(), body).encode();
    return new StreamMessage(message.from(), message.to(), message.channel(), bytes);
  }

  @Test
  void aHubBeginsToPassOnTwoLargeTransactionsLongBeforeBothAreWhole() {
    Island earth = sea.found("earth");
    Island hub = sea.found("hub");
    Island ceres = sea.found("ceres", "*.earth.");
    List<String> zones = List.of("a.earth", "b.earth");
    zones.forEach(apex -> earth.add(apex, 1));
    zones.forEach(apex -> sea.awaitEqual(apex, earth, hub, ceres));
    sea.network.bytesPerSecond = 100_000;
    sea.network.sent.clear();

    long began = sea.now();
    zones.forEach(apex -> earth.edit(apex, 1, 6000, 250));
    assertThat(sea.scheduler.runUntil(() -> sea.bytes("hub", "ceres") > 50_000, 120_000)).isTrue();
    long firstPassedOn = sea.now() - began;
    zones.forEach(apex -> sea.awaitEqual(apex, earth, hub));
    long bothWhole = sea.now() - began;
    // One after the other, the first would be whole in half of the time.
    assertThat(firstPassedOn).isLessThan(bothWhole * 2 / 3);
  }

  @Test
  void aStreamOfChangesIsAcknowledgedSeldomAndItsEndSoon() {
    Island earth = sea.found("earth");
    Island hub = sea.found("hub", "earth.");
    sea.awaitEqual("earth", earth, hub);
    sea.run(40_000);
    sea.network.sent.clear();
    for (int second = 0; second < 100; second++) {
      earth.edit("earth");
      sea.run(1000);
    }
    sea.run(6000);
    assertThat(sea.network.sent)
        .filteredOn(message -> message.from().equals("hub"))
        .hasSizeBetween(4, 6);
    assertThat(earth.feeds.trace(Name.of("earth"), 101).confirmed()).contains("hub");
  }

  @Test
  void aHubPassesOnLargeTransactionsWhileEveryoneRestarts() {
    Island earth = sea.found("earth");
    Island hub = sea.found("hub");
    Island ceres = sea.found("ceres", "earth.");
    sea.awaitEqual("earth", earth, hub, ceres);
    earth.edit("earth", 3, 1, 4);
    earth.edit("earth", 2, 12_000, 250);
    earth.edit("earth", 3, 1, 4);
    for (Island island : List.of(hub, ceres)) {
      BooleanSupplier partWay = () -> island.ledger.piece(Name.of("earth"), 4, 1) != null;
      sea.network.open = (_, to) -> !to.equals(island.name) || !partWay.getAsBoolean();
      assertThat(sea.scheduler.runUntil(partWay, 60_000)).isTrue();
      assertThat(island.zone("earth").head().sequence()).isEqualTo(3);
      List.of(earth, hub, ceres).forEach(Island::restart);
    }
    sea.network.open = (_, _) -> true;
    sea.awaitEqual("earth", earth, hub, ceres);
    assertThat(ceres.ledger.oldestSequence(Name.of("earth"))).isZero();
    assertThat(ceres.alarms()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyOfManyPartsPassesAHubWhoseBackgroundWorkIsLostOrNot(boolean restarts) {
    Island earth = sea.found("earth");
    Island hub = sea.found("hub");
    Island ceres = sea.found("ceres", "big.earth.");
    earth.add("big.earth", 40_000);
    long[] position = {0};

    BooleanSupplier installed =
        () -> {
          if (restarts && hub.replica.state.position() != position[0]) {
            position[0] = hub.replica.state.position();
            hub.restart();
          }
          return hub.shows("big.earth", earth.zone("big.earth").head());
        };
    assertThat(sea.scheduler.runUntil(installed, 60_000)).isTrue();

    sea.awaitEqual("big.earth", earth, hub, ceres);
    assertThat(sea.network.sent)
        .filteredOn(sent -> sent.to().equals("hub") && sent.channel() == Transport.Channel.COPY)
        .hasSizeGreaterThan(1);
    assertThat(hub.alarms()).isEmpty();
  }

  @Test
  void aNewIslandWritesAtOnceToThoseThatWouldTakeItsFeedFromIt() {
    Archipelago chain = new Archipelago("earth-hub", "hub-ceres");
    List.of("earth", "hub", "ceres").forEach(chain::found);

    chain.run(2000);

    assertThat(chain.bytes("earth", "hub")).isPositive();
    assertThat(chain.bytes("earth", "ceres")).isZero();
  }

  @Test
  void aLateSubscriberGetsTheOriginsCopyAndASubsetThroughTheHub() {
    Island earth = sea.found("earth");
    Island hub = sea.found("hub", "*.earth.");
    IntStream.range(0, 20).forEach(i -> earth.add("z" + i + ".earth", 3));
    sea.run(2000);
    Island ceres = sea.found("ceres", "z7.earth.", "z12.earth.");
    for (int round = 0; round < 100; round++) {
      IntStream.range(0, 20).forEach(i -> earth.edit("z" + i + ".earth"));
      sea.run(90);
    }
    sea.awaitEqual("z7.earth", earth, hub, ceres);
    sea.awaitEqual("z12.earth", earth, hub, ceres);
    assertThat(ceres.zone("z8.earth").whole()).isFalse();
    assertThat(ceres.alarms()).isEmpty();
  }

  @Test
  void aNewUpstreamGoesOnFromWhereTheOldOneStopped() {
    Island earth = sea.found("earth");
    Island hub = sea.found("hub", "earth.");
    Island ceres = sea.found("ceres", "earth.");
    Island vesta = sea.found("vesta", "earth.");
    sea.awaitEqual("earth", earth, hub, ceres, vesta);
    sea.network.open = (from, to) -> !to.equals("ceres");
    earth.edit("earth", 30, 1, 1);
    sea.run(1000);
    sea.replan(Archipelago.federation("earth-hub", "earth-vesta", "vesta-ceres"));
    earth.edit("earth", 30, 1, 1);
    sea.network.open = (from, to) -> true;
    sea.awaitEqual("earth", earth, hub, ceres, vesta);
    assertThat(ceres.ledger.oldestSequence(Name.of("earth"))).isZero();
    sea.run(15_000);
    assertThat(earth.feeds.trace(Name.of("earth"), 61).confirmed()).hasSize(4);
    // The old upstream is let go once a heartbeat shows that the new one is current.
    sea.run(60_000);
    assertThat(hub.feeds.status().subscribers()).isEmpty();
    assertThat(earth.feeds.trace(Name.of("earth"), 61).confirmed()).hasSize(4);
  }

  @Test
  void goesToTheOriginForHistoryThatANewUpstreamLacksAndThenReturns() {
    Island earth = sea.found("earth");
    Island hub = sea.found("hub");
    Island ceres = sea.found("ceres", "earth.");
    Island vesta = sea.found("vesta");
    sea.awaitEqual("earth", earth, hub, ceres);
    sea.network.open = (from, to) -> !to.equals("ceres");
    for (int i = 0; i < 8; i++) {
      earth.edit("earth", 50, 100, 250);
    }
    sea.run(20_000);
    sea.replan(Archipelago.federation("earth-hub", "earth-vesta", "vesta-ceres"));
    sea.run(20_000);
    List<Long> sequences = new ArrayList<>();
    ceres.watch(zones -> sequences.add(zones.get(Name.of("earth")).head().sequence()));
    sea.network.open = (from, to) -> true;
    sea.awaitEqual("earth", earth, vesta, ceres);
    assertThat(sequences).as("it came in segments, not as a copy").hasSizeGreaterThan(20);
    assertThat(ceres.feeds.status().origins().getFirst().upstream()).isEqualTo("earth");
    sea.skippedMs += 3_600_000;
    sea.run(130_000);
    assertThat(ceres.feeds.status().origins().getFirst().upstream()).isEqualTo("vesta");
    assertThat(earth.feeds.status().subscribers())
        .extracting(FeedStatus.Downstream::island)
        .doesNotContain("ceres");
    earth.edit("earth");
    sea.awaitEqual("earth", earth, ceres);
  }

  @Test
  void seededIslandsNeedNoMessageBeforeTheFirstPush() {
    Map<String, List<ZonePattern>> patterns =
        Map.of("ceres", Archipelago.patterns("earth."), "earth", Archipelago.patterns("*."));
    List<SeedZone> zones = new ArrayList<>();
    for (Party party : sea.federation.parties()) {
      for (String apex : List.of("sub." + party.name(), party.name())) {
        zones.add(
            new SeedZone(
                party.name(),
                Name.of(apex),
                Archipelago.BOUND_MS,
                () -> Archipelago.zone(apex, 3, 1)));
      }
    }
    for (Party party : sea.federation.parties()) {
      Island island = sea.new Island(party.name());
      island.replica.entry(
          () -> {
            island.create(party.name(), 3, 1);
            island.create("sub." + party.name(), 3, 1);
            island.feeds.seed(patterns, zones, _ -> island.directory.federation(), sea::keyring);
          });
      island.restart();
    }
    Island earth = sea.islands.get("earth");
    Island ceres = sea.islands.get("ceres");
    assertThat(ceres.shows("earth", earth.zone("earth").head())).isTrue();
    assertThat(ceres.ageMs("earth")).isZero();
    assertThat(ceres.zone("sub.earth").whole()).isFalse();
    assertThat(ceres.zones().claim(Name.of("earth")).listed()).isTrue();
    earth.edit("earth");
    ceres.edit("sub.ceres");
    sea.run(500);
    assertThat(ceres.shows("earth", earth.zone("earth").head())).isTrue();
    assertThat(earth.shows("sub.ceres", ceres.zone("sub.ceres").head())).isTrue();
    sea.run(130_000);
    assertThat(ceres.ageMs("earth")).isLessThan(61_000);
    assertThat(sea.network.sent)
        .filteredOn(message -> message.channel() == Transport.Channel.CONTROL)
        .allMatch(message -> Control.decode(message.bytes()).body() instanceof Control.Acknowledge);
  }
}
