package interisland.cluster.fence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The lookups of one gateway of five, a, whose peers are at different distances. */
class PeerChoiceTest {
  private final FenceIsland island = new FenceIsland(1, "a", "b", "c", "d", "e");

  /** How many microseconds each of so many lookups took, when they are so far apart. */
  private LongSummaryStatistics lookUp(int lookups, int apartMs) {
    LongSummaryStatistics took = new LongSummaryStatistics();
    for (int i = 0; i < lookups; i++) {
      long asked = island.world.nanos();
      var _ = island.node("a").lookUp().thenRun(() -> took.accept(microsSince(asked)));
      island.scheduler.runFor(apartMs);
    }
    island.scheduler.runFor(100);
    assertThat(took.getCount()).isEqualTo(lookups);
    return took;
  }

  private long microsSince(long nanos) {
    return (island.world.nanos() - nanos) / 1000;
  }

  @ParameterizedTest
  @CsvSource({"b, c, 1000", "b, e, 2000", "b, c, 5000"})
  void roundsWaitForTheNearestPeers(String far, String alsoFar, int oneWayMicros) {
    island.furtherMicros.put(far, oneWayMicros);
    island.furtherMicros.put(alsoFar, oneWayMicros);
    lookUp(200, 4);

    assertThat(lookUp(1000, 4).getMax()).isLessThan(500);
  }

  @Test
  void aPeerThatHasComeNearerIsAskedAgain() {
    island.furtherMicros.put("b", 2400);
    island.furtherMicros.put("c", 2400);
    island.furtherMicros.put("d", 1000);
    island.furtherMicros.put("e", 1000);
    lookUp(200, 4);
    assertThat(lookUp(200, 6).getAverage()).isBetween(2000.0, 2500.0);

    island.furtherMicros.put("b", 0);
    island.furtherMicros.put("c", 0);
    lookUp(300, 4);

    assertThat(lookUp(200, 4).getMax()).isLessThan(500);
  }

  @ParameterizedTest
  @ValueSource(ints = {6000, 20_000})
  void aRoundOnALongPathIsNotRepeatedBeforeItCanHaveEnded(int oneWayMicros) {
    island.node("b").host.kill();
    island.node("c").host.kill();
    island.leastDelayMicros = oneWayMicros;
    lookUp(100, 50);
    long began = island.datagrams;
    lookUp(0, 0);
    island.scheduler.runFor(5000);
    long idle = island.datagrams - began;

    lookUp(100, 50);

    assertThat(island.datagrams - began - 2 * idle).as("beyond the beats").isLessThan(100 * 5);
  }
}
