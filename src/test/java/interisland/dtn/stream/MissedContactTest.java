package interisland.dtn.stream;

import static interisland.dtn.stream.Space.HOUR;
import static interisland.dtn.stream.Space.Hours.ALWAYS;
import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dtn.stream.Space.Hours;
import interisland.dtn.stream.Transport.Channel;
import interisland.node.config.Scenario.Noise;
import org.junit.jupiter.api.Test;

/** More reaches a relay than its contact with the destination can take before it ends. */
class MissedContactTest {
  private static final int MESSAGES = 10;

  private final Space space = new Space(1, 1).islands("hub", "post").relays("r", "s");
  private final Island hub;
  private final Island post;

  MissedContactTest() {
    space.link("hub", "r", ALWAYS, 8_000_000, 100, Noise.NONE);
    space.link("hub", "s", ALWAYS, 8_000_000, 100, Noise.NONE);
    space.link("r", "post", new Hours(0, MINUTE, 2 * HOUR), 500_000, 20, Noise.NONE);
    space.link("s", "post", new Hours(20 * MINUTE, 30 * MINUTE, 2 * HOUR), 500_000, 20, Noise.NONE);
    space.publish();
    hub = new Island(space, "hub");
    post = new Island(space, "post");
    var _ = new Orbiter(space, "r");
    var _ = new Orbiter(space, "s");
  }

  private void writeTooMuchForTheContact() {
    space.run(MINUTE - 5 * SECOND);
    hub.write("post", Channel.DELTA, MESSAGES, 100 * StreamState.PIECE_BYTES);
  }

  @Test
  void whatIsLeftGoesBackAtOnceAndTakesTheOtherRelaysPass() {
    writeTooMuchForTheContact();
    space.run(MINUTE);
    assertThat(space.direction("r", "post").packets + space.direction("hub", "s").packets)
        .isBetween(100L * MESSAGES, 105L * MESSAGES);
    space.run(19 * MINUTE);
    assertThat(post.read("hub", Channel.DELTA)).isEqualTo(MESSAGES);
  }

  @Test
  void itDoesNotGoToAndFroWhenTheOtherRelayIsDead() {
    space.setDown("hub", "s", true);
    space.setDown("s", "post", true);
    writeTooMuchForTheContact();
    space.run(10 * MINUTE);
    assertThat(space.direction("r", "hub").packets).isLessThan(100L * MESSAGES);
    space.run(2 * HOUR);
    assertThat(post.read("hub", Channel.DELTA)).isEqualTo(MESSAGES);
  }
}
