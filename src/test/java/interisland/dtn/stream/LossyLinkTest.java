package interisland.dtn.stream;

import static interisland.dtn.stream.Conjunction.loss;
import static interisland.dtn.stream.Space.HOUR;
import static interisland.dtn.stream.Space.Hours.ALWAYS;
import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Alarms;
import interisland.dtn.stream.Transport.Channel;
import interisland.node.config.Scenario.Noise;
import org.junit.jupiter.api.Test;

/** The alarm for a link that answers, but carries far less than the plan says. */
class LossyLinkTest {
  private final Space space = new Space(1, 1).islands("a", "b");

  @Test
  void aLinkThatCarriesFarLessThanPlannedRaisesAnAlarmUntilItIsMended() {
    space.link("a", "b", ALWAYS, 2_000_000, 100, Noise.NONE).publish();
    Space.Direction thin = space.direction("a", "b");
    Space real = new Space(1, 1).link("a", "b", ALWAYS, 128_000, 100, Noise.NONE);
    var planned = thin.contacts.set(0, real.direction("a", "b").contacts.getFirst());
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    a.write("b", Channel.DELTA, 200, 20_000);
    space.run(MINUTE);
    assertThat(a.alarms.active()).extracting(Alarms.Alarm::kind).contains("link-lossy");

    thin.contacts.set(0, planned);
    thin.model = null;
    assertThat(space.runUntil(() -> b.read("a", Channel.DELTA) == 200, HOUR)).isTrue();
    space.run(MINUTE);
    assertThat(a.alarms.active()).isEmpty();
  }

  @Test
  void ordinaryLossAndAShortCutRaiseNone() {
    space.link("a", "b", ALWAYS, 2_000_000, 100, loss(0.1, 50)).publish();
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    a.write("b", Channel.DELTA, 400, 20_000);
    for (int second = 0; second < 90; second++) {
      space.direction("a", "b").down = second == 5 || second == 6;
      space.run(SECOND);
      assertThat(a.alarms.active()).isEmpty();
    }
    assertThat(b.read("a", Channel.DELTA)).isEqualTo(400);
  }
}
