package interisland.dtn.stream;

import static interisland.dtn.stream.Conjunction.loss;
import static interisland.dtn.stream.Space.HOUR;
import static interisland.dtn.stream.Space.Hours.ALWAYS;
import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Alarms;
import interisland.dtn.stream.Transport.Channel;
import interisland.node.config.Scenario.Noise;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The alarm for a link that answers, but carries far less than the plan says. */
class LossyLinkTest {
  private final Space space = new Space(1, 1).islands("a", "b");

  @Test
  void aLinkThatCarriesFarLessThanPlannedRaisesAnAlarmUntilItIsMended() {
    space.link("a", "b", ALWAYS, 2_000_000, 100, Noise.NONE).publish();
    Space.Direction thin = space.direction("a", "b");
    Space real = new Space(1, 1).link("a", "b", ALWAYS, 128_000, 100, Noise.NONE);
    var planned = thin.contacts.set(0, real.direction("a", "b").contacts.getFirst());
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    a.write("b", Channel.DELTA, 200, 20_000);
    space.run(MINUTE);
    assertThat(a.alarms.active()).extracting(Alarms.Alarm::kind).contains("link-lossy");

    thin.contacts.set(0, planned);
    thin.model = null;
    assertThat(space.runUntil(() -> b.read("a", Channel.DELTA) == 200, HOUR)).isTrue();
    space.run(MINUTE);
    assertThat(a.alarms.active()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 5000})
  void theAlarmStaysWhileMostPacketsAreLost(long lightMs) {
    space.link("a", "b", ALWAYS, 2_000_000, lightMs, Noise.NONE).publish();
    Island a = new Island(space, "a");
    var _ = new Island(space, "b");
    var random = new SplittableRandom(1);
    space.direction("a", "b").drop = () -> random.nextInt(100) < 65;
    a.write("b", Channel.DELTA, 200, 20_000);
    assertThat(space.runUntil(() -> isLossy(a), 2 * MINUTE)).isTrue();

    for (int second = 0; second < 150; second++) {
      a.write("b", Channel.DELTA, 1, 5000);
      space.run(SECOND);
      assertThat(isLossy(a)).as("after %d s", second).isTrue();
    }

    space.direction("a", "b").drop = () -> false;
    assertThat(space.runUntil(() -> !isLossy(a), 6 * MINUTE)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"15, 10000, 120", "40, 10000, 600", "15, 100, 400"})
  void theAlarmClearsOnceTheLossIsOrdinary(int percent, int updateBytes, int seconds) {
    space.link("a", "b", ALWAYS, 2_000_000, 100, Noise.NONE).publish();
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    var random = new SplittableRandom(1);
    space.direction("a", "b").drop = () -> random.nextInt(100) < 65;
    a.write("b", Channel.DELTA, 200, 20_000);
    assertThat(space.runUntil(() -> isLossy(a), 2 * MINUTE)).isTrue();
    assertThat(space.runUntil(() -> b.read("a", Channel.DELTA) == 200, HOUR)).isTrue();
    assertThat(isLossy(a)).isTrue();

    space.direction("a", "b").drop = () -> random.nextInt(100) < percent;
    for (int second = 0; second < seconds; second += 10) {
      a.write("b", Channel.DELTA, 1, updateBytes);
      space.run(10 * SECOND);
    }
    assertThat(isLossy(a)).isFalse();
  }

  /** The link could carry 20 of these messages in under 30 s. */
  @Test
  void aLinkThatCarriesFarLessThanPlannedIsStillUsedWell() {
    space.link("a", "b", ALWAYS, 2_000_000, 100, Noise.NONE).publish();
    Space real = new Space(1, 1).link("a", "b", ALWAYS, 128_000, 100, Noise.NONE);
    space.direction("a", "b").contacts.set(0, real.direction("a", "b").contacts.getFirst());
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    a.write("b", Channel.DELTA, 200, 20_000);
    space.run(2 * MINUTE);
    assertThat(b.read("a", Channel.DELTA)).as("K100").isGreaterThanOrEqualTo(20);
  }

  private static boolean isLossy(Island island) {
    return island.alarms.active().stream().anyMatch(alarm -> alarm.kind().equals("link-lossy"));
  }

  @Test
  void ordinaryLossAndAShortCutRaiseNone() {
    space.link("a", "b", ALWAYS, 2_000_000, 100, loss(0.1, 50)).publish();
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    a.write("b", Channel.DELTA, 400, 20_000);
    for (int second = 0; second < 90; second++) {
      space.direction("a", "b").down = second == 5 || second == 6;
      space.run(SECOND);
      assertThat(a.alarms.active()).isEmpty();
    }
    assertThat(b.read("a", Channel.DELTA)).isEqualTo(400);
  }
}
