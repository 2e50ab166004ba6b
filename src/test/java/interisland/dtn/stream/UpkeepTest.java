package interisland.dtn.stream;

import static interisland.dtn.stream.Space.HOUR;
import static interisland.dtn.stream.Space.Hours.ALWAYS;
import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dtn.stream.Transport.Channel;
import interisland.node.config.Scenario.Noise;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Messages that no host waits for, at 22 light minutes. */
class UpkeepTest {
  private static final long RATE = 2_000_000;
  private static final long LIGHT_MS = 22 * MINUTE;
  private static final long SLACK_MS = 250;

  private final Space space = new Space(1, 1).islands("a", "b");
  private final Space.Direction there = space.direction("a", "b");

  @ParameterizedTest
  @ValueSource(ints = {1, 30})
  void itIsSentFiveTimes(int packets) {
    Island a = sender();
    Island b = new Island(space, "b");
    a.write("b", Channel.REPLY, 1, Island.filling(packets));
    space.run(3 * HOUR);

    assertThat(b.read("a", Channel.REPLY)).isOne();
    assertThat(there.bytes).isBetween(5L * packets * 1300, 5L * packets * 1500 + 2000);
  }

  @ParameterizedTest
  @ValueSource(longs = {300, 3 * SECOND, 4 * MINUTE, 15 * MINUTE, 33 * MINUTE, HOUR})
  void aCutCostsNoRoundTrip(long cutMs) {
    Island a = sender();
    Island b = new Island(space, "b");
    space.run(SECOND);
    space.fade(there, cutMs);
    a.write("b", Channel.REPLY, 1, 5000);

    long lateMs = Math.clamp(3 * cutMs, LIGHT_MS / 6, LIGHT_MS * 4 / 5);
    long within = LIGHT_MS + (cutMs < SECOND ? SECOND : cutMs + lateMs) + SLACK_MS;
    assertThat(space.runUntil(() -> b.read("a", Channel.REPLY) == 1, within)).isTrue();
    assertThat(there.faded).isPositive();
  }

  @ParameterizedTest
  @ValueSource(longs = {3 * SECOND, 5 * MINUTE, 16 * MINUTE})
  void anAnswerWaitsNoLongerForItThanForAnyOtherMessage(long cutMs) {
    Island a = sender();
    Island b = new Island(space, "b");
    space.fade(there, cutMs);
    a.write("b", Channel.REPLY, 1, 5000);
    space.run(cutMs + SECOND);

    a.write("b", Channel.REPLY, 1, 60);

    long within = LIGHT_MS + cutMs / 2 + SLACK_MS;
    assertThat(space.runUntil(() -> b.read("a", Channel.REPLY) == 2, within)).isTrue();
  }

  @Test
  void itIsRepairedAsUsualWhenItIsSentAgainAheadOfAnAnswer() {
    Island a = sender();
    Island b = new Island(space, "b");
    there.down = true;
    a.write("b", Channel.REPLY, 2, 60);
    assertThat(
            space.runUntil(
                () -> a.status().neighbours().stream().anyMatch(each -> each.resentPackets() > 0),
                3 * HOUR))
        .isTrue();
    space.run(20 * SECOND);
    there.down = false;

    long within = LIGHT_MS + 20 * SECOND;
    assertThat(space.runUntil(() -> b.read("a", Channel.REPLY) == 2, within)).isTrue();
  }

  @Test
  void aFloodOfItIsNotSlowedByCopies() {
    Island a = sender();
    Island b = new Island(space, "b");
    a.isUpkeep = _ -> true;
    a.write("b", Channel.REPLY, 100, 100_000);

    long sendingMs = 100 * 100_000 * 8 * SECOND / RATE;
    long within = LIGHT_MS + sendingMs * 3 / 2;
    assertThat(space.runUntil(() -> b.read("a", Channel.REPLY) == 100, within)).isTrue();
  }

  /** Its first message is upkeep. */
  private Island sender() {
    space.link("a", "b", ALWAYS, RATE, LIGHT_MS, Noise.NONE).publish();
    Island a = new Island(space, "a");
    a.isUpkeep = number -> number == 0;
    return a;
  }
}
