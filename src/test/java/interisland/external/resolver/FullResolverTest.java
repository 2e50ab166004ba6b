package interisland.external.resolver;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import interisland.dtn.stream.Transport;
import interisland.replication.partial.wire.NameRequest;
import interisland.replication.partial.wire.Turn;
import interisland.ticket.Island;
import interisland.zone.lookup.Answer.Status;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which names give way at a resolver's limit of 100. */
class FullResolverTest extends WayOutRig {
  private int hosts = 1;

  @ParameterizedTest
  @ValueSource(strings = {"held by Earth", "held by both", "on its way", "awaited by a host"})
  void aPreloadedNameStaysWithAllThatItNeeds(String before) {
    publish(
        "www.earth. 5 IN CNAME shop.earth.",
        "shop.earth. 5 IN MX 1 mx.earth.",
        "mx.earth. 5 IN A 10.0.0.1");
    switch (before) {
      case "held by Earth" -> fetch(earth, "www.earth.", "mx.earth.");
      case "held by both" -> fetch(mars, "www.earth.");
      case "on its way" -> {
        broken.add("www.earth.");
        mars.ask("www.earth.");
        world.settle();
        broken.clear();
      }
      default -> {
        world.link(false);
        mars.ask("www.earth.");
      }
    }
    mars.replica.entry(
        () ->
            outsideOf(mars).apply(new OutsideCommand.Preload(List.of(Name.of("www.earth")), true)));
    world.link(true);
    world.scheduler.runFor(15_000);

    world.link(false);
    askOnceEach(150);

    assertThat(List.of("www.earth.", "shop.earth.", "mx.earth.")).allMatch(this::isHeld);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 1_000_000})
  void aNewNamePushesOutTheOldestHoweverMuchItsHostHasAsked(int earlierTickets) {
    mars.partials.allowRelated(0);
    askOnceEach(100);

    want("www.earth.", earlierTickets);
    world.scheduler.runFor(15_000);

    assertThat(mars.lookUp("www.earth.").status()).isEqualTo(Status.OK);
    assertThat(isHeld("n2.earth.")).isFalse();
  }

  @Test
  void aFloodTakesOnlyItsSmallShare() {
    askOnceEach(100);
    IntStream.range(0, 500).forEach(i -> want("junk" + i + ".earth.", 1000 + i));
    world.scheduler.runFor(15_000);

    assertThat(earth.zone("earth").names())
        .filteredOn(name -> name.toString().startsWith("n"))
        .hasSize(94);
  }

  @ParameterizedTest
  @ValueSource(strings = {"www.earth.", "mx.earth."})
  void aNameInUseOutlastsLaterOnes(String name) {
    publish("www.earth. 5 IN MX 1 mx.earth.", "mx.earth. 5 IN A 10.0.0.1");
    fetch(mars, "www.earth.");
    askOnceEach(90);
    world.skippedMs += 3_600_000;
    earth.replica.entry(() -> outside.used(Name.of(name)));

    askOnceEach(50);

    assertThat(isHeld(name)).isTrue();
  }

  @Test
  void firstNamesOfTheLastReleaseGiveWayOnlyToLeaveOthersASmallShare() {
    earth.replica.entry(
        () -> outside.apply(new OutsideCommand.Preload(List.of(Name.of("www.earth")), false)));
    world.scheduler.runFor(15_000);
    askOnceEach(100 - (int) earth.zone("earth").size());
    earth.replica.entry(
        () -> {
          var entries = new Entries(earth.replica.state.store(), APEX, _ -> true);
          entries.forEach(
              (name, entry) ->
                  entries.put(name, entry.with(new OutsideZone.Rank(0, entry.rank().position()))));
          outside.reload();
        });

    for (int i = 0; i < 20; i++) {
      askOnceEach(1);
      assertThat(isHeld("n" + hosts + ".earth.")).isTrue();
    }

    assertThat(isHeld("www.earth.")).isTrue();
    assertThat(IntStream.rangeClosed(2, 100).filter(i -> isHeld("n" + i + ".earth.")).count())
        .isGreaterThan(90);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anIslandOfTheLastReleaseOrdersOnlyWhatItPreloads(boolean preloaded) {
    Name name = Name.of("www.earth.");
    Turn turn = preloaded ? Turn.ORDERED : new Turn(Turn.of(0, 0).level(), 0);
    ByteWriter message = new ByteWriter().u8(NameRequest.Message.TAG).varint(1).varint(1);
    message.raw(NameRequest.of(NameRequest.Kind.ASK, name, turn).toBytes()).u8(0).varint(0);
    mars.replica.entry(
        () -> mars.transport.send("earth", Transport.Channel.REQUEST, message.toBytes()));
    world.scheduler.runFor(15_000);

    assertThat(isHeld("www.earth.")).isTrue();
    assertThat(outside.isPreloaded(name)).isEqualTo(preloaded);
  }

  private Outside outsideOf(Island island) {
    return new Outside(
        island.replica.state, island.ledger, island.partials, () -> federation, _ -> {});
  }

  private void askOnceEach(int newHosts) {
    for (int i = 0; i < newHosts; i++) {
      hosts++;
      earth.ask(Island.host(hosts), "n" + hosts + ".earth.", false);
    }
    world.scheduler.runFor(15_000);
  }

  private boolean isHeld(String name) {
    return earth.zone("earth").verdict(Name.of(name)) != null;
  }
}
