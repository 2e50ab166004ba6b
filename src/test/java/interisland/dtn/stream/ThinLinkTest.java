package interisland.dtn.stream;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dtn.stream.Transport.Channel;
import interisland.node.config.Scenario.Noise;
import org.junit.jupiter.api.Test;

/** A backlog of 100 kB at 2.4 kbit/s, where each fragment takes five seconds. */
class ThinLinkTest {
  private final Space space = new Space(1, 1).islands("a", "b");

  @Test
  void mostFragmentsDrawNoAcknowledgement() {
    space.link("a", "b", Space.Hours.ALWAYS, 2400, 700, Noise.NONE).publish();
    drain();
    assertThat(space.direction("b", "a").packets).isLessThan(10);
    assertThat(space.direction("a", "b").bytes).isLessThan(112_000);
  }

  @Test
  void aSourceBehindARelaySendsNothingTwice() {
    space
        .relays("r")
        .link("a", "r", Space.Hours.ALWAYS, 2_000_000, 10, Noise.NONE)
        .link("r", "b", Space.Hours.ALWAYS, 2400, 700, Noise.NONE)
        .publish();
    var _ = new Orbiter(space, "r");
    drain();
    assertThat(space.direction("a", "r").packets)
        .isEqualTo(Math.ceilDiv(100_000, StreamState.PIECE_BYTES));
  }

  private void drain() {
    new Island(space, "a").write("b", Channel.DELTA, 1, 100_000);
    Island b = new Island(space, "b");
    assertThat(space.runUntil(() -> b.read("a", Channel.DELTA) == 1, 7 * Space.MINUTE)).isTrue();
  }
}
