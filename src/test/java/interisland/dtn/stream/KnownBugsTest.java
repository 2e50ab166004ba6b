package interisland.dtn.stream;

import static interisland.dtn.stream.Space.HOUR;
import static interisland.dtn.stream.Space.Hours.ALWAYS;
import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.base.health.Alarms;
import interisland.dtn.stream.Transport.Channel;
import interisland.node.admin.LinkHealth;
import interisland.node.config.Scenario.Noise;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Open bugs on links. Each test asserts what is right. */
class KnownBugsTest {
  private static final long LIGHT_MS = 20 * SECOND;

  @Test
  @KnownBug("K97")
  void aShortBurstOfLossInsideADeepBacklogCostsNoRoundTrip() {
    assertThat(longestGap(0)).isLessThan(LIGHT_MS);
    assertThat(longestGap(3)).as("K97").isLessThan(LIGHT_MS);
  }

  /** The longest wait between two messages of a backlog, of which this many datagrams are lost. */
  private static long longestGap(int lost) {
    Space space = new Space(1, 1).islands("a", "b").relays("r");
    space.link("a", "r", ALWAYS, 8_000_000, 10, Noise.NONE);
    space.link("r", "b", ALWAYS, 32_000, LIGHT_MS, Noise.NONE).publish();
    var _ = new Orbiter(space, "r");
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    a.write("b", Channel.DELTA, 400, 5 * StreamState.PIECE_BYTES);
    space.run(2 * MINUTE);
    int[] left = {lost};
    space.direction("r", "b").drop = () -> left[0]-- > 0;

    long longest = 0;
    long end = space.elapsed() + 2 * MINUTE;
    while (space.elapsed() < end) {
      long began = space.elapsed();
      int read = b.read("a", Channel.DELTA);
      assertThat(space.runUntil(() -> b.read("a", Channel.DELTA) > read, HOUR)).isTrue();
      longest = Math.max(longest, space.elapsed() - began);
    }
    return longest;
  }

  @Test
  @KnownBug("K100")
  void aLinkThatCarriesFarLessThanPlannedSlowsItsSenderOrRaisesAnAlarm() {
    Space space = new Space(1, 1).islands("a", "b");
    space.link("a", "b", ALWAYS, 2_000_000, 100, Noise.NONE).publish();
    Space.Direction thin = space.direction("a", "b");
    Space real = new Space(1, 1).link("a", "b", ALWAYS, 128_000, 100, Noise.NONE);
    thin.contacts.set(0, real.direction("a", "b").contacts.getFirst());
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    a.write("b", Channel.DELTA, 200, 20_000);
    long carried = 128_000 / 8 * 60;
    space.run(MINUTE);
    assertThat(b.status().neighbours().getFirst().receivedBytes()).isGreaterThan(carried / 2);

    List<Alarms.Alarm> alarms = new ArrayList<>(a.alarms.active());
    alarms.addAll(b.alarms.active());
    alarms.addAll(
        LinkHealth.silent("a", a.status().neighbours(), space.routes.plan(), space.clock.now()));
    if (alarms.isEmpty()) {
      assertThat(thin.bytes + thin.spareBytes).as("K100").isLessThan(2 * carried);
    }
  }
}
