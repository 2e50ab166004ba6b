package interisland.dtn.stream;

import static interisland.dtn.stream.Space.Hours.ALWAYS;
import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dtn.stream.Transport.Channel;
import interisland.node.config.Scenario.Noise;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A source writes for as long as it is told that nothing piles up before a thin link. */
class BottleneckTest {
  private static final List<String> BEHIND = List.of("b", "c", "d");

  @Test
  void islandsBehindOneThinLinkShareOneQueueAndKeepItBusy() {
    Outcome alone = flood(BEHIND.subList(0, 1));
    Outcome together = flood(BEHIND);

    assertThat(together.longestQueue).isLessThan(alone.longestQueue * 3 / 2);
    assertThat(together.sent).isGreaterThan(alone.sent * 9 / 10);
  }

  private record Outcome(long longestQueue, long sent) {}

  private static Outcome flood(List<String> addressees) {
    Space space = new Space(1, 1).islands("a", "b", "c", "d").relays("r", "s");
    space.link("a", "r", ALWAYS, 8_000_000, 10 * SECOND, Noise.NONE);
    space.link("r", "s", ALWAYS, 128_000, 10, Noise.NONE);
    BEHIND.forEach(island -> space.link("s", island, ALWAYS, 8_000_000, 10, Noise.NONE));
    space.publish();
    Island source = new Island(space, "a");
    List<Island> _ = BEHIND.stream().map(island -> new Island(space, island)).toList();
    var _ = List.of(new Orbiter(space, "r"), new Orbiter(space, "s"));
    long longest = 0;
    while (space.elapsed() < 3 * MINUTE) {
      for (String island : addressees) {
        if (!source.transport().isBackedUp(island, Channel.REPLY)) {
          source.write(island, Channel.REPLY, 1, 8 * StreamState.PIECE_BYTES);
        }
      }
      space.run(SECOND / 4);
      longest =
          Math.max(longest, space.direction("a", "r").packets - space.direction("r", "s").packets);
    }
    return new Outcome(longest, space.direction("r", "s").packets);
  }
}
