package interisland.dtn.stream;

import static interisland.dtn.stream.Space.DAY;
import static interisland.dtn.stream.Space.HOUR;
import static interisland.dtn.stream.Space.Hours.ALWAYS;
import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.dtn.stream.Space.Hours;
import interisland.dtn.stream.Transport.Channel;
import interisland.federation.Party;
import interisland.node.config.Scenario.Fades;
import interisland.node.config.Scenario.Modem;
import interisland.node.config.Scenario.Noise;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two islands with another implementation's agent between them, which stores all that it gets. */
class AgentTest {
  private static final long RATE = 2_000_000;

  private final Space space = new Space(1, 10).islands("a", "b").party("ion", Party.Kind.AGENT);
  private final StandInAgent agent = new StandInAgent(space, "ion");
  private final Island a = new Island(space.publish(), "a", 3, 1);
  private final Island b = new Island(space, "b");

  @Test
  void aBacklogCrossesOnceWithNoRepair() {
    plan(ALWAYS, 10 * MINUTE, ALWAYS, RATE);
    a.write("b", Channel.DELTA, 50, 100_000);
    arrives(Channel.DELTA, 50, 10 * MINUTE + 40 * SECOND);
    space.run(HOUR);

    assertNothingWentTwice(5_000_000);
    assertThat(agent.mostHeld).isLessThan(500);
    assertThat(space.direction("b", "ion").bytes).isLessThan(20_000);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.01, 0.05})
  void aWayThatHasShownLossGetsRepairInProportion(double loss) {
    Noise lossy = new Noise(loss, 1, 0, 0, Fades.NONE, Modem.AS_PLANNED);
    space
        .oneWay("a", "ion", ALWAYS, RATE, 10 * MINUTE, lossy)
        .oneWay("ion", "a", ALWAYS, RATE, 10 * MINUTE, Noise.NONE)
        .link("ion", "b", ALWAYS, RATE, 0, Noise.NONE)
        .publish();
    a.write("b", Channel.DELTA, 30, 100_000);
    space.run(3 * HOUR);
    long before = space.direction("a", "ion").bytes;

    a.write("b", Channel.DELTA, 30, 100_000);
    arrives(Channel.DELTA, 60, 11 * MINUTE);
    space.run(DAY);

    assertThat((space.direction("a", "ion").bytes - before) / 3e6).isLessThan(1.15 + 2 * loss);
  }

  @Test
  @KnownBug("first-loss-through-an-agent")
  void theFirstBundleThatAWayLosesCostsNoRoundTrip() {
    plan(ALWAYS, 10 * MINUTE, ALWAYS, RATE);
    a.write("b", Channel.DELTA, 1, 100_000);
    arrives(Channel.DELTA, 1, 11 * MINUTE);

    int[] passed = {0};
    space.direction("ion", "b").drop = () -> ++passed[0] == 10;
    long began = space.elapsed();
    a.write("b", Channel.DELTA, 1, 100_000);
    arrives(Channel.DELTA, 2, 35 * MINUTE);
    assertThat(space.elapsed() - began).as("first-loss-through-an-agent").isLessThan(11 * MINUTE);
  }

  @Test
  void aReplyPassesABacklogEvenIfTheAgentKnowsNoClasses() {
    agent.knowsClasses = false;
    plan(ALWAYS, 2 * SECOND, ALWAYS, RATE / 8);
    a.write("b", Channel.DELTA, 3, 1_000_000);
    space.run(30 * SECOND);
    a.write("b", Channel.REPLY, 1, 200);
    arrives(Channel.REPLY, 1, 5 * SECOND);
    arrives(Channel.DELTA, 3, 100 * SECOND);
  }

  @Test
  void anAgentThatCannotPassAnythingOnIsGivenNothing() {
    plan(ALWAYS, 0, new Hours(DAY, 2 * DAY, 0), RATE);
    a.write("b", Channel.REQUEST, 6, 200);
    space.run(DAY - MINUTE);
    assertThat(agent.given).isZero();
    arrives(Channel.REQUEST, 6, MINUTE + SECOND);
  }

  @Test
  void anAgentIsStockedBeforeOurContactEndsAndANewLeaderKnowsIt() {
    plan(new Hours(0, HOUR, 2 * HOUR), MINUTE, new Hours(2 * HOUR, DAY, 0), RATE / 32);
    a.write("b", Channel.DELTA, 30, 100_000);
    space.run(90 * MINUTE);
    assertThat(agent.mostHeld).isGreaterThan(2300);

    a.killLeader();
    space.run(31 * MINUTE);
    a.write("b", Channel.REPLY, 1, 200);
    arrives(Channel.REPLY, 1, MINUTE + 2 * SECOND);
    arrives(Channel.DELTA, 30, 7 * MINUTE);
    space.run(10 * MINUTE);
    assertNothingWentTwice(3_000_000);
  }

  @Test
  void theStockHasALimit() {
    plan(new Hours(0, HOUR, 4 * HOUR), 0, new Hours(2 * HOUR, 3 * HOUR, 4 * HOUR), RATE);
    a.write("b", Channel.DELTA, 30, 1_000_000);
    arrives(Channel.DELTA, 30, 7 * HOUR);
    assertThat(agent.mostHeld).isBetween(16_000, 16_400);
  }

  @Test
  void anAgentThatIsSlowerThanItsPlanIsSentNothingTwice() {
    agent.share = 0.1;
    plan(ALWAYS, 2 * SECOND, ALWAYS, RATE);
    a.write("b", Channel.DELTA, 30, 100_000);
    arrives(Channel.DELTA, 30, 3 * MINUTE);
    space.run(MINUTE);
    assertNothingWentTwice(3_000_000);
  }

  @Test
  void aDeadNeighbourDoesNotFillTheAgent() {
    plan(ALWAYS, 2 * SECOND, ALWAYS, RATE);
    space.setDown("ion", "b", true);
    a.write("b", Channel.DELTA, 5, 100_000);
    space.run(DAY);
    assertThat(agent.given).isLessThan(3000);

    space.setDown("ion", "b", false);
    arrives(Channel.DELTA, 5, 6 * MINUTE);
  }

  @Test
  void aSecondAgentIsSparedToo() {
    space.party("hdtn", Party.Kind.AGENT);
    StandInAgent second = new StandInAgent(space, "hdtn");
    space
        .link("a", "ion", ALWAYS, 50 * RATE, 0, Noise.NONE)
        .link("ion", "hdtn", ALWAYS, RATE, 10 * MINUTE, Noise.NONE)
        .link("hdtn", "b", new Hours(HOUR, DAY, 0), RATE, 0, Noise.NONE)
        .publish();
    a.write("b", Channel.DELTA, 30, 100_000);
    space.run(HOUR - MINUTE);
    assertThat(second.given).isZero();
    arrives(Channel.DELTA, 30, MINUTE + 18 * SECOND);
  }

  static LongStream seeds() {
    return LongStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void holdingBundlesBackCostsNoTimeUnderAnyPlan(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    plan(hours(random), random.nextLong(10 * MINUTE), hours(random), RATE / random.nextInt(1, 20));
    space.run(random.nextLong(HOUR));
    long planned = space.routes.arrival("a", "b", space.clock.now() + 3 * SECOND).orElseThrow();
    a.write("b", Channel.DELTA, 1, 5000);
    arrives(Channel.DELTA, 1, planned + 3 * SECOND - space.clock.now());
  }

  private static Hours hours(SplittableRandom random) {
    long start = random.nextLong(20 * MINUTE);
    long length = random.nextLong(MINUTE, 20 * MINUTE);
    return new Hours(start, start + length, length + random.nextInt(3) * random.nextLong(HOUR / 4));
  }

  private void plan(Hours first, long delayMs, Hours onward, long onwardRate) {
    space
        .link("a", "ion", first, RATE, delayMs, Noise.NONE)
        .link("ion", "b", onward, onwardRate, 0, Noise.NONE)
        .publish();
  }

  private void arrives(Channel channel, int messages, long withinMs) {
    var _ = space.runUntil(() -> b.read("a", channel) == messages, withinMs);
    assertThat(b.read("a", channel)).isEqualTo(messages);
  }

  private void assertNothingWentTwice(long messageBytes) {
    Space.Direction out = space.direction("a", "ion");
    assertThat(out.bytes + out.spareBytes).isLessThan(messageBytes * 115 / 100);
    assertThat(a.status().heldPackets()).isZero();
    assertThat(a.status().neighbours()).singleElement().matches(hop -> hop.resentPackets() == 0);
  }
}
