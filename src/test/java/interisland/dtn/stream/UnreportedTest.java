package interisland.dtn.stream;

import static interisland.dtn.stream.Space.HOUR;
import static interisland.dtn.stream.Space.Hours.ALWAYS;
import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dtn.stream.Transport.Channel;
import interisland.node.config.Scenario.Noise;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Hops whose reports come late, or cannot come at all. */
class UnreportedTest {
  private static final long RATE = 2_000_000;

  private final Space space = new Space(1, 1).islands("a", "b").relays("r");

  @ParameterizedTest
  @CsvSource({"10, 20", "1320, 90"})
  void aRelayLetsGoOfAPacketThoughTheWayIsLongerThanPlanned(long plannedS, long moreS) {
    space.link("a", "r", ALWAYS, RATE, 10, Noise.NONE);
    space.link("r", "b", ALWAYS, RATE, plannedS * SECOND, Noise.NONE).publish();
    space.direction("r", "b").stallMs = _ -> moreS * SECOND;
    space.direction("b", "r").stallMs = _ -> moreS * SECOND;
    var _ = new Orbiter(space, "r");
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    a.write("b", Channel.DELTA, 1, 100);
    space.run(30 * MINUTE + 12 * plannedS * SECOND);
    long before = space.direction("r", "b").packets;

    space.run(HOUR);

    assertThat(b.read("a", Channel.DELTA)).isOne();
    assertThat(space.direction("r", "b").packets).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(longs = {20 * SECOND, 22 * MINUTE})
  void aCopyOnAOneWayLinkIsTakenThoughALaterPacketHasCome(long delayMs) {
    space.oneWay("a", "b", ALWAYS, RATE, delayMs, Noise.NONE);
    space.oneWay("b", "r", ALWAYS, RATE, delayMs, Noise.NONE);
    space.oneWay("r", "a", ALWAYS, RATE, 10, Noise.NONE).publish();
    var _ = new Orbiter(space, "r");
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    space.run(10 * SECOND);
    int[] sent = {0};
    space.direction("a", "b").drop = () -> sent[0]++ == 0;

    a.write("b", Channel.REQUEST, 1, 100);
    space.run(900);
    a.write("b", Channel.REQUEST, 1, 100);
    space.run(delayMs + 10 * SECOND);

    assertThat(b.read("a", Channel.REQUEST)).isEqualTo(2);
  }
}
