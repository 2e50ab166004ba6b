package interisland.replication.feed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.dtn.stream.MemoryTransport.StreamMessage;
import interisland.federation.Federation;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.feed.wire.Control;
import interisland.zone.Head;
import interisland.zone.journal.Ledger;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An origin keeps an island's history while that island changes its upstream, or loses it. */
class HandoverTest {
  private static final Name EARTH = Name.of("earth");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewHubWithoutTheZoneDoesNotEndTheOldSession(boolean restarts) {
    Archipelago sea = new Archipelago("earth-hub", "earth-ceres");
    Island earth = sea.found("earth");
    earth.add("news.earth", 3);
    Island hub = sea.found("hub", "news.earth.");
    Island ceres = sea.found("ceres", "earth.");
    sea.awaitEqual("earth", earth, ceres);
    sea.network.open = (_, to) -> !to.equals("ceres");
    sea.run(70_000);

    sea.network.open = (from, to) -> !from.equals("earth") && !to.equals("earth");
    sea.replan(Archipelago.federation("earth-hub", "hub-ceres"));
    sea.run(70_000);
    if (restarts) {
      List.of(earth, hub, ceres).forEach(Island::restart);
    }
    outgrowHistory(earth);
    sea.network.open = (from, _) -> from.equals("ceres");
    sea.run(10_000);

    assertSkipsNothing(sea, earth, ceres);
    sea.skippedMs += 3_600_000;
    sea.run(200_000);
    assertThat(subscribers(earth)).containsExactly("hub");
  }

  @Test
  void aHubSkipsNoSerialWhenTheIslandBehindItLeavesAndReturns() {
    Archipelago sea = new Archipelago("earth-hub", "hub-ceres");
    Island earth = sea.found("earth");
    Island hub = sea.found("hub");
    Island ceres = sea.found("ceres", "earth.");
    sea.awaitEqual("earth", earth, hub, ceres);
    Set<Integer> serials = new TreeSet<>(Set.of(Serials.of(hub.zone("earth").soa())));
    hub.watch(
        zones ->
            zones.all().stream()
                .filter(zone -> zone.whole() && zone.apex().equals(Name.of("earth")))
                .forEach(zone -> serials.add(Serials.of(zone.soa()))));

    sea.replan(Archipelago.federation("earth-hub", "earth-ceres"));
    sea.run(130_000);
    for (int i = 0; i < 3; i++) {
      earth.edit("earth");
      sea.awaitEqual("earth", earth, ceres);
    }
    sea.replan(Archipelago.federation("earth-hub", "hub-ceres"));
    sea.awaitEqual("earth", earth, hub, ceres);
    assertThat(serials).containsExactly(1, 2, 3, 4);
  }

  @Test
  void aHubGivesAZoneUpIfTheIslandReturnsWithoutIt() {
    Archipelago sea = new Archipelago("earth-hub", "hub-ceres");
    Island earth = sea.found("earth");
    Island hub = sea.found("hub");
    Island ceres = sea.found("ceres", "earth.");
    sea.awaitEqual("earth", earth, hub, ceres);
    sea.replan(Archipelago.federation("earth-hub", "earth-ceres"));
    sea.run(130_000);
    hub.restart();
    ceres.order(new FeedCommand.Unsubscribe(Archipelago.patterns("earth.")));
    assertThat(hub.zone("earth").whole()).isTrue();
    assertThat(hub.feeds.status().origins())
        .flatMap(FeedStatus.Origin::departed)
        .containsExactly("ceres");

    sea.replan(Archipelago.federation("earth-hub", "hub-ceres"));
    sea.run(130_000);

    assertThat(hub.zone("earth").whole()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"near", "ceres"})
  void hubsThatSwapAndSwapBackHoldNothingForEachOther(String subscriber) {
    Archipelago sea = swapHubs(subscriber);
    swapBack(sea);
    assertThat(sea.islands.values())
        .filteredOn(island -> !island.name.equals("ceres"))
        .allMatch(island -> island.ledger.oldestSequence(EARTH) == 0);

    unsubscribe(sea, subscriber);

    assertNoHubHoldsTheZone(sea);
  }

