package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dtn.directory.DirectoryCommand;
import interisland.dtn.stream.MemoryTransport.StreamMessage;
import interisland.dtn.stream.Transport;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.feed.wire.FeedEnvelope;
import interisland.replication.feed.wire.FeedMessage;
import interisland.replication.feed.wire.FeedTable;
import interisland.zone.Head;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A full copy takes the place of serials only on an order. */
class SkipGuardTest extends AbsentSubscriber {
  @TempDir Path folder;

  @Test
  void aSubscriberThatWentBackPastTheHistoryStopsUntilARefill() {
    startAndCutMarsOff();
    reconnect();
    Head held = mars.zone(FARM).head();
    Runnable goBack = mars.copyDisk(folder);
    writeMoreThanIsKept();
    sea.awaitEqual(FARM, earth, mars);
    sea.run(70_000);
    goBack.run();
    edit(earth, 1);
    sea.run(130_000);

    assertThat(mars.shows(FARM, held)).isTrue();
    requireStoppedUntilARefill(earth);
  }

  @Test
  void soDoesOneWhoseTailWasLost() {
    startAndCutMarsOff();
    moveAndLoseTheTail();
    reconnect();

    assertThat(mars.zone(FARM).whole()).isFalse();
    requireStoppedUntilARefill(luna);
  }

  @Test
  void anOrderBeforeTheLastCopyAllowsNoLaterGap() {
    startAndCutMarsOff();
    hideAndPublish(earth);
    reconnect();
    cutMarsOff();
    moveAndLoseTheTail();
    reconnect();

    requireStoppedUntilARefill(luna);
  }

  @Test
  void theCopyOfAnOriginThatStatesNoBreaksIsTakenUnderAnAlarm() {
    startAndCutMarsOff();
    moveAndLoseTheTail();
    sea.network.damage = SkipGuardTest::asOfTheLastRelease;
    reconnect();
    sea.awaitEqual(FARM, luna, mars);
    mars.restart();
    sea.run(5000);

    assertThat(mars.alarms())
        .singleElement()
        .asString()
        .startsWith("serials-skipped luna")
        .contains(FARM + " from serial 1 to 3");
    sea.skippedMs += 86_400_000;
    sea.run(5000);
    assertThat(mars.alarms()).isEmpty();
  }

  enum Order {
    HIDE,
    OTHER_FILE,
    DISMISSAL
  }

  @ParameterizedTest
  @EnumSource
  void anOrderAtAnIslandInBetweenAllowsTheGap(Order order) {
    startWithTitan();
    edit(earth, 2);
    if (order == Order.OTHER_FILE) {
      offer("luna");
      luna.replica.entry(() -> luna.create(FARM, 9, 50));
    } else {
      move(earth, luna);
    }
    if (order == Order.HIDE) {
      luna.order(new FeedCommand.Hide(Archipelago.patterns(FARM)));
      edit(luna, 1);
      luna.order(new FeedCommand.Publish(Archipelago.patterns(FARM)));
    } else if (order == Order.DISMISSAL) {
      earth.order(new FeedCommand.Dismiss("mars"));
    }
    Island titan = sea.islands.get("titan");
    move(luna, titan);
    reconnect();

    sea.awaitEqual(FARM, titan, mars);
    assertThat(mars.alarms()).isEmpty();
    assertThat(rows(mars, FeedTable.LAST_APPLIED)).isEmpty();
  }

  @Test
  void soDoesTheRemovalOfASubscriberThatIsAddedAgain() {
    startAndCutMarsOff();
    earth.order(new DirectoryCommand.Replace(Archipelago.federation("earth-luna")));
    sea.run(70_000);
    writeMoreThanIsKept();
    earth.order(new DirectoryCommand.Replace(sea.federation));
    reconnect();

    sea.awaitEqual(FARM, earth, mars);
    assertThat(mars.alarms()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDismissalThatLeftNoGapAllowsNoLaterOne(boolean changed) {
    startAndCutMarsOff();
    earth.order(new FeedCommand.Dismiss("mars"));
    edit(earth, changed ? 1 : 0);
    reconnect();
    edit(earth, changed ? 1 : 0);
    sea.awaitEqual(FARM, earth, mars);
    cutMarsOff();
    moveAndLoseTheTail();
    reconnect();

    requireStoppedUntilARefill(luna, changed ? 3 : 1);
  }

  @Test
  void norDoesAnOldOneAtTheTaker() {
    startAndCutMarsOff();
    mars.order(new FeedCommand.Subscribe(Archipelago.patterns("luna.")));
    reconnect();
    cutMarsOff();
    luna.order(new FeedCommand.Dismiss("mars"));
    reconnect();
    sea.run(130_000);
    cutMarsOff();
    moveAndLoseTheTail();
    reconnect();

    requireStoppedUntilARefill(luna);
  }

  private void writeMoreThanIsKept() {
    for (int i = 0; i < 20; i++) {
      earth.edit(FARM, 10, 400, 250);
    }
  }

  private void moveAndLoseTheTail() {
    edit(earth, 2);
    move(earth, luna);
    earth.replica.entry(
        () -> earth.replica.state.store().deletePrefix(FeedTable.TAIL_STEPS.key().toBytes()));
  }

  private void requireStoppedUntilARefill(Island origin) {
    requireStoppedUntilARefill(origin, 1);
  }

  private void requireStoppedUntilARefill(Island origin, int stoppedAt) {
    mars.restart();
    mars.order(new FeedCommand.Retry(APEX));
    sea.run(130_000);
    passAnHour();
    assertThat(mars.alarms())
        .singleElement()
        .asString()
        .startsWith("zone-stopped " + origin.name)
        .contains(FARM + " from serial " + stoppedAt + " to", "refill " + FARM);

    mars.order(new FeedCommand.Refill(APEX));
    sea.awaitEqual(FARM, origin, mars);
    sea.run(5000);
    assertThat(mars.alarms()).isEmpty();
  }

  private static StreamMessage asOfTheLastRelease(StreamMessage message) {
    FeedEnvelope old =
        message.channel() == Transport.Channel.DELTA ? FeedEnvelope.decode(message.bytes()) : null;
    if (old == null) {
      return message;
    }
    byte[] body =
        old.body().length > 0
                && old.body()[0] == FeedMessage.COPIES
                && FeedMessage.decode(old.body()) instanceof FeedMessage.CopyEnds ends
            ? new FeedMessage.CopyEnds(ends.groups()).encode()
            : old.body();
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
    return new StreamMessage(message.from(), message.to(), message.channel(), bare.encode());
  }
}
