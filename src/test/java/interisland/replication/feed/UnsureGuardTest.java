package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.Cbor;
import interisland.base.store.Store;
import interisland.dtn.stream.MemoryTransport.StreamMessage;
import interisland.dtn.stream.Transport;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.feed.registry.Registry;
import interisland.replication.feed.registry.UnopenedZones;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.FeedEnvelope;
import interisland.replication.feed.wire.FeedMessage;
import interisland.replication.feed.wire.FeedTable;
import interisland.replication.feed.wire.ZoneRows;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The guard against skips, where an order was given at 0.7 or is heard of out of turn. */
class UnsureGuardTest extends AbsentSubscriber {
  @Test
  void aDismissalAheadOfTheDeedLetsTheCopyIn() {
    startAndCutMarsOff();
    edit(earth, 1);
    move(earth, luna);
    edit(luna, 1);
    luna.order(new FeedCommand.Dismiss("mars"));
    writeMoreThanIsKept(luna);
    sea.network.open = (from, to) -> !(from + to).contains("earth");
    sea.run(130_000);
    reconnect();

    assertMarsReportsTheSkip(luna);
  }

  @Test
  void anUpgradeBetweenANewListingAndItsCopyLetsTheCopyIn() {
    startAndCutMarsOff();
    earth.order(new FeedCommand.Hide(Archipelago.patterns(FARM)));
    edit(earth, 2);
    earth.order(new FeedCommand.Publish(Archipelago.patterns(FARM)));
    long afterTheUpgrade = earth.replica.state.loop().nanos() + 200_000_000_000L;
    sea.network.damage =
        sent -> {
          if (copyEnds(sent) != null) {
            sea.network.notBeforeNanos = afterTheUpgrade;
          }
          return sent;
        };
    reconnect();
    assertThat(rows(mars, FeedTable.LAST_APPLIED)).isNotEmpty();
    upgrade(mars);
    sea.run(130_000);

    assertMarsReportsTheSkip(earth);
  }

  @Test
  void aDismissalAtTheLastReleaseLetsTheCopyIn() {
    startAndCutMarsOff();
    dismissMarsAsTheLastRelease(earth);
    writeMoreThanIsKept(earth);
    upgrade(earth);
    reconnect();

    sea.awaitEqual(FARM, earth, mars);
    assertThat(mars.alarms()).isEmpty();
  }

