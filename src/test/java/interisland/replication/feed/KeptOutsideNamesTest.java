package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.external.resolver.Outside;
import interisland.external.resolver.OutsideCommand;
import interisland.external.resolver.WayOut;
import interisland.external.xfr.Server;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.partial.Partials;
import interisland.zone.Verdict;
import interisland.zone.lookup.Answer.Status;
import interisland.zone.lookup.Lookup;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** Earth was restored by an earlier version, which listed its resolver's zone an epoch behind. */
class KeptOutsideNamesTest {
  private static final Name APEX = Name.of("example.earth.");
  private static final Name NAME = Name.of("www.example.earth.");

  private final Archipelago sea = new Archipelago("earth-mars");
  private final Island earth = sea.found("earth");
  private final Island mars = sea.found("mars");
  private final Partials asking = mars.addPartials();
  private final Outside outside =
      earth.replica.state.add(
          new Outside(
              earth.replica.state,
              earth.ledger,
              earth.addPartials(),
              () -> sea.federation,
              earth.feeds::infoChanged));

  @BeforeEach
  void restoreAndFetch() {
    open(Archipelago.BOUND_MS);
    earth.replica.state.found(earth.replica.state.epoch() + 1, sea.now());
    earth.replica.entry(
        () -> {
          earth.feeds.restoring();
          earth.feeds.restored();
          outside.leap(1000);
        });
    mars.order(new FeedCommand.Subscribe(Archipelago.patterns("earth.")));
    sea.run(70_000);
    mars.replica.entry(() -> asking.want(NAME, Type.A, false));
    sea.run(5000);
    Rr address = new Rr(NAME, Type.A, 300, new byte[] {10, 0, 0, 1});
    earth.order(
        new OutsideCommand.Resolved(
            APEX, NAME, new Verdict(Verdict.Kind.EXISTS, List.of(address), List.of())));
    sea.run(70_000);
    assertThat(status()).isEqualTo(Status.OK);
  }

  @Test
  void theNameOutlastsAnUnsubscriptionInABlackout() {
    sea.network.open = (_, _) -> false;
    mars.order(new FeedCommand.Unsubscribe(Archipelago.patterns("earth.")));
    sea.run(5000);
    assertThat(status()).isEqualTo(Status.OK);
  }

  @Test
  void aNewBoundIsNoFork() {
    open(2 * Archipelago.BOUND_MS);
    assertThat(sea.scheduler.runUntil(() -> status() != Status.OK, 130_000)).isFalse();
    assertThat(mars.feeds.isForked(APEX)).isFalse();
    assertThat(mars.zone("example.earth.").info().staleAfterMs())
        .isEqualTo(2 * Archipelago.BOUND_MS);
  }

  private void open(long boundMs) {
    Server server = new Server("192.0.2.53", 53, null);
    earth.order(new OutsideCommand.Open(new WayOut(APEX, server, boundMs, 60, 100, List.of())));
  }

  private Status status() {
    return Lookup.answer(mars.zones(), NAME, Type.A, sea.now()).status();
  }
}
