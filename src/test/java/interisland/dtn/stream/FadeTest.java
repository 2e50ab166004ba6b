package interisland.dtn.stream;

import static interisland.dtn.stream.Space.HOUR;
import static interisland.dtn.stream.Space.Hours.ALWAYS;
import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dtn.stream.Space.Hours;
import interisland.dtn.stream.Transport.Channel;
import interisland.node.config.Scenario.Noise;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A lone message that leaves as a fade begins. */
class FadeTest {
  private static final long RATE = 2_000_000;

  /** For a commit at each end, and the link's poll. */
  private static final long SLACK_MS = 250;

  private final Space space = new Space(1, 1).islands("a", "b");
  private final Space.Direction there = space.direction("a", "b");

  static Stream<Arguments> fades() {
    return Stream.of(10L, 5 * SECOND, 4 * MINUTE, 22 * MINUTE)
        .flatMap(
            light ->
                Stream.of(300L, 600L, 3 * SECOND, 20 * SECOND, 2 * MINUTE, 10 * MINUTE, HOUR)
                    .flatMap(
                        fade ->
                            Stream.of(Channel.REQUEST, Channel.REPLY, Channel.DELTA)
                                .map(channel -> Arguments.of(light, fade, channel))));
  }

  @ParameterizedTest
  @MethodSource("fades")
  void aFadeCostsHalfAsLongAgainOrASecond(long lightMs, long fadeMs, Channel channel) {
    space.link("a", "b", ALWAYS, RATE, lightMs, Noise.NONE).publish();
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    space.run(SECOND);
    space.fade(there, fadeMs);
    a.write("b", channel, 1, 60);
    long within = lightMs + Math.max(fadeMs * 3 / 2, fadeMs + SECOND) + SLACK_MS;
    assertThat(space.runUntil(() -> b.read("a", channel) == 1, within)).isTrue();
    assertThat(space.elapsed() - SECOND).isGreaterThanOrEqualTo(lightMs + fadeMs);
    assertThat(there.faded).isPositive();
  }

  @Test
  void everyCopyIsTheSameBundleAndTheyEndWithTheReport() {
    space.link("a", "b", ALWAYS, RATE, 22 * MINUTE, Noise.NONE).publish();
    Island a = new Island(space, "a");
    var _ = new Island(space, "b");
    space.recording = true;
    a.write("b", Channel.REQUEST, 1, 60);
    space.run(21 * MINUTE);
    List<String> early = space.recorded.stream().map(HexFormat.of()::formatHex).toList();
    assertThat(early).hasSizeGreaterThan(1).containsOnly(early.getFirst());

    space.run(3 * HOUR);
    assertThat(space.recorded.stream().map(HexFormat.of()::formatHex))
        .filteredOn(early.getFirst()::equals)
        .hasSize(20);
    assertThat(there.packets).isOne();
  }

  @ParameterizedTest
  @ValueSource(longs = {5, 240, 1320})
  void aFadeOnTheWayBackMakesNothingGoTwice(long lightS) {
    space.link("a", "b", ALWAYS, RATE, lightS * SECOND, Noise.NONE).publish();
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    a.write("b", Channel.REQUEST, 1, 60);
    space.run(lightS * SECOND);
    space.fade(space.direction("b", "a"), 1500);
    space.run(3 * HOUR);
    assertThat(b.read("a", Channel.REQUEST)).isOne();
    assertThat(there.packets).isOne();
    assertThat(space.direction("b", "a").faded).isPositive();
  }

  @Test
  void copiesGoOnInTheNextContactAtTheAgeThatTheyHad() {
    space
        .oneWay("a", "b", new Hours(0, MINUTE, 10 * MINUTE), RATE, 22 * MINUTE, Noise.NONE)
        .oneWay("b", "a", ALWAYS, RATE, 22 * MINUTE, Noise.NONE)
        .publish();
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    space.run(50 * SECOND);
    space.fade(there, 9 * MINUTE + 20 * SECOND); // the last 10 s of one, and the first of the next
    a.write("b", Channel.REQUEST, 1, 60);
    assertThat(space.runUntil(() -> b.read("a", Channel.REQUEST) == 1, 31 * MINUTE + 30 * SECOND))
        .isTrue();
    assertThat(there.packets).isOne();
    assertThat(there.faded).isPositive();
  }

  @Test
  void aLinkWithNoWayBackGetsAFewCopies() {
    space.oneWay("a", "b", ALWAYS, RATE, MINUTE, Noise.NONE).publish();
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    space.recording = true;
    space.fade(there, 3 * SECOND);
    a.write("b", Channel.DELTA, 1, 60);
    space.run(MINUTE + 5 * SECOND);
    assertThat(b.read("a", Channel.DELTA)).isOne();
    assertThat(space.recorded).hasSize(5);
    assertThat(there.faded).isPositive();
  }

  @Test
  void aNewLeaderMakesGoodALoneMessage() {
    space.link("a", "b", ALWAYS, RATE, 5 * MINUTE, Noise.NONE).publish();
    Island a = new Island(space, "a", 3, 1);
    Island b = new Island(space, "b");
    space.fade(there, 30 * SECOND);
    a.write("b", Channel.REQUEST, 1, 60);
    space.run(5 * SECOND);
    a.killLeader();
    assertThat(space.runUntil(() -> b.read("a", Channel.REQUEST) == 1, 5 * MINUTE + 40 * SECOND))
        .isTrue();
    assertThat(there.faded).isPositive();
  }

  @Test
  void aFewPacketsThatAreSentAgainGetCopiesAndNoSpareRepair() {
    space.link("a", "b", ALWAYS, RATE, 22 * MINUTE, Noise.NONE).publish();
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    space.fade(there, 50 * MINUTE);
    a.write("b", Channel.REPLY, 1, Island.filling(12));
    space.run(48 * MINUTE);
    long spareBytes = there.spareBytes;

    assertThat(space.runUntil(() -> b.read("a", Channel.REPLY) == 1, 28 * MINUTE)).isTrue();
    assertThat(there.spareBytes).isEqualTo(spareBytes);
  }

  @Test
  void aRequestAmongManyIsCodedAndOutlivesABurstOfAHundred() {
    space.link("a", "b", ALWAYS, RATE, 10 * MINUTE, Noise.NONE).publish();
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    a.write("b", Channel.REQUEST, 20, 60);
    space.run(SECOND);
    int[] left = {100};
    there.drop = () -> left[0]-- > 0;
    a.write("b", Channel.REQUEST, 1, 60);
    assertThat(space.runUntil(() -> b.read("a", Channel.REQUEST) == 21, 10 * MINUTE + 2 * SECOND))
        .isTrue();
  }
}
