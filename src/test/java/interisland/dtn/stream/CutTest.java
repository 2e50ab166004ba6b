package interisland.dtn.stream;

import static interisland.dtn.stream.Conjunction.LIGHT_TIME;
import static interisland.dtn.stream.Conjunction.OPENS;
import static interisland.dtn.stream.Conjunction.RATE;
import static interisland.dtn.stream.Conjunction.loss;
import static interisland.dtn.stream.Space.HOUR;
import static interisland.dtn.stream.Space.Hours.ALWAYS;
import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dtn.stream.Transport.Channel;
import interisland.node.config.Scenario.Noise;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Spare repair on a long hop that does not keep to the plan. */
class CutTest {
  private static final long DELAY = 5 * MINUTE;

  private final Space space = new Space(1, 1).islands("a", "b");
  private final Space.Direction there = space.direction("a", "b");

  @ParameterizedTest
  @CsvSource({"cut, 15", "short, 5"})
  void aCutCostsItsOwnLengthAndNoRoundTrip(String setting, long seconds) {
    Cut cut = new Cut(setting, seconds, loss(0.05, 50), 1);
    assertThat(cut.run.catchUp()).isLessThan(1.5 * cut.earliest());
    assertThat(cut.far().refused).as("datagrams beyond the contact").isZero();
    assertThat(cut.far().largest).isLessThanOrEqualTo(1452);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 8})
  void aBurstThatIsStillQueuedDoesNotRunPastTheContact(int seed) {
    Cut cut = new Cut("short", 5, loss(0.05, 50), seed);
    var _ = cut.run.catchUp();
    assertThat(cut.far().refused).isZero();
  }

  @Test
  void aReplyDoesNotWaitForSpareRepair() {
    Conjunction run = new Conjunction(5, Noise.NONE, Noise.NONE, 1);
    run.space.run(OPENS + 80 * SECOND);
    run.earth.pulse("mars", 1); // wakes the island, as the request would have
    long before = run.space.direction("earth", "orbiter").spareBytes;
    run.space.run(10 * SECOND);
    assertThat(run.space.direction("earth", "orbiter").spareBytes - before)
        .as("the link is full")
        .isGreaterThan(9 * RATE / 8);
    run.earth.write("mars", Channel.REPLY, 1, 200);
    run.space.run(SECOND);
    run.space.spareShare = 0;
    assertThat(
            run.space.runUntil(() -> run.mars.read("earth", Channel.REPLY) == 1, LIGHT_TIME - 850))
        .isTrue();
  }

  @Test
  void aLoneRequestOutlivesACut() {
    open(RATE);
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    there.down = true;
    a.write("b", Channel.REQUEST, 1, 60);
    space.run(2 * MINUTE);
    there.down = false;
    assertThat(space.runUntil(() -> b.read("a", Channel.REQUEST) == 1, DELAY + MINUTE)).isTrue();
    assertThat(there.packets).as("it is no new request").isOne();
  }

  @Test
  void aShortFlowGetsNoOtherRepair() {
    space.link("a", "b", ALWAYS, RATE, DELAY, loss(0.05, 50)).publish();
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    b.write("a", Channel.DELTA, 1, 150);
    space.run(HOUR);
    long before = there.bytes;
    a.write("b", Channel.DELTA, 8, 130_000);
    assertThat(space.runUntil(() -> b.read("a", Channel.DELTA) == 8, DELAY + 7 * SECOND)).isTrue();
    assertThat(there.bytes - before).isLessThan(8 * 130_000 * 112 / 100);
  }

  @Test
  void aBacklogTooLongForTheCodeIsRepeated() {
    open(10 * RATE);
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    there.drop = () -> space.elapsed() < 2 * SECOND;
    a.write("b", Channel.DELTA, 340, 130_000);
    space.run(2 * MINUTE);
    space.spareShare = 0;
    assertThat(space.runUntil(() -> b.read("a", Channel.DELTA) == 340, DELAY)).isTrue();
  }

  @Test
  void aNewLeaderMakesGoodWhatItsPredecessorLost() {
    open(RATE);
    Island a = new Island(space, "a", 3, 1);
    Island b = new Island(space, "b");
    there.down = true;
    a.write("b", Channel.DELTA, 10, 130_000);
    space.run(20 * SECOND);
    a.killLeader();
    there.down = false;
    assertThat(space.runUntil(() -> b.read("a", Channel.DELTA) == 10, DELAY + 30 * SECOND))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.1})
  void anOperatorCapsItsShare(double share) {
    space.spareShare = share;
    open(RATE);
    new Island(space, "a").write("b", Channel.DELTA, 20, 130_000);
    space.run(2 * MINUTE);
    double cap = share * 120 * RATE / 8;
    assertThat((double) there.spareBytes).isBetween(0.7 * cap, cap);
  }

  @ParameterizedTest
  @ValueSource(longs = {9600, 64_000, RATE})
  void anIdleLinkStaysUnderOnePercent(long rate) {
    open(rate);
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    for (int beat = 0; beat < 24; beat++) {
      a.write("b", Channel.DELTA, 1, 150);
      b.write("a", Channel.DELTA, 1, 150);
      space.run(5 * MINUTE);
    }
    assertThat(there.bytes + there.spareBytes).isLessThan(2 * 3600 * rate / 8 / 100);
  }

  @Test
  void itThinsOutWhileNoReportComesAndEndsWithOne() {
    open(RATE);
    new Island(space, "a").write("b", Channel.DELTA, 2, 130_000);
    var _ = new Island(space, "b");
    space.direction("b", "a").down = true;
    long firstHour = spareIn(HOUR);
    space.run(4 * HOUR);
    assertThat(spareIn(HOUR)).isPositive().isLessThan(firstHour / 10);
    space.direction("b", "a").down = false;
    space.run(HOUR);
    assertThat(spareIn(HOUR)).isZero();
  }

  private void open(long rate) {
    space.link("a", "b", ALWAYS, rate, DELAY, Noise.NONE).publish();
  }

  private long spareIn(long ms) {
    long before = there.spareBytes;
    space.run(ms);
    return there.spareBytes - before;
  }
}
