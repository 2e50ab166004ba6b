package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.external.resolver.Outside;
import interisland.external.resolver.OutsideCommand;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.partial.HeldNames;
import interisland.replication.partial.Partials;
import interisland.replication.partial.wire.PartialCommand;
import interisland.replication.partial.wire.PartialCommand.HeldName;
import interisland.zone.lookup.Answer.Status;
import interisland.zone.lookup.Lookup;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** Mars preloads names while it holds their zone whole, and has never asked Earth for a name. */
class PreloadedNamesTest {
  private static final Name HOST = Name.of("host1.earth.");
  private static final Name ABSENT = Name.of("none.earth.");

  private final Archipelago sea = new Archipelago("earth-mars");
  private final Island earth = sea.found("earth");
  private final Island mars = sea.found("mars");
  private final Partials partials = mars.addPartials();

  @BeforeEach
  void preload() {
    var _ = earth.addPartials();
    mars.replica.state.add(
        new Outside(
            mars.replica.state,
            mars.ledger,
            partials,
            () -> sea.federation,
            mars.feeds::infoChanged));
    mars.order(new FeedCommand.Subscribe(Archipelago.patterns("earth.")));
    sea.awaitEqual("earth.", earth, mars);
    for (int repeat = 0; repeat < 2; repeat++) {
      mars.order(new OutsideCommand.Preload(List.of(HOST, ABSENT, Name.of("host1.mars.")), false));
    }
    assertThat(partials.names()).isEqualTo(2);
  }

  @Test
  void theyStayAsItTurnsPartialAndAreThenFollowed() {
    sea.network.open = (_, _) -> false;
    mars.order(new FeedCommand.Unsubscribe(Archipelago.patterns("earth.")));
    sea.run(70_000);
    mars.restart();
    assertThat(mars.zone("earth.").whole()).isFalse();
    assertThat(status(HOST)).isEqualTo(Status.OK);
    assertThat(status(ABSENT)).isEqualTo(Status.NXDOMAIN);

    sea.network.open = (_, _) -> true;
    earth.edit("earth.");
    assertThat(sea.scheduler.runUntil(() -> status(HOST) != Status.OK, 130_000)).isFalse();
    assertThat(mars.zone("earth.").soa()).isEqualTo(earth.zone("earth.").soa());
    assertThat(mars.alarms()).isEmpty();
  }

  @Test
  void theyAreListedAndDroppedWhileItIsWhole() {
    assertThat(held(true)).containsExactly(ABSENT);
    dropBoth();
    assertThat(mars.zone("earth.").whole()).isTrue();
    assertThat(status(HOST)).isEqualTo(Status.OK);

    mars.order(new FeedCommand.Unsubscribe(Archipelago.patterns("earth.")));
    sea.run(70_000);
    assertThat(status(HOST)).isEqualTo(Status.MISS);
    assertThat(partials.names()).isZero();
  }

  @Test
  void theyAreListedAndDroppedOnceItIsGone() {
    earth.remove(Name.of("earth."));
    sea.run(70_000);
    assertThat(mars.zones().get(Name.of("earth."))).isNull();
    assertThat(held(true)).isEmpty();
    dropBoth();
  }

  private void dropBoth() {
    assertThat(held(false)).containsExactlyInAnyOrder(HOST, ABSENT);
    mars.order(new PartialCommand.Drop(rows(false)));
    sea.run(70_000);
    assertThat(held(false)).isEmpty();
    assertThat(partials.names()).isZero();
    assertThat(mars.alarms()).isEmpty();
    assertThat(earth.alarms()).isEmpty();
  }

  private List<Name> held(boolean onlyAbsent) {
    return rows(onlyAbsent).stream().map(HeldName::name).toList();
  }

  private List<HeldName> rows(boolean onlyAbsent) {
    var some = new HeldNames(mars.replica.state, Name.ROOT, onlyAbsent).read(null);
    return some.names().stream().map(HeldNames.Held::name).toList();
  }

  private Status status(Name name) {
    return Lookup.answer(mars.zones(), name, Type.A, sea.now()).status();
  }
}
