package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.dtn.stream.MemoryTransport.StreamMessage;
import interisland.dtn.stream.Transport;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.FeedEnvelope;
import interisland.replication.feed.wire.FeedMessage;
import interisland.zone.journal.Draft;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A feed that cannot go on says so and mends itself. */
class RepairTest {
  private final Archipelago sea = new Archipelago("earth-mars");
  private final Island earth = sea.found("earth");
  private final Island mars = sea.found("mars", "earth.");

  @BeforeEach
  void fill() {
    sea.awaitEqual("earth", earth, mars);
    sea.run(60_000);
    sea.network.discards = true;
  }

  private void cutShort(Predicate<StreamMessage> which, int keep) {
    sea.network.damage =
        message ->
            which.test(message)
                ? new StreamMessage(
                    message.from(),
                    message.to(),
                    message.channel(),
                    Arrays.copyOf(message.bytes(), keep))
                : message;
  }

  private static boolean is(StreamMessage message, Class<? extends FeedMessage> kind) {
    return message.channel() != Transport.Channel.CONTROL
        && kind.isInstance(FeedMessage.decode(FeedEnvelope.decode(message.bytes()).body()));
  }

  @Test
  void anUnreadableLastMessageIsSentAgain() {
    cutShort(message -> is(message, FeedMessage.Segment.class), 2);
    earth.edit("earth");
    sea.run(1000);
    assertThat(mars.zone("earth").head()).isNotEqualTo(earth.zone("earth").head());
    sea.network.damage = message -> message;
    sea.awaitEqual("earth", earth, mars);
  }

  @Test
  void anUnreadableSubscriptionIsMadeAgain() {
    earth.add("more.earth", 5);
    cutShort(
        message ->
            message.channel() == Transport.Channel.CONTROL
                && Control.decode(message.bytes()).body() instanceof Control.Widen,
        2);
    mars.order(new FeedCommand.Subscribe(Archipelago.patterns("*.earth.")));
    sea.awaitEqual("more.earth", earth, mars);
  }

  @Test
  void aZoneThatNeverComesRaisesAnAlarmWhereItIsMissed() {
    earth.add("more.earth", 5);
    cutShort(message -> is(message, FeedMessage.CopyEnds.class), 12);
    mars.order(new FeedCommand.Subscribe(Archipelago.patterns("*.earth.")));
    sea.run(300_000);
    assertThat(mars.alarms()).anyMatch(alarm -> alarm.startsWith("feed-stalled earth"));
    sea.network.damage = message -> message;
    sea.awaitEqual("more.earth", earth, mars);
    sea.run(60_000);
    assertThat(mars.alarms()).isEmpty();
  }

  @Test
  void manyZonesOfFewNamesAndMuchDataAllFill() {
    Random random = new Random(1);
    List<String> apexes = IntStream.range(0, 110).mapToObj(i -> "z" + i + ".earth").toList();
    for (String apex : apexes) {
      earth.add(apex, 0);
      earth.replica.entry(
          () -> {
            Draft draft = earth.ledger.draft(Name.of(apex));
            for (int i = 0; i < 12; i++) {
              byte[] data = new byte[60_000];
              random.nextBytes(data);
              Rr record = new Rr(Name.of("k" + i + "." + apex), 999, 60, data);
              Rr soa = Serials.with(draft.soa(), Serials.of(draft.soa()) + 1);
              draft.apply(new Delta(soa, List.of(), List.of(record)));
            }
            earth.ledger.commit(draft);
          });
    }
    mars.order(new FeedCommand.Subscribe(Archipelago.patterns("*.earth.")));
    apexes.forEach(apex -> sea.awaitEqual(apex, earth, mars));
  }

  @Test
  void aRestoreUnderAClockThatWasAheadIsConfirmedOnceItIsRight() {
    mars.clockErrorMs = 400 * 86_400_000L;
    mars.restore();
    mars.clockErrorMs = 0;
    assertThat(mars.zone("earth").info().withheld()).isTrue();
    sea.run(70_000);
    sea.awaitEqual("earth", earth, mars);
  }

  @Test
  void aRestoredHubKeepsWhatItHeldForOthersUntilItHearsTheOrigin() {
    Archipelago chain = new Archipelago("earth-hub", "hub-ceres");
    Island origin = chain.found("earth");
    Island hub = chain.found("hub");
    chain.awaitEqual("earth", origin, chain.found("ceres", "earth."));
    chain.network.open = (from, to) -> false;

    hub.restore();
    hub.restart();
    hub.order(new FeedCommand.ServeStale("earth"));
    chain.run(60_000);
    assertThat(hub.shows("earth", origin.zone("earth").head())).isTrue();

    chain.network.open = (from, to) -> !from.equals("ceres");
    chain.run(120_000);
    assertThat(hub.zone("earth").whole()).as("nobody is known to want it now").isFalse();
  }

  @Test
  void serveStaleIsTakenBeforeAnyReplicaIsHere() {
    Archipelago apart = new Archipelago("earth-mars");
    var alone = apart.found("mars");
    alone.restoreClosed();

    alone.order(new FeedCommand.ServeStale("earth"));

    assertThat(alone.suffixes.barsReplicasOf("earth")).isFalse();
    assertThatThrownBy(() -> alone.order(new FeedCommand.ServeStale("eart")))
        .hasMessageContaining("no zones of eart");
  }

  @Test
  void aRestoredIslandInABlackoutSaysSoAndServesStaleOnOrder() {
    assertThatThrownBy(() -> mars.order(new FeedCommand.ServeStale("earth")))
        .hasMessageContaining("no zones of earth are withheld");
    sea.network.open = (from, to) -> false;
    earth.edit("earth");
    mars.restore();
    sea.run(2000);
    assertThat(mars.zone("earth").info().withheld()).isTrue();
    assertThat(mars.alarms()).singleElement().asString().startsWith("withheld earth");
    mars.order(new FeedCommand.ServeStale("earth"));
    mars.restart();
    sea.run(2000);
    assertThat(mars.zone("earth").info().withheld()).isFalse();
    assertThat(mars.ageMs("earth")).isGreaterThan(Archipelago.BOUND_MS);
    assertThat(mars.alarms()).isEmpty();
    sea.network.open = (from, to) -> true;
    sea.awaitEqual("earth", earth, mars);
    sea.run(120_000);
    assertThat(mars.ageMs("earth")).isLessThan(120_000);
  }
}
