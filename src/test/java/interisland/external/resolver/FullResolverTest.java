package interisland.external.resolver;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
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
