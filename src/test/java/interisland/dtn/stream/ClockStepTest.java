package interisland.dtn.stream;

import static interisland.dtn.stream.Space.HOUR;
import static interisland.dtn.stream.Space.Hours.ALWAYS;
import static interisland.dtn.stream.Space.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dtn.stream.Transport.Channel;
import interisland.node.config.Scenario.Noise;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clocks that step forward while datagrams keep to their real pace. */
class ClockStepTest {
  private static final long RATE = 2_000_000;
  private static final int PIECES = 1000;

  private static Space byRelay(long firstHopMs, long secondHopMs) {
    Space space = new Space(1, 10).islands("a", "b").relays("r");
    space.link("a", "r", ALWAYS, RATE, firstHopMs, Noise.NONE);
    return space.link("r", "b", ALWAYS, RATE, secondHopMs, Noise.NONE).publish();
  }

  /** In the first case the source awaits its hop's reports, and in the second, acknowledgements. */
  @ParameterizedTest
  @CsvSource({"600000, 10, 1", "10, 600000, 1", "600000, 10, 3", "10, 600000, 3"})
  void littleIsSentAgainWhileItsAcknowledgementIsOnTheWay(
      long firstHopMs, long secondHopMs, int steps) {
    Space space = byRelay(firstHopMs, secondHopMs);
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    var _ = new Orbiter(space, "r");
    a.write("b", Channel.DELTA, 10, PIECES / 10 * StreamState.PIECE_BYTES);
    space.run(5 * MINUTE);
    for (int step = 0; step < steps; step++) {
      space.skip(3 * HOUR);
      space.run(MINUTE);
    }
    space.run(HOUR);

    assertThat(b.read("a", Channel.DELTA)).isEqualTo(10);
    assertThat(space.direction("a", "r").packets).isLessThan(PIECES + 100L * steps);
    assertThat(space.direction("r", "b").packets).isLessThan(PIECES + 100L * steps);
  }

  @Test
  void whatWasLostComesAgainThoughTheClockKeepsStepping() {
    Space space = byRelay(10, 10 * MINUTE);
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    Orbiter relay = new Orbiter(space, "r");
    space.setDown("r", "b", true);
    a.write("b", Channel.DELTA, 10, PIECES / 10 * StreamState.PIECE_BYTES);
    space.run(MINUTE);
    relay.restart(true);
    space.setDown("r", "b", false);
    for (int minute = 0; minute < 15; minute++) {
      space.skip(HOUR);
      space.run(MINUTE);
    }
    assertThat(b.read("a", Channel.DELTA)).isEqualTo(10);
  }
}
