package interisland.dtn.stream;

import static interisland.dtn.stream.Space.Hours.ALWAYS;
import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dtn.stream.Transport.Channel;
import interisland.node.config.Scenario.Noise;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lone messages on a hop so short that repair can wait to be needed. */
class QuietHopTest {
  private final Space space =
      new Space(1, 1).islands("a", "b").link("a", "b", ALWAYS, 2_000_000, 10, Noise.NONE).publish();
  private final Island a = new Island(space, "a");
  private final Island b = new Island(space, "b");
  private final AtomicInteger there = new AtomicInteger();
  private final AtomicInteger back = new AtomicInteger();

  private void loseFirst(int onTheWayThere, int onTheWayBack) {
    space.direction("a", "b").drop = () -> there.incrementAndGet() <= onTheWayThere;
    space.direction("b", "a").drop = () -> back.incrementAndGet() <= onTheWayBack;
  }

  @Test
  void aMessageAndItsAckGoOnceAndHaveOneReportEach() {
    loseFirst(0, 0);
    for (int minute = 0; minute < 20; minute++) {
      a.write("b", Channel.DELTA, 1, 150);
      space.run(MINUTE);
    }
    assertThat(b.read("a", Channel.DELTA)).isEqualTo(20);
    assertThat(there).hasValue(20 * 2);
    assertThat(back).hasValue(20 * 2);
  }

  @Test
  void aMessageAfterALullIsNotKeptWaitingForOthers() {
    space.run(MINUTE);
    space.recording = true;
    a.write("b", Channel.REPLY, 1, 150);
    assertThat(space.runUntil(() -> !space.recorded.isEmpty(), SECOND)).isTrue();
    long sentAt = space.clock.now();
    assertThat(space.runUntil(() -> b.read("a", Channel.REPLY) == 1, SECOND)).isTrue();
    assertThat(space.clock.now() - sentAt).isLessThan(20); // 13 are the light time and the commit
  }

  @Test
  void aLostReportIsAskedForAndNothingIsSentAgain() {
    loseFirst(0, 2);
    a.write("b", Channel.DELTA, 1, 150);
    space.run(MINUTE);
    assertThat(space.direction("a", "b").packets).isOne();
  }

  @Test
  void aReportThatIsLostSecondsBeforeTheContactEndsIsStillAskedFor() {
    Space passes = new Space(1, 1).islands("a", "b");
    Space.Hours hours = new Space.Hours(0, 20 * MINUTE, 60 * MINUTE);
    passes.link("a", "b", hours, 500_000, 20, Noise.NONE).publish();
    Island sender = new Island(passes, "a");
    var _ = new Island(passes, "b");
    passes.direction("b", "a").drop = () -> back.incrementAndGet() == 1;
    passes.run(20 * MINUTE - 4 * SECOND);
    sender.write("b", Channel.DELTA, 1, 150);
    passes.run(60 * MINUTE);
    assertThat(passes.direction("a", "b").packets).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void aLoneLossAmongSeveralIsRepairedByTheFirstLateSpare(int lost) {
    long firstLateSpare = 10 + 3; // after the first spare, and the report on an acknowledgement
    space.direction("a", "b").drop =
        () -> there.incrementAndGet() == lost || there.get() > firstLateSpare;
    a.write("b", Channel.DELTA, 1, Island.filling(10));
    assertThat(space.runUntil(() -> b.read("a", Channel.DELTA) == 1, 2 * SECOND)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 600, 1200})
  void aRequestOutlivesAFadeWithoutBeingSentAgain(int fadeMs) {
    space.fade(space.direction("a", "b"), fadeMs);
    a.write("b", Channel.REQUEST, 1, 60);
    assertThat(space.runUntil(() -> b.read("a", Channel.REQUEST) == 1, 2 * SECOND)).isTrue();
    assertThat(space.direction("a", "b").packets).isOne();
    assertThat(space.direction("a", "b").faded).isPositive();
  }
}
