package interisland.dtn.stream;

import static interisland.dtn.stream.Space.DAY;
import static interisland.dtn.stream.Space.HOUR;
import static interisland.dtn.stream.Space.Hours.ALWAYS;
import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dtn.stream.Transport.Channel;
import interisland.federation.Party;
import interisland.node.config.Scenario.Noise;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Several agents lead to one neighbour, or one agent to several. */
class SeveralAgentsTest {
  private static final long RATE = 256_000;

  private final Space space =
      new Space(1, 1)
          .islands("earth", "luna", "mars")
          .party("ion", Party.Kind.AGENT)
          .party("hdtn", Party.Kind.AGENT)
          .publish();
  private final Island earth = new Island(space, "earth");
  private final Island luna = new Island(space, "luna");
  private final Island mars = new Island(space, "mars");

  @ParameterizedTest
  @CsvSource({"ion, 50", "mars, 50", "ion, 1320000", "mars, 1320000"})
  void aFailedWayIsLeftForAnotherAgentUntilItIsBack(String first, long delayMs) {
    if (first.equals("ion")) {
      link("earth", "ion", 10);
    }
    link(first.equals("ion") ? "ion" : "earth", "mars", delayMs);
    link("earth", "hdtn", 10);
    link("hdtn", "mars", delayMs + 100);
    arrives(mars, Channel.DELTA, delayMs + 5 * SECOND);
    space.run(3 * delayMs + MINUTE);

    space.setDown("earth", first, true);
    arrives(mars, Channel.DELTA, 4 * delayMs + MINUTE);
    space.run(10 * delayMs + 5 * MINUTE);
    for (int i = 0; i < 5; i++) {
      arrives(mars, Channel.DELTA, delayMs + 2 * SECOND);
      space.run(MINUTE);
    }

    space.setDown("earth", first, false);
    space.run(4 * delayMs + 15 * MINUTE);
    long before = space.direction("earth", "hdtn").packets;
    arrives(mars, Channel.DELTA, delayMs + 2 * SECOND);
    assertThat(space.direction("earth", "hdtn").packets).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(longs = {50, 22 * MINUTE})
  void aCutBehindAnAgentIsRoutedRoundThroughTheSameAgent(long delayMs) {
    bothBehindOneAgent(RATE, delayMs);
    link("luna", "mars", delayMs);
    space.setDown("ion", "mars", true);
    mars.write("earth", Channel.REQUEST, 1, 100);

    arrives(mars, Channel.DELTA, 4 * delayMs + MINUTE);
    space.run(MINUTE);
    assertThat(earth.read("mars", Channel.REQUEST)).isOne();
  }

  @Test
  void aDeadIslandKeepsNoOtherFromTheirAgent() {
    bothBehindOneAgent(RATE, 50);
    space
        .link("earth", "luna", new Space.Hours(HOUR, HOUR + MINUTE, DAY), RATE, 50, Noise.NONE)
        .publish();
    mars.destroy();
    earth.write("mars", Channel.DELTA, 1, 100);
    space.run(50 * MINUTE);

    arrives(luna, Channel.DELTA, 5 * SECOND);
  }

  @Test
  void norIsItsSilenceBlamedOnTheConnectionUnlessAllAreSilent() {
    bothBehindOneAgent(RATE, 5 * SECOND);
    arrives(luna, Channel.DELTA, 5 * SECOND);
    mars.destroy();
    earth.write("mars", Channel.DELTA, 1, 100);
    space.run(2 * MINUTE);
    assertThat(space.direction("earth", "ion").chosen).isZero();

    space.setDown("earth", "ion", true);
    earth.write("luna", Channel.DELTA, 1, 100);
    space.run(MINUTE);
    assertThat(space.direction("earth", "ion").chosen).isPositive();
  }

  @Test
  void oneIslandsBacklogHoldsUpNeitherTheRepliesNorTheChangesOfAnother() {
    bothBehindOneAgent(32_000, 50);
    earth.write("luna", Channel.DELTA, 100, 10_000);
    for (int i = 0; i < 10; i++) {
      space.run(3 * SECOND);
      arrives(mars, Channel.REPLY, SECOND);
      arrives(mars, Channel.DELTA, 2 * SECOND);
    }
    assertThat(luna.read("earth", Channel.DELTA)).isBetween(8, 99);
  }

  private void bothBehindOneAgent(long rate, long marsDelayMs) {
    space.link("earth", "ion", ALWAYS, rate, 10, Noise.NONE);
    link("ion", "luna", 50);
    link("ion", "mars", marsDelayMs);
  }

  private void link(String one, String other, long delayMs) {
    space.link(one, other, ALWAYS, RATE, delayMs, Noise.NONE).publish();
  }

  private void arrives(Island to, Channel channel, long withinMs) {
    int before = to.read("earth", channel);
    earth.write(to.name, channel, 1, 100);
    assertThat(space.runUntil(() -> to.read("earth", channel) > before, withinMs)).isTrue();
  }
}
