package interisland.dtn.stream;

import static interisland.dtn.stream.Conjunction.LIGHT_TIME;
import static interisland.dtn.stream.Conjunction.OPENS;
import static interisland.dtn.stream.Conjunction.loss;
import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.dtn.stream.Transport.Channel;
import interisland.node.config.Scenario.Noise;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The backlog after a conjunction, in simulated time. */
class CatchUpTest {
  @ParameterizedTest
  @CsvSource({"0, 1", "0.05, 1", "0.05, 50"})
  void ordinaryLossCostsNoRoundTrip(double share, int burst) {
    Conjunction run = new Conjunction(1, loss(share, burst), loss(share, burst), 1);
    assertThat(run.catchUp()).isLessThan(72);
    run.space.run(3 * LIGHT_TIME);
    assertThat(List.of(run.farBytes(), run.nearBytes())).allMatch(bytes -> bytes < 18_000_000);
    Space.Direction far = run.space.direction("earth", "orbiter");
    assertThat(far.bytes + far.spareBytes).as("with spare repair").isLessThan(13 * 17_000_000);
    assertThat(far.refused).as("datagrams beyond the contact").isZero();
    assertThat(far.largest).isLessThanOrEqualTo(1452);
    assertThat(run.earth.status().neighbours().getFirst().resentPackets()).isZero();
    assertThat(run.earth.status().destinations().getFirst().unacknowledgedPieces()).isZero();
    assertThat(run.earth.status().heldPackets()).isZero();
    assertThat(run.orbiter.relay.packets()).isZero();
  }

  @Test
  void theStartOfABacklogIsAppliedWhileItsEndIsRepaired() {
    Conjunction run = new Conjunction(8, loss(0.05, 1), Noise.NONE, 1);
    run.space.run(OPENS + 70 * SECOND);
    run.space.spareShare = 0;
    double arrived = run.catchUp();
    assertThat(run.applied()).isLessThan(arrived + 2).isLessThan(66);
  }

  @Test
  @KnownBug("backlog-waits-behind-a-loss")
  void oneLostDatagramDoesNotHoldUpABacklogUntilItsEnd() {
    assertThat(readAfterFortySeconds(false)).isGreaterThan(Conjunction.MESSAGES / 2);
    assertThat(readAfterFortySeconds(true))
        .as("backlog-waits-behind-a-loss")
        .isGreaterThan(Conjunction.MESSAGES / 2);
  }

  private static int readAfterFortySeconds(boolean losesOne) {
    Conjunction run = new Conjunction(1, Noise.NONE, Noise.NONE, 1);
    int[] sent = {0};
    run.space.direction("earth", "orbiter").drop = () -> ++sent[0] == 500 && losesOne;
    run.space.run(OPENS + LIGHT_TIME + 40 * SECOND);
    int read = run.mars.read("earth", Channel.DELTA);
    assertThat(run.catchUp()).isLessThan(72);
    return read;
  }

  @Test
  void aFailoverAtBothEndsCostsSecondsAndNoRoundTrip() {
    Conjunction run = new Conjunction(2, loss(0.05, 50), loss(0.05, 50), 3);
    run.space.run(OPENS + 30 * SECOND);
    run.earth.killLeader();
    run.space.run(LIGHT_TIME + 10 * SECOND);
    run.mars.killLeader();
    assertThat(run.catchUp()).isLessThan(75);
    run.space.run(3 * LIGHT_TIME);
    assertThat(run.farBytes()).isLessThan(18_500_000);
  }

  @Test
  void aDrainTakesAFewCommandsASecond() {
    Conjunction run = new Conjunction(6, Noise.NONE, Noise.NONE, 3);
    double seconds = run.catchUp();
    assertThat((double) run.mars.commands / seconds).isLessThan(6);
  }

  @Test
  void packetsThatAreOnlyInMemoryStayWithTheOrbiter() {
    Conjunction run = new Conjunction(7, Noise.NONE, Noise.NONE, 3);
    run.space.run(OPENS + LIGHT_TIME - SECOND);
    run.mars.loseMajority(10 * MINUTE);
    run.space.run(2 * MINUTE);
    long fragments =
        (long) Conjunction.MESSAGES * Conjunction.MESSAGE_BYTES / StreamState.PIECE_BYTES;
    assertThat(run.orbiter.relay.packets()).isGreaterThanOrEqualTo(fragments);
    assertThat(run.catchUp()).isLessThan(11 * 60);
  }

  @Test
  void whatTheLastHopLosesIsRepairedFromTheOrbiter() {
    Conjunction run = new Conjunction(3, Noise.NONE, loss(0.3, 1), 1);
    run.space.run(OPENS + LIGHT_TIME + 20 * SECOND);
    run.space.setDown("orbiter", "mars", true);
    run.space.run(30 * SECOND);
    run.space.setDown("orbiter", "mars", false);
    assertThat(run.catchUp()).isLessThan(180);
    run.space.run(3 * LIGHT_TIME);
    assertThat(run.farBytes()).isLessThan(17_500_000);
  }

  @Test
  void redundancyFollowsTheLossReported() {
    Conjunction run = new Conjunction(4, loss(0.25, 1), Noise.NONE, 1);
    assertThat(run.catchUp()).as("one round trip").isLessThan(2 * LIGHT_TIME / 1000.0 + 200);
    run.earth.write("mars", Channel.COPY, 20, 130_000);
    assertThat(
            run.space.runUntil(
                () -> run.mars.read("earth", Channel.COPY) == 20, LIGHT_TIME + MINUTE))
        .isTrue();
  }

  @Test
  void aDeltaPassesABacklogOfRepliesAtARelay() {
    Space space =
        new Space(9, 1)
            .link("earth", "orbiter", Conjunction.DAILY, 2_000_000, 500, Noise.NONE)
            .link("orbiter", "mars", Conjunction.DAILY, 256_000, 500, Noise.NONE)
            .islands("earth", "mars")
            .relays("orbiter")
            .publish();
    Island earth = new Island(space, "earth", 1, 1);
    Island mars = new Island(space, "mars", 1, 1);
    Orbiter orbiter = new Orbiter(space, "orbiter");
    earth.write("mars", Channel.REPLY, 20, 100_000);
    space.run(OPENS + 15 * SECOND);
    earth.write("mars", Channel.DELTA, 1, 20_000);
    assertThat(space.runUntil(() -> mars.read("earth", Channel.DELTA) == 1, 4 * SECOND)).isTrue();
    assertThat(orbiter.relay.packets()).as("replies that still wait").isGreaterThan(500);
  }

  @Test
  void aReplyOvertakesTheBacklog() {
    Conjunction run = new Conjunction(5, Noise.NONE, Noise.NONE, 1);
    run.space.run(OPENS + 10 * SECOND);
    run.earth.write("mars", Channel.REPLY, 1, 200);
    assertThat(
            run.space.runUntil(() -> run.mars.read("earth", Channel.REPLY) == 1, LIGHT_TIME + 300))
        .isTrue();
  }
}
