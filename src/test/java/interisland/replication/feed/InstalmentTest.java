package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dtn.stream.Transport;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.Instalment;
import interisland.replication.feed.wire.FeedEnvelope;
import interisland.replication.feed.wire.FeedMessage;
import interisland.replication.feed.wire.FeedTable;
import interisland.zone.delta.Series;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A backlog of two zones, whose segments build on each other, takes one session in every case. */
class InstalmentTest {
  private static final List<String> ZONES = List.of("earth", "other.earth");

  private final Archipelago sea = new Archipelago("earth-mars");
  private final Island earth = sea.found("earth");
  private final Island mars = sea.found("mars", "earth.", "*.earth.");

  @BeforeEach
  void fallBehind() {
    earth.add("other.earth", 1);
    ZONES.forEach(apex -> sea.awaitEqual(apex, earth, mars));
    sea.run(1000);
    sea.network.sent.clear();
    sea.network.bytesPerSecond = 250_000;
    ZONES.forEach(apex -> earth.edit(apex, 600, 100, 1));
  }

  @AfterEach
  void catchesUpWithNothingRejectedAndNothingLeft() {
    catchUp();
    assertThat(envelopes().map(FeedEnvelope::session).distinct()).hasSize(1);
    assertThat(mars.alarms()).isEmpty();
    assertThat(hasLessons()).isFalse();
  }

  @Test
  void aReceiverThatRestartsGoesOnInTheSameSeries() {
    for (int restarts = 0; restarts < 4; restarts++) {
      long before = mars.zone("earth").size();
      assertThat(sea.scheduler.runUntil(() -> mars.zone("earth").size() > before, 5000)).isTrue();
      assertThat(hasLessons()).isTrue();
      mars.restart();
    }
    catchUp();
    assertThat(segments()).hasSizeGreaterThan(8).filteredOn(Series::begins).hasSize(1);
  }

  @Test
  void aSenderThatRestartsBeginsAnotherSeries() {
    assertThat(sea.scheduler.runUntil(() -> segments().size() >= 2, 5000)).isTrue();
    earth.restart();
    catchUp();
    assertThat(segments()).filteredOn(Series::begins).hasSize(2);
  }

  @Test
  void noSegmentLeavesIfTheOneThatItBuildsOnWasNotCommitted() {
    int[] large = {0};
    earth.replica.lost = command -> command.length > 10_000 && ++large[0] == 2;
    catchUp();
    assertThat(segments()).filteredOn(Series::begins).hasSizeGreaterThan(1);
  }

  @Test
  void ofManySitesWithBacklogsOfTheirOwnOnlyAFewGetSeries() {
    List<String> names = List.of("a", "b", "c", "d", "e", "f");
    Archipelago fleet =
        new Archipelago(names.stream().map(name -> "hub-" + name).toArray(String[]::new));
    Island hub = fleet.found("hub");
    List<Island> sites = names.stream().map(name -> fleet.found(name, name + ".hub.")).toList();
    names.forEach(name -> hub.add(name + ".hub", 1));
    sites.forEach(site -> fleet.awaitEqual(site.name + ".hub", hub, site));
    fleet.network.bytesPerSecond = 250_000;
    names.forEach(name -> hub.edit(name + ".hub", 700, 100, 1));
    fleet.run(1000);
    assertThat(
            fleet.network.sent.stream()
                .filter(message -> message.bytes().length > 10_000)
                .filter(message -> !Series.begins(segment(FeedEnvelope.decode(message.bytes()))))
                .map(message -> message.to())
                .distinct())
        .hasSize(Instalment.MAX_OPEN_SERIES);
  }

  private static byte[] segment(FeedEnvelope envelope) {
    return ((FeedMessage.Segment) FeedMessage.decode(envelope.body())).encoded();
  }

  private void catchUp() {
    ZONES.forEach(apex -> sea.awaitEqual(apex, earth, mars));
  }

  private boolean hasLessons() {
    return mars.replica.state.store().get(FeedTable.LESSONS.key("earth").u8(0).toBytes()) != null;
  }

  private Stream<FeedEnvelope> envelopes() {
    return sea.network.sent.stream()
        .filter(each -> each.from().equals("earth") && each.channel() == Transport.Channel.DELTA)
        .map(each -> FeedEnvelope.decode(each.bytes()));
  }

  private List<byte[]> segments() {
    return envelopes()
        .filter(envelope -> envelope.body().length > 1000)
        .map(InstalmentTest::segment)
        .toList();
  }
}
