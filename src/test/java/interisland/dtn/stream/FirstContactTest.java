package interisland.dtn.stream;

import static interisland.dtn.stream.Space.Hours.ALWAYS;
import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dtn.stream.Transport.Channel;
import interisland.node.config.Scenario.Noise;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A writes to b before it has heard of it, over a one-way link. The way back is by a relay. */
class FirstContactTest {
  private static final long DIRECT_MS = SECOND;
  private static final long ROUND_MS = 8 * SECOND;
  private static final long TWO_TRIES_MS = 2 * DIRECT_MS + ROUND_MS + 3 * SECOND;

  private final Space space = new Space(1, 1).islands("a", "b").relays("r");
  private final Island a;
  private final Island b;

  FirstContactTest() {
    space.link("a", "r", ALWAYS, 2_000_000, 50, Noise.NONE);
    space.link("r", "b", ALWAYS, 2_000_000, ROUND_MS, Noise.NONE);
    space.oneWay("a", "b", ALWAYS, 2_000_000, DIRECT_MS, Noise.NONE).publish();
    a = new Island(space, "a", 3, 1);
    b = new Island(space, "b");
    var _ = new Orbiter(space, "r");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 600})
  void whatARestoredIslandRefusedComesAgainAtOnceAndBarsNoLink(int messages) {
    restoreB();
    a.write("b", Channel.CONTROL, 1, 100);
    a.write("b", Channel.REQUEST, messages, 100);
    assertThat(reads(messages, TWO_TRIES_MS)).isTrue();
    assertThat(b.read("a", Channel.CONTROL)).isEqualTo(1);
    theDirectLinkStaysInUse(messages);
  }

  @Test
  void soItDoesIfTheRestoredIslandIsHeardFirstAndTakesALaterMessage() {
    restoreB();
    b.write("a", Channel.CONTROL, 1, 100);
    space.run(ROUND_MS - 300);
    a.write("b", Channel.REQUEST, 1, 100);
    assertThat(space.runUntil(() -> a.read("b", Channel.CONTROL) == 1, SECOND)).isTrue();
    a.gateways.forEach(Island.Gateway::reloadFromStore);
    a.write("b", Channel.REPLY, 1, 100);
    assertThat(reads(1, TWO_TRIES_MS)).isTrue();
    theDirectLinkStaysInUse(1);
  }

  @Test
  void soItDoesUnderANewLeader() {
    restoreB();
    a.write("b", Channel.REQUEST, 1, 100);
    space.run(3 * SECOND);
    a.killLeader();
    assertThat(reads(1, TWO_TRIES_MS - 3 * SECOND)).isTrue();
    theDirectLinkStaysInUse(1);
  }

  @Test
  void aLinkThatFailsAfterTheRefusalIsStillGoneRound() {
    restoreB();
    a.write("b", Channel.REQUEST, 1, 100);
    space.run(3 * SECOND);
    space.direction("a", "b").down = true;
    assertThat(reads(1, 2 * MINUTE)).isTrue();
  }

  @Test
  void anIslandThatReadsThemIsSentNoneTwice() {
    a.write("b", Channel.CONTROL, 1, 100);
    space.run(ROUND_MS);
    a.write("b", Channel.REQUEST, 1, 100);
    space.run(2 * MINUTE);
    assertThat(b.read("a", Channel.REQUEST)).isEqualTo(1);
    assertThat(space.direction("a", "b").packets).isEqualTo(2);
  }

  private void restoreB() {
    b.restore(7);
    b.transport().restored();
  }

  private boolean reads(int messages, long withinMs) {
    return space.runUntil(() -> b.read("a", Channel.REQUEST) == messages, withinMs);
  }

  private void theDirectLinkStaysInUse(int read) {
    for (int more = 1; more <= 12; more++) {
      space.run(10 * SECOND);
      a.write("b", Channel.REQUEST, 1, 100);
      assertThat(reads(read + more, 2 * DIRECT_MS)).isTrue();
    }
  }

  @Test
  void aRequestIsReadAtOnceThoughAnEarlierMessageIsOlderThanItsReader() {
    var hours = new Space.Hours(Space.MINUTE, Space.DAY, 0);
    Space far =
        new Space(1, 1)
            .islands("a", "b")
            .link("a", "b", hours, 64_000, Space.MINUTE, Noise.NONE)
            .publish();
    Island older = new Island(far, "a", 1, Space.START);
    older.transport().send("b", Channel.CONTROL, Island.message(Channel.CONTROL, 0, 20));
    far.run(20 * Space.SECOND);
    Island younger = new Island(far, "b", 1, far.clock.now());
    far.run(20 * Space.SECOND);
    older.write("b", Channel.REQUEST, 1, 20);

    far.run(90 * Space.SECOND);
    assertThat(younger.read("a", Channel.REQUEST)).isOne();
    assertThat(younger.read("a", Channel.CONTROL)).isZero();
    far.run(2 * Space.MINUTE);
    assertThat(younger.read("a", Channel.CONTROL)).isOne();
  }
}