  @Test
  void norDoTheyIfTheSubscriptionEndsBeforeTheOldSessions() {
    Archipelago sea = swapHubs("near");
    sea.network.open = (from, _) -> !from.equals("earth");
    swapBack(sea);
    unsubscribe(sea, "near");

    sea.network.open = (_, _) -> true;
    sea.run(130_000);

    assertNoHubHoldsTheZone(sea);
  }

  @Test
  @KnownBug("swapped-hubs-hold-zone")
  void norDoTheyIfTheSubscriptionEndsWhileTheyAreSwapped() {
    Archipelago sea = swapHubs("near");
    unsubscribe(sea, "near");

    swapBack(sea);

    assertNoHubHoldsTheZone(sea);
  }

  private static Archipelago swapHubs(String subscriber) {
    Archipelago sea = new Archipelago("earth-far", "far-mid", "mid-near", "near-ceres");
    Island earth = sea.found("earth");
    for (String name : List.of("far", "mid", "near", "ceres")) {
      var _ = name.equals(subscriber) ? sea.found(name, "earth.") : sea.found(name);
    }
    sea.run(130_000);
    sea.replan(Archipelago.federation("earth-near", "far-mid", "mid-near", "near-ceres"));
    sea.run(130_000);
    earth.edit("earth");
    return sea;
  }

  private static void swapBack(Archipelago sea) {
    sea.replan(Archipelago.federation("earth-far", "far-mid", "mid-near", "near-ceres"));
    sea.run(130_000);
  }

  private static void unsubscribe(Archipelago sea, String island) {
    requireNonNull(sea.islands.get(island))
        .order(new FeedCommand.Unsubscribe(Archipelago.patterns("earth.")));
    sea.run(130_000);
  }

  private static void assertNoHubHoldsTheZone(Archipelago sea) {
    assertThat(List.of("far", "mid", "near"))
        .as("swapped-hubs-hold-zone")
        .noneMatch(hub -> requireNonNull(sea.islands.get(hub)).zone("earth").whole());
  }

  @Test
  void aHubThatHasGivenUpAZoneDoesNotMakeAReturningIslandSkip() {
    assertThat(copiedAfterAReturnToTheHub()).isEmpty();
  }

  private static List<Name> copiedAfterAReturnToTheHub() {
    Archipelago sea = new Archipelago("earth-hub", "hub-ceres");
    Island earth = sea.found("earth");
    Island hub = sea.found("hub");
    Island ceres = sea.found("ceres", "earth.");
    sea.awaitEqual("earth", earth, hub, ceres);
    sea.replan(Archipelago.federation("earth-hub", "earth-ceres"));
    sea.run(130_000);
    hub.order(new FeedCommand.Dismiss("ceres"));
    sea.run(10_000);
    assertThat(hub.zone("earth").whole()).isFalse();
    sea.network.open = (_, to) -> !to.equals("ceres");
    sea.run(70_000);

    sea.network.open = (from, to) -> !from.equals("earth") && !to.equals("earth");
    sea.replan(Archipelago.federation("earth-hub", "hub-ceres"));
    sea.run(70_000);
    outgrowHistory(earth);
    sea.network.open = (from, _) -> from.equals("ceres");
    sea.run(10_000);

    return copiedOnceLinksOpen(sea, earth, ceres);
  }

