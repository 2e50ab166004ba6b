package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.replication.feed.Archipelago.Island;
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
    for (int i = 1000; i < 2000; i++) {
      String apex = "job" + i + ".lab.earth.";
      earth.add(apex, 0);
      earth.replica.entry(() -> earth.remove(Name.of(apex)));
    }
    move();
    assertThat(luna.feeds.isHidden(Name.of(VAULT))).isTrue();
    assertThat(luna.feeds.isHidden(Name.of("job1899.lab.earth."))).isTrue();
    luna.order(new FeedCommand.Hide(Archipelago.patterns("more.luna.")));
    requireHeldUntilPublished("job1999.lab.earth.");
  }

  @Test
  void aNewOriginWithNoPatternToSpareHoldsTheZoneBack() {
    String[] all =
        IntStream.range(0, Choice.MAX_PATTERNS)
            .mapToObj(i -> "z" + i + ".luna.")
            .toArray(String[]::new);
    luna.order(new FeedCommand.Hide(Archipelago.patterns(all)));
    move();
    requireHeldUntilPublished(VAULT);
  }

  private void move() {
    sea.run(70_000);
    sea.replan(sea.giving("lab.earth.", "luna"));
    sea.run(70_000);
  }

  private void requireHeldUntilPublished(String apex) {
    luna.add(apex, 3);
    assertThat(sea.scheduler.runUntil(() -> mars.shows(apex, luna.zone(apex).head()), 130_000))
        .isFalse();
    assertThat(luna.alarms()).anyMatch(alarm -> alarm.startsWith("hiding-unheard"));
    luna.order(new FeedCommand.Publish(Archipelago.patterns(apex)));
    sea.awaitEqual(apex, luna, mars);
  }
}
