package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.wire.Choice;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A suffix moves with more hidden zones than its new origin has patterns for. */
class CrowdedMoveTest {
  private static final String VAULT = "vault.lab.earth.";

  private final Archipelago sea = new Archipelago("earth-luna", "earth-mars", "luna-mars");
  private final Island earth = sea.found("earth");
  private final Island luna = sea.found("luna");
  private final Island mars = sea.found("mars", "*.earth.");

  CrowdedMoveTest() {
    earth.order(new FeedCommand.Hide(Archipelago.patterns("*.lab.earth.")));
    earth.add(VAULT, 3);
  }

  @Test
  void removedZonesCrowdOutNoLiveOneAndStayHomeToo() {
    luna.order(new FeedCommand.Hide(ownPatterns(20)));
    for (int i = 1000; i < 3100; i++) {
      String apex = "job" + i + ".lab.earth.";
      earth.add(apex, 0);
      earth.replica.entry(() -> earth.remove(Name.of(apex)));
    }
    move();
    assertThat(luna.feeds.status().hidden()).contains(ZonePattern.of(VAULT));
    assertThat(IntStream.range(1000, 3100))
        .allMatch(i -> luna.feeds.isHiddenByName(Name.of("job" + i + ".lab.earth.")));
    luna.order(new FeedCommand.Hide(Archipelago.patterns("more.luna.")));
    requireHiddenUntilPublished("job3099.lab.earth.");
  }

  @Test
  void aNewOriginWithNoPatternToSpareHidesTheZoneToo() {
    luna.order(new FeedCommand.Hide(ownPatterns(Choice.MAX_PATTERNS)));
    move();
    requireHiddenUntilPublished(VAULT);
  }

  @Test
  void andNamesItToTheNextIsland() {
    luna.order(new FeedCommand.Hide(ownPatterns(Choice.MAX_PATTERNS)));
    move();
    sea.replan(sea.giving("lab.earth.", "mars"));
    sea.run(70_000);
    assertThat(mars.feeds.isHidden(Name.of(VAULT))).isTrue();
  }

  private static List<ZonePattern> ownPatterns(int count) {
    return IntStream.range(0, count).mapToObj(i -> ZonePattern.of("z" + i + ".luna.")).toList();
  }

  private void move() {
    sea.run(70_000);
    sea.replan(sea.giving("lab.earth.", "luna"));
    sea.run(70_000);
  }

  private void requireHiddenUntilPublished(String apex) {
    luna.restart();
    luna.add(apex, 3);
    assertThat(sea.scheduler.runUntil(() -> mars.shows(apex, luna.zone(apex).head()), 130_000))
        .isFalse();
    assertThat(mars.zone(apex)).isNull();
    assertThat(luna.feeds.status().hidden()).contains(ZonePattern.of(apex));
    luna.order(new FeedCommand.Publish(Archipelago.patterns(apex)));
    sea.awaitEqual(apex, luna, mars);
  }
}