  @Test
  void aGapAtATakerThatWasUpgradedInTheMoveIsReported() {
    startAndCutMarsOff();
    edit(earth, 2);
    offer("luna");
    upgrade(luna);
    var export = earth.zone(FARM);
    luna.replica.entry(() -> luna.install(export));
    sea.run(10_000);
    earth.replica.entry(
        () -> earth.replica.state.store().deletePrefix(FeedTable.TAIL_STEPS.key().toBytes()));
    reconnect();

    assertMarsReportsTheSkip(luna);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void changesThatAnUpgradedTakerMadeUnderAClosedSuffixAreNotSkipped(
      boolean papersLate, boolean subscribed) {
    startAndCutMarsOff();
    edit(earth, 2);
    restoreLuna();
    if (subscribed) {
      luna.order(new FeedCommand.Subscribe(Archipelago.patterns(FARM)));
      edit(earth, 2);
    }
    if (papersLate) {
      addBeforeThePapers(luna, earth);
    } else {
      move(earth, luna);
    }
    edit(luna, 2);
    upgrade(luna);
    sea.couriers.release("luna");
    edit(luna, 2);
    open(luna);

    assertMarsGetsEverySerial(luna);
  }

  @Test
  void unlessItHidTheZoneMeanwhile() {
    startAndCutMarsOff();
    restoreLuna();
    move(earth, luna);
    luna.order(new FeedCommand.Hide(Archipelago.patterns("*.earth.")));
    edit(luna, 2);
    luna.order(new FeedCommand.Publish(Archipelago.patterns("*.earth.")));
    upgrade(luna);
    open(luna);
    reconnect();

    sea.awaitEqual(FARM, luna, mars);
    assertThat(mars.ledger.oldestSequence(APEX)).isEqualTo(luna.zone(FARM).head().sequence());
  }

  @Test
  void aDismissalAtAHubOfTheLastReleaseLetsTheCopyIn() {
    sea = new Archipelago("earth-luna", "luna-mars");
    sea.network.damage = sent -> sent.from().equals("luna") ? withNoBreaks(sent) : sent;
    foundAndCutMarsOff();
    dismissMarsAsTheLastRelease(luna);
    writeMoreThanIsKept(earth);
    sea.run(70_000);
    reconnect();

    assertMarsReportsTheSkip(earth);
  }

  @Test
  void aHubOfThisReleaseLeavesNoDoubt() {
    sea = new Archipelago("earth-luna", "luna-mars");
    foundAndCutMarsOff();
    dismissMarsAsTheLastRelease(luna);
    writeMoreThanIsKept(earth);
    sea.run(70_000);
    reconnect();

    assertThat(mars.alarms()).anyMatch(alarm -> alarm.startsWith("zone-stopped"));
  }

  private void dismissMarsAsTheLastRelease(Island at) {
    sea.network.lost =
        sent ->
            sent.channel() == Transport.Channel.CONTROL
                && Control.decode(sent.bytes()).body() instanceof Control.Dismissed;
    at.order(new FeedCommand.Dismiss("mars"));
    sea.run(1000);
    sea.network.lost = _ -> false;
  }

  private static StreamMessage withNoBreaks(StreamMessage sent) {
    if (!isOfSession(sent)) {
      return sent;
    }
    FeedEnvelope old = FeedEnvelope.decode(sent.bytes());
    FeedMessage.CopyEnds ends = copyEnds(sent);
    byte[] body = ends == null ? old.body() : new FeedMessage.CopyEnds(ends.groups()).encode();
    var bare =
        new FeedEnvelope(
            old.origin(),
            old.session(),
            old.after(),
            old.more(),
            null,
            old.dating(),
            old.pulse(),
            body);
    return new StreamMessage(sent.from(), sent.to(), sent.channel(), bare.encode());
  }

  private static boolean isOfSession(StreamMessage sent) {
    return sent.channel() == Transport.Channel.DELTA || isBulk(sent);
  }

  private static FeedMessage.@Nullable CopyEnds copyEnds(StreamMessage sent) {
    byte[] body = isOfSession(sent) ? FeedEnvelope.decode(sent.bytes()).body() : new byte[0];
    return body.length > 0
            && body[0] == FeedMessage.COPIES
            && FeedMessage.decode(body) instanceof FeedMessage.CopyEnds ends
        ? ends
        : null;
  }

  private void assertMarsReportsTheSkip(Island origin) {
    sea.awaitEqual(FARM, origin, mars);
    sea.run(5000);
    assertThat(mars.alarms()).singleElement().asString().startsWith("serials-skipped");
  }

  private static void writeMoreThanIsKept(Island origin) {
    for (int i = 0; i < 20; i++) {
      origin.edit(FARM, 10, 400, 250);
    }
  }

  /** Leaves the island with only what 0.7 would have stored. */
  private static void upgrade(Island at) {
    at.replica.entry(
        () -> {
          at.feeds.flush();
          Store store = at.replica.state.store();
          store.deletePrefix(FeedTable.LAST_APPLIED.key().toBytes());
          store.deletePrefix(FeedTable.BREAKS.key().toBytes());
          byte[] key = FeedTable.SETTINGS.key().toBytes();
          var settings = Cbor.decode(store.get(key), Registry.Settings.class);
          settings.guardsSkips = false;
          store.put(key, Cbor.encode(settings));
          var rows = new ZoneRows(store, FeedTable.TENURE_ZONES.key(), _ -> {});
          rows.table(ZoneRows.Kind.UNOPENED, UnopenedZones.Start.class, new TreeMap<>())
              .remove(APEX);
          rows.flush();
          at.feeds.reload();
        });
  }
}
