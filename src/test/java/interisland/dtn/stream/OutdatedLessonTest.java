package interisland.dtn.stream;

import static interisland.dtn.stream.Space.DAY;
import static interisland.dtn.stream.Space.HOUR;
import static interisland.dtn.stream.Space.Hours.ALWAYS;
import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dtn.link.NeighbourStatus;
import interisland.dtn.stream.Space.Hours;
import interisland.dtn.stream.Transport.Channel;
import interisland.node.config.Scenario.Modem;
import interisland.node.config.Scenario.Noise;
import interisland.node.config.Scenario.NoisyContact;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a sender has learnt about a link holds no traffic back once it has ceased to be true. */
class OutdatedLessonTest {
  private static final long RATE = 256_000;

  private final Space space = new Space(1, 1).islands("a", "b");
  private final Space.Direction there = space.direction("a", "b");
  private Island a;
  private Island b;

  @ParameterizedTest
  @ValueSource(longs = {40, 300})
  void shortContactsOutliveASlowSpell(long spellSeconds) {
    open(new Hours(0, 4 * SECOND, 6 * SECOND), RATE, 50, Noise.NONE);
    long[] freeAt = {0};
    there.drop = () -> freeAt[0] > space.elapsed() + 30 * SECOND;
    there.stallMs =
        bytes -> {
          freeAt[0] = Math.max(freeAt[0], space.elapsed()) + bytes * 8000L / 2400;
          return freeAt[0] - space.elapsed();
        };
    a.write("b", Channel.DELTA, 15, 20_000);
    space.run(spellSeconds * SECOND);
    there.drop = () -> false;
    there.stallMs = _ -> 0;

    arrives(15, spellSeconds * SECOND + MINUTE);
  }

  @ParameterizedTest
  @ValueSource(longs = {30 * SECOND, 22 * MINUTE})
  void aShortFadeLeavesALongHopAtItsRate(long lightMs) {
    long rate = 64_000;
    open(ALWAYS, rate, lightMs, Noise.NONE);
    long backlogMs = 5 * lightMs + 5 * MINUTE;
    int messages = (int) (rate / 8 * backlogMs / SECOND / 22_500);
    a.write("b", Channel.DELTA, messages, 20_000);
    space.run(10 * SECOND);
    there.drop = () -> space.random.nextDouble() < 0.8;
    space.run(30 * SECOND);
    there.drop = () -> false;

    for (long slow = 0; space.elapsed() < backlogMs; space.run(10 * SECOND)) {
      slow += hop().bitsPerSecond() < rate ? 10 : 0;
      assertThat(slow).as("seconds at a lower rate").isLessThan(60);
    }
    arrives(messages, 2 * lightMs + 2 * MINUTE);
  }

  @Test
  void stallsOfSmallChangesDoNotSlowTheNextBacklog() {
    open(ALWAYS, 2_000_000, 5 * SECOND, Noise.NONE);
    for (int change = 0; change < 6; change++) {
      int[] large = {0};
      there.stallMs = bytes -> (large[0] += bytes > 1300 ? 1 : 0) >= 6 ? 2 * SECOND : 0;
      a.write("b", Channel.DELTA, 1, 12_000);
      space.run(4 * SECOND);
    }
    there.stallMs = _ -> 0;
    space.run(20 * SECOND);
    a.write("b", Channel.DELTA, 50, 20_000);

    arrives(56, 12 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(longs = {5 * SECOND, 22 * MINUTE})
  void yesterdaysSlowLinkDoesNotSlowTodaysBacklog(long lightMs) {
    open(ALWAYS, 64_000, lightMs, Noise.NONE.through(new Modem(16_000, 1500)));
    int messages = (int) (40 + lightMs / 1500);
    a.write("b", Channel.DELTA, messages, 20_000);
    space.run(5 * lightMs + 3 * MINUTE);
    assertThat(hop().bitsPerSecond()).isLessThan(32_000);
    arrives(messages, 12 * HOUR);
    there.contacts.replaceAll(each -> new NoisyContact(each.contact(), Noise.NONE));
    there.model = null;
    space.run(8 * HOUR);
    a.write("b", Channel.DELTA, 20, 20_000);

    arrives(messages + 20, lightMs + 70 * SECOND);
  }

  @Test
  void aSilenceEndsWhenThePlanLeavesNoWayBack() {
    space.relays("r").oneWay("b", "r", ALWAYS, RATE, SECOND, Noise.NONE);
    space.oneWay("r", "a", ALWAYS, RATE, SECOND, Noise.NONE);
    open(ALWAYS, RATE, 300, Noise.NONE);
    var _ = new Orbiter(space, "r");
    space.direction("b", "a").down = true;
    a.write("b", Channel.DELTA, 1, 100);
    space.run(MINUTE);
    assertThat(hop().silent()).isTrue();
    space.contacts.removeIf(each -> each.from().equals("b") && each.to().equals("a"));
    space.publish();
    a.write("b", Channel.DELTA, 1, 100);

    arrives(2, 5 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(longs = {6 * SECOND, 22 * MINUTE})
  void whatTheEndOfAPassLosesTakesAnOpenRelay(long lightMs) {
    nearTheEndOfAPass(lightMs);
    space.setDown("a", "b", true);
    a.write("b", Channel.DELTA, 1, 100);

    arrives(1, 3 * lightMs + lightMs / 10 + MINUTE);
  }

  @ParameterizedTest
  @ValueSource(longs = {6 * SECOND, 22 * MINUTE})
  void whatTheEndOfAPassDeliversIsNotSentAgain(long lightMs) {
    nearTheEndOfAPass(lightMs);
    a.write("b", Channel.DELTA, 1, 20_000);
    space.run(4 * HOUR);

    assertThat(b.read("a", Channel.DELTA)).isOne();
    assertThat(space.direction("a", "r").packets).isZero();
  }

  @Test
  void aContactThatIsTooShortForAFullDatagramCarriesFragments() {
    open(new Hours(0, 4 * SECOND, 5 * SECOND), 2400, 50, Noise.NONE);
    a.write("b", Channel.DELTA, 1, 60);
    arrives(1, 10 * SECOND);
    a.write("b", Channel.DELTA, 1, 5000);
    arrives(2, 90 * SECOND);

    assertThat(there.refused).isZero();
  }

  private void nearTheEndOfAPass(long lightMs) {
    space.relays("r").link("a", "r", ALWAYS, RATE, lightMs, Noise.NONE);
    space.link("r", "b", ALWAYS, RATE, 5 * SECOND, Noise.NONE);
    open(new Hours(0, 20 * SECOND, DAY), RATE, lightMs, Noise.NONE);
    var _ = new Orbiter(space, "r");
    space.run(15 * SECOND);
  }

  private void open(Hours hours, long rate, long lightMs, Noise noise) {
    space.link("a", "b", hours, rate, lightMs, noise).publish();
    a = new Island(space, "a");
    b = new Island(space, "b");
  }

  private void arrives(int messages, long withinMs) {
    var _ = space.runUntil(() -> b.read("a", Channel.DELTA) == messages, withinMs);
    assertThat(b.read("a", Channel.DELTA)).isEqualTo(messages);
  }

  private NeighbourStatus hop() {
    return a.status().neighbours().getFirst();
  }
}
