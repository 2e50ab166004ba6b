package interisland.dtn.stream;

import static interisland.dtn.stream.Space.HOUR;
import static interisland.dtn.stream.Space.Hours.ALWAYS;
import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dtn.stream.Transport.Channel;
import interisland.node.config.Scenario.Noise;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A relay holds far more than its thin onward link carries in a round trip. */
class DeepBacklogTest {
  private static final int MESSAGES = 20;
  private static final int FRAGMENTS = 100;
  private static final long BITS_PER_SECOND = 32_000;
  private static final long LIGHT_MS = 20 * SECOND;

  private final Space space = new Space(1, 1).islands("a", "b").relays("r");

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.23})
  void littleIsSentBeyondWhatTheLossTakes(double loss) {
    link(loss);
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");

    a.write("b", Channel.DELTA, MESSAGES, FRAGMENTS * StreamState.PIECE_BYTES);

    assertThat(space.runUntil(() -> b.read("a", Channel.DELTA) == MESSAGES, HOUR)).isTrue();
    double least = MESSAGES * FRAGMENTS * StreamState.PIECE_BYTES / (1 - loss);
    assertThat(space.direction("r", "b").bytes / least).isLessThan(1.2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void aReplyThatOvertakesItIsStillRepairedAtOnce(int lost) {
    link(0);
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    a.write("b", Channel.DELTA, MESSAGES, FRAGMENTS * StreamState.PIECE_BYTES);
    space.run(2 * MINUTE);
    int[] left = {lost + 1};
    space.direction("r", "b").drop = () -> left[0]-- > 0;

    a.write("b", Channel.REPLY, 1, 150);

    assertThat(space.runUntil(() -> b.read("a", Channel.REPLY) == 1, 2 * LIGHT_MS)).isTrue();
  }

  private void link(double loss) {
    space.link("a", "r", ALWAYS, 8_000_000, 10, Noise.NONE);
    space.link("r", "b", ALWAYS, BITS_PER_SECOND, LIGHT_MS, new Noise(loss, 3, 0, 0)).publish();
    var _ = new Orbiter(space, "r");
  }
}
