package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.feed.wire.Choice;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A suffix moves with more hidden zones than an island has patterns, or a deed has room for. */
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
    assertThat(luna.feeds.status().hidden()).hasSize(21);
    assertThat(luna.suffixes.closed()).isEmpty();
    requireStaysHome(luna, VAULT);
    requireStaysHome(luna, "job3099.lab.earth.");

    luna.order(new FeedCommand.Publish(Archipelago.patterns("*.lab.earth.")));
    sea.awaitEqual("job3099.lab.earth.", luna, mars);
  }

  @Test
  void aNewOriginWithNoPatternToSpareLetsNothingLeave() {
    luna.order(new FeedCommand.Hide(ownPatterns(Choice.MAX_PATTERNS)));
    move();
    requireStaysHome(luna, VAULT);

    luna.order(new FeedCommand.Open(List.of(Name.of("lab.earth."))));
    sea.awaitEqual(VAULT, luna, mars);
  }

  @Test
  void norDoesTheNextIsland() {
    luna.order(new FeedCommand.Hide(ownPatterns(Choice.MAX_PATTERNS)));
    move();
    sea.offer("lab.earth.", "mars");
    sea.run(70_000);
    assertThat(mars.suffixes.isClosed(Name.of(VAULT))).isTrue();
  }

  @Test
  void aDeedWithNoRoomForItsZonesIsClosedAndAwaitsItsSuffixUntilTheWholePapersCome() {
    String filler = ("x".repeat(63) + ".").repeat(3);
    earth.replica.entry(
        () ->
            IntStream.range(0, 17_000)
                .forEach(i -> earth.create("z" + i + "." + filler + VAULT, 0, 1)));
    sea.network.open = (from, to) -> !(from.equals("earth") && to.equals("luna"));
    move();
    assertThat(luna.feeds.isAwaited(Name.of("lab.earth."))).isTrue();
    assertThat(earth.suffixes.outdatedZones()).hasSize(17_001);
    requireStaysHome(luna, VAULT);

    sea.network.open = (_, _) -> true;
    sea.run(70_000);
    assertThat(luna.suffixes.closed()).isEmpty();
    assertThat(luna.feeds.isAwaited(Name.of("lab.earth."))).isFalse();
    assertThat(luna.alarms()).anyMatch(alarm -> alarm.contains("17000 zone(s)"));
    assertThat(sea.scheduler.runUntil(() -> mars.zone(VAULT) != null, 130_000)).isFalse();
  }

  private static List<ZonePattern> ownPatterns(int count) {
    return IntStream.range(0, count).mapToObj(i -> ZonePattern.of("z" + i + ".luna.")).toList();
  }

  private void move() {
    sea.run(70_000);
    sea.offer("lab.earth.", "luna");
    sea.run(70_000);
  }

  private void requireStaysHome(Island holder, String apex) {
    holder.restart();
    holder.add(apex, 3);
    assertThat(sea.scheduler.runUntil(() -> mars.zone(apex) != null, 130_000)).isFalse();
  }
}