  @Test
  void theOldSessionLastsUntilTheOriginHasHeardByWayOfEveryHub() {
    Archipelago sea = new Archipelago("earth-far", "far-near", "earth-ceres");
    Island earth = sea.found("earth");
    sea.found("far");
    Island near = sea.found("near", "earth.");
    Island ceres = sea.found("ceres", "earth.");
    sea.awaitEqual("earth", earth, near, ceres);

    sea.network.open = (from, to) -> !(from.equals("far") && to.equals("earth"));
    sea.replan(Archipelago.federation("earth-far", "far-near", "near-ceres"));
    sea.run(200_000);
    assertThat(subscribers(earth)).containsExactly("ceres", "far");
    sea.islands.values().forEach(Island::restart);

    sea.network.open = (_, _) -> true;
    sea.run(10_000);
    assertThat(subscribers(earth)).containsExactly("far");
  }

  @ParameterizedTest
  @ValueSource(strings = {"removed", "routed round and removed", "rebuilt"})
  void aHubThatIsLostBeforeItsReportCostsNoSerial(String fate) {
    Archipelago sea = new Archipelago("earth-hub", "hub-ceres", "hub-vesta");
    Island earth = sea.found("earth");
    Island vesta = sea.found("vesta", "earth.");
    sea.found("hub", "earth.");
    Island ceres = sea.found("ceres");
    sea.awaitEqual("earth", earth, vesta);
    vesta.order(new FeedCommand.Unsubscribe(Archipelago.patterns("earth.")));
    sea.run(60_000);
    sea.network.open = (from, to) -> !from.equals("earth") && !to.equals("earth");
    sea.network.lost = sent -> sent.from().equals("hub") && sent.to().equals("earth");
    ceres.order(new FeedCommand.Subscribe(Archipelago.patterns("earth.")));
    sea.awaitEqual("earth", earth, ceres);

    sea.network.open = (from, to) -> !from.equals("ceres") && !to.equals("ceres");
    sea.network.lost = sent -> sent.from().equals("hub");
    if (fate.equals("rebuilt")) {
      sea.network.lost = _ -> false;
      sea.found("hub", "earth.");
      sea.run(60_000);
    } else {
      if (fate.startsWith("routed")) {
        sea.replan(Archipelago.federation("earth-hub", "earth-ceres", "earth-vesta"));
      }
      earth.restart();
      sea.islands.remove("hub");
      sea.replan(without("hub", sea.federation));
    }
    outgrowHistory(earth);
    sea.run(60_000);
    assertThat(subscribers(earth)).contains("ceres");

    assertSkipsNothing(sea, earth, ceres);
    sea.skippedMs += 3_600_000;
    sea.run(200_000);
    assertThat(earth.ledger.oldestSequence(EARTH)).as("no stand-in is left").isPositive();
  }

  @Test
  void theOriginKeepsTheHistoryAfterACopyThatAHubKeeps() {
    Archipelago sea = new Archipelago("earth-hub", "hub-ceres");
    Island earth = sea.found("earth");
    earth.add("big.earth", 100);
    Island hub = sea.found("hub");
    Island ceres = sea.found("ceres", "big.earth.");
    sea.awaitEqual("big.earth", earth, hub, ceres);
    sea.run(60_000);
    sea.network.sent.clear();

    earth.edit("big.earth");
    sea.run(60_000);

    assertThat(sea.network.sent)
        .filteredOn(sent -> sent.from().equals("hub") && sent.to().equals("earth"))
        .map(sent -> (Control.Acknowledge) Control.decode(sent.bytes()).body())
        .flatMap(Control.Acknowledge::zones)
        .isNotEmpty()
        .allSatisfy(zone -> assertThat(zone.confirmed()).containsEntry("hub?", 0L));
    assertThat(earth.feeds.status().subscribers().getFirst().backlogBytes()).isZero();
  }

