package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.zone.Head;
import interisland.zone.lookup.Answer.Status;
import interisland.zone.lookup.Lookup;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** A zone moves from Earth to Luna, while Mars holds it whole and may have its only last change. */
class MoveAfterRollbackTest {
  private static final String FARM = "farm.earth.";

  private final Archipelago sea = new Archipelago("earth-luna", "earth-mars", "luna-mars");
  private final Island earth = sea.found("earth");
  private final Island luna = sea.found("luna");
  private final Island mars = sea.found("mars", FARM);
  private Runnable rollBack;
  private Head held;

  @BeforeEach
  void fill(@TempDir Path folder) {
    earth.add(FARM, 3);
    sea.awaitEqual(FARM, earth, mars);
    rollBack = earth.copyDisk(folder);
    earth.edit(FARM);
    sea.awaitEqual(FARM, earth, mars);
    held = mars.zone(FARM).head();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplicaWithALostChangeOutlastsTheMoveUntilTheAdoption(boolean forkHeardFirst) {
    rollBack.run();
    sea.run(forkHeardFirst ? 200_000 : 0);
    moveAheadOfEarthsList();
    sea.network.open = (_, _) -> true;
    sea.run(200_000);
    mars.restart();

    assertThat(mars.zone(FARM).head()).isEqualTo(held);
    assertThat(mars.feeds.isWithdrawn(mars.zone(FARM))).isTrue();
    assertThat(status()).isEqualTo(Status.MISS);
    assertThat(mars.alarms()).singleElement().asString().startsWith("forked-history earth");
    mars.order(new FeedCommand.Adopt("earth"));
    sea.awaitEqual(FARM, luna, mars);
  }

  /** Members would differ if only one that has restarted dropped it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAdoptionBeforeEarthsListDropsItAtOnce(boolean restarted) {
    rollBack.run();
    mars.order(new FeedCommand.Subscribe(Archipelago.patterns("*.earth.")));
    sea.run(200_000);
    moveAheadOfEarthsList();
    if (restarted) {
      mars.restart();
    }

    mars.order(new FeedCommand.Adopt("earth"));

    assertThat(mars.zones().all()).noneMatch(zone -> zone.head().equals(held));
    sea.awaitEqual(FARM, luna, mars);
  }

  @Test
  void withNoRollbackItGivesWayAsSoonAsEarthsListComes() {
    moveAheadOfEarthsList();
    sea.network.open = (_, _) -> true;

    sea.awaitEqual(FARM, luna, mars);
    sea.run(40_000);
    assertThat(mars.alarms()).isEmpty();
  }

  @Test
  void ifThatListNeverComesAnAlarmSaysSoAndTheReplicaCanBeGivenUp() {
    moveAheadOfEarthsList();
    sea.run(3_600_000);
    assertThat(mars.alarms()).anyMatch(alarm -> alarm.startsWith("feed-stalled earth"));

    mars.order(new FeedCommand.Unsubscribe(Archipelago.patterns(FARM)));
    mars.order(new FeedCommand.Subscribe(Archipelago.patterns(FARM)));
    sea.awaitEqual(FARM, luna, mars);
  }

  @Test
  void aSuffixThatWasSignedOverTwiceCanMoveOnAndStaysClosed(@TempDir Path folder) {
    Runnable forget = earth.copyDisk(folder);
    sea.offer(FARM, "luna");
    sea.run(70_000);
    forget.run();
    sea.offer(FARM, "luna");
    sea.run(70_000);
    luna.restart();
    assertThat(luna.suffixes.closed()).containsExactly(Name.of(FARM));

    sea.offer(FARM, "mars");
    sea.run(70_000);

    assertThat(mars.directory.federation().holder(Name.of(FARM))).isEqualTo("mars");
    assertThat(mars.suffixes.closed()).containsExactly(Name.of(FARM));
  }

  private void moveAheadOfEarthsList() {
    sea.network.open = (from, to) -> !(from.equals("earth") && to.equals("mars"));
    sea.offer(FARM, "luna");
    sea.run(5000);
    luna.replica.entry(() -> luna.create(FARM, 5, 1000));
    sea.run(70_000);
    assertThat(mars.zones().claim(Name.of(FARM)).island()).isEqualTo("luna");
    assertThat(mars.zone(FARM).head()).isEqualTo(held);
    assertThat(status()).isEqualTo(Status.MISS);
  }

  private Status status() {
    return Lookup.answer(mars.zones(), Name.of("host1." + FARM), Type.A, sea.now()).status();
  }
}