  @Test
  void anOpeningThatIsCutShortHoldsUpNobodyAndKeepsItsHistory() {
    Archipelago sea = new Archipelago("earth-luna", "earth-ceres");
    Island earth = sea.found("earth");
    earth.replica.entry(
        () ->
            IntStream.range(0, Control.MAX_POSITIONS)
                .forEach(i -> earth.create("z" + i + ".earth", 0, 1)));
    earth.add("last.earth", 3);
    Island luna = sea.found("luna", "last.earth.");
    Island ceres = sea.found("ceres", "*.earth.");
    sea.awaitEqual("last.earth", earth, luna, ceres);
    sea.run(60_000);
    List<StreamMessage> held = new ArrayList<>();
    sea.network.lost =
        sent ->
            sent.from().equals("ceres")
                && !(Control.decode(sent.bytes()).body() instanceof Control.Open open
                    && open.more())
                && held.add(sent);
    ceres.order(new FeedCommand.Refill(Name.of("z1.earth")));
    sea.run(5000);
    assertThat(held).isNotEmpty();

    IntStream.range(0, 300).forEach(i -> earth.edit("z" + i + ".earth"));
    earth.edit("last.earth", 50, 100, 250);
    sea.awaitEqual("last.earth", earth, luna);
    sea.run(60_000);
    assertThat(earth.ledger.oldestSequence(Name.of("last.earth"))).isZero();

    sea.network.lost = _ -> false;
    held.forEach(earth.transport::receive);
    sea.awaitEqual("last.earth", earth, ceres);
  }

  @Test
  void aCloseThatRestsOnALostHubsWordEndsNothing() {
    Archipelago sea = new Archipelago("earth-hub", "earth-ceres");
    Island earth = sea.found("earth");
    Island hub = sea.found("hub", "earth.");
    Island ceres = sea.found("ceres", "earth.");
    sea.awaitEqual("earth", earth, hub, ceres);
    List<StreamMessage> late = new ArrayList<>();
    sea.network.lost =
        sent ->
            sent.from().equals("ceres")
                && Control.decode(sent.bytes()).body().equals(new Control.Close(false))
                && late.add(sent);
    sea.replan(Archipelago.federation("earth-hub", "hub-ceres"));
    assertThat(sea.scheduler.runUntil(() -> !late.isEmpty(), 130_000)).isTrue();

    sea.network.lost = _ -> false;
    sea.network.open = (from, to) -> !from.equals("ceres") && !to.equals("ceres");
    sea.found("hub", "earth.");
    outgrowHistory(earth);
    sea.run(60_000);
    late.forEach(earth.transport::receive);

    assertSkipsNothing(sea, earth, ceres);
    sea.skippedMs += 3_600_000;
    sea.run(200_000);
    assertThat(subscribers(earth)).containsExactly("hub");
  }

  /** Commits more than is kept for IXFR, which is little for each of many zones. */
  private static void outgrowHistory(Island earth) {
    for (int i = 0; i < 300; i++) {
      earth.add("z" + i + ".earth", 0);
      earth.edit("z" + i + ".earth");
    }
    earth.edit("earth", 50, 100, 250);
  }

  private static void assertSkipsNothing(Archipelago sea, Island earth, Island island) {
    assertThat(copiedOnceLinksOpen(sea, earth, island)).isEmpty();
  }

  private static List<Name> copiedOnceLinksOpen(Archipelago sea, Island earth, Island island) {
    List<Name> copied = new ArrayList<>();
    island.ledger.listen(
        new Ledger.Listener() {
          @Override
          public void committed(Name apex, Head before, Ledger.Owners owners) {}

          @Override
          public void replaced(Name apex) {
            copied.add(apex);
          }
        });
    sea.network.open = (_, _) -> true;
    sea.awaitEqual("earth", earth, island);
    return copied;
  }

  private static Federation without(String party, Federation federation) {
    return new Federation(
        federation.parties().stream().filter(each -> !each.name().equals(party)).toList(),
        federation.contacts().stream()
            .filter(each -> !each.from().equals(party) && !each.to().equals(party))
            .toList());
  }

  private static List<String> subscribers(Island island) {
    return island.feeds.status().subscribers().stream().map(FeedStatus.Downstream::island).toList();
  }
}
