package interisland.dtn.stream;

import static interisland.dtn.stream.Space.DAY;
import static interisland.dtn.stream.Space.HOUR;
import static interisland.dtn.stream.Space.Hours.ALWAYS;
import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dtn.stream.Transport.Channel;
import interisland.federation.Party;
import interisland.node.config.Scenario.Noise;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Links that fail though both of their ends are alive, and the plan does not show it. */
class FailedLinkTest {
  private static final long RATE = 2_000_000;
  private static final int PIECES = 400;

  /** It leaves room for the message's check. */
  private static final int SIZE = PIECES * StreamState.PIECE_BYTES - 16;

  /** The islands a and b, and relays r0, r1 and so on between them, each a little further. */
  private static final class Ladder {
    final Space space;
    final Island a;
    final Island b;
    final List<Orbiter> relays = new ArrayList<>();

    Ladder(int count, double speed, long lightMs, Space.Hours passes) {
      space = new Space(1, speed).islands("a", "b");
      for (int i = 0; i < count; i++) {
        space.relays("r" + i).link("a", "r" + i, ALWAYS, RATE, lightMs + i * SECOND, Noise.NONE);
        space.link("r" + i, "b", passes, RATE, 10 + i * 10L, Noise.NONE);
      }
      space.publish();
      a = new Island(space, "a");
      b = new Island(space, "b");
      for (int i = 0; i < count; i++) {
        relays.add(new Orbiter(space, "r" + i));
      }
    }

    void sendArrives(int size, long within) {
      int before = b.read("a", Channel.DELTA);
      a.write("b", Channel.DELTA, 1, size);
      assertThat(space.runUntil(() -> b.read("a", Channel.DELTA) > before, within)).isTrue();
    }

    long packetsTo(String relay) {
      return space.direction("a", relay).packets;
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 5})
  void messagesFindTheOneRelayThatStillReachesTheIsland(int count) {
    Ladder ladder = new Ladder(count, 1, 10, ALWAYS);
    for (int i = 0; i < count - 1; i++) {
      ladder.space.setDown("r" + i, "b", true);
    }
    ladder.sendArrives(10_000, 20 * SECOND * count);
    ladder.space.run(5 * MINUTE);
    assertThat(ladder.a.status().destinations().getFirst().unacknowledgedPieces()).isZero();
    ladder.sendArrives(10_000, count * SECOND);
  }

  @Test
  void theyDoSoAcrossLongHopsAndRarePasses() {
    Ladder ladder = new Ladder(3, 100, 20 * MINUTE, new Space.Hours(0, HOUR, 8 * HOUR));
    ladder.space.setDown("r0", "b", true);
    ladder.space.setDown("r1", "b", true);
    ladder.sendArrives(10_000, 3 * DAY);
  }

  @Test
  void theSourceSendsNothingAgainWhileItsMessageTakesTheDetour() {
    Ladder ladder = new Ladder(2, 1, 10 * MINUTE, ALWAYS);
    ladder.space.setDown("r0", "b", true);
    ladder.sendArrives(SIZE, HOUR);
    ladder.space.run(2 * HOUR);
    assertThat(ladder.a.status().destinations().getFirst().unacknowledgedPieces()).isZero();
    assertThat(ladder.packetsTo("r0")).isEqualTo(PIECES);
    assertThat(ladder.packetsTo("r1")).isEqualTo(PIECES);
  }

  @Test
  void aShortOutageIsWaitedOutWhereTheDetourIsLong() {
    Ladder ladder = new Ladder(2, 1, 10 * MINUTE, ALWAYS);
    ladder.space.setDown("r0", "b", true);
    ladder
        .space
        .scheduler
        .newHost()
        .schedule(15 * MINUTE, () -> ladder.space.setDown("r0", "b", false));
    ladder.sendArrives(SIZE, 16 * MINUTE);
    assertThat(ladder.packetsTo("r1")).isZero();
  }

  @Test
  void messagesReturnToTheLinkThoughItsRelayHasForgottenTheOutage() {
    Ladder ladder = new Ladder(2, 10, SECOND, ALWAYS);
    ladder.space.setDown("r0", "b", true);
    ladder.sendArrives(100, 2 * MINUTE);
    ladder.space.run(6 * HOUR);
    ladder.relays.getFirst().restart(false);
    ladder.space.setDown("r0", "b", false);
    ladder.space.run(11 * MINUTE);
    long before = ladder.packetsTo("r0");
    ladder.sendArrives(SIZE, MINUTE);
    assertThat(ladder.packetsTo("r0") - before).isEqualTo(PIECES);
  }

  @Test
  void messagesForADeadIslandTryEachRelayOnceAndRest() {
    Ladder ladder = new Ladder(3, 1, 10, ALWAYS);
    ladder.b.destroy();
    ladder.a.write("b", Channel.DELTA, 1, SIZE);
    ladder.space.run(HOUR);
    // The source sends all again once, and then a fragment at a time.
    assertThat(ladder.packetsTo("r0") + ladder.packetsTo("r1") + ladder.packetsTo("r2"))
        .isBetween(3L * PIECES, 4L * PIECES + 50);
    assertThat(ladder.relays).allMatch(relay -> relay.alarms.active().isEmpty());
  }

  @Test
  void aFailedLinkOnTheWayIsPassedThoughAllWaysLeadThroughItsFarEnd() {
    Space space = new Space(1, 1).islands("a", "b").relays("r", "s", "t");
    Map<String, Integer> delays =
        new TreeMap<>(Map.of("ar", 10, "rt", 10, "as", 99, "st", 99, "tb", 10));
    delays.forEach(
        (ends, delay) ->
            space.link(ends.substring(0, 1), ends.substring(1), ALWAYS, RATE, delay, Noise.NONE));
    Island a = new Island(space.publish(), "a");
    Island b = new Island(space, "b");
    List.of("r", "s", "t").forEach(name -> new Orbiter(space, name));
    space.setDown("r", "t", true);
    a.write("b", Channel.DELTA, 1, 10_000);
    assertThat(space.runUntil(() -> b.read("a", Channel.DELTA) == 1, 20 * SECOND)).isTrue();
  }

  @Test
  void aFailedHopThroughAnAgentIsPassedToo() {
    Space space = new Space(1, 1).islands("a", "b").relays("r").party("ion", Party.Kind.AGENT);
    space
        .link("a", "ion", ALWAYS, RATE, 10, Noise.NONE)
        .link("ion", "b", ALWAYS, RATE, 10, Noise.NONE);
    space.link("a", "r", ALWAYS, RATE, 99, Noise.NONE).link("r", "b", ALWAYS, RATE, 99, Noise.NONE);
    Island a = new Island(space.publish(), "a");
    Island b = new Island(space, "b");
    var _ = new Orbiter(space, "r");
    space.setDown("ion", "b", true);
    a.write("b", Channel.DELTA, 1, 10_000);
    assertThat(space.runUntil(() -> b.read("a", Channel.DELTA) == 1, 20 * SECOND)).isTrue();
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 12));
  }

  /**
   * One way through a few of the relays works. Each other link is dead, one way or both, or not.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void messagesAndAcksFindAnyWayThatWorks(long seed) {
    Space space = new Space(seed, 100).islands("a", "b").relays("p", "q", "r", "s", "t", "u");
    SplittableRandom random = space.random.split();
    String working = "a" + "pqr".substring(random.nextInt(3)) + "b";
    String all = "abpqrstu";
    for (int i = 0; i < all.length(); i++) {
      for (int j = i + 1; j < all.length(); j++) {
        String one = all.substring(i, i + 1);
        String other = all.substring(j, j + 1);
        boolean works = working.contains(one + other) || working.contains(other + one);
        if (works || random.nextBoolean()) {
          long start = random.nextLong(HOUR);
          var passes = new Space.Hours(start, start + 20 * MINUTE, HOUR);
          long delay = random.nextBoolean() ? 10 : random.nextLong(5 * MINUTE);
          Noise noise = new Noise(random.nextDouble(0.05), 1, 0, 0);
          space.link(one, other, random.nextBoolean() ? ALWAYS : passes, RATE, delay, noise);
          space.direction(one, other).down = !works && random.nextBoolean();
          space.direction(other, one).down = !works && random.nextBoolean();
        }
      }
    }
    Island a = new Island(space.publish(), "a");
    Island b = new Island(space, "b");
    "pqrstu".chars().forEach(name -> new Orbiter(space, Character.toString(name)));
    a.write("b", Channel.DELTA, 3, 5000);
    space.run(2 * HOUR);
    for (int hour = 0; hour < 48 && !isAcknowledged(a); hour++) {
      space.run(HOUR);
    }
    assertThat(b.read("a", Channel.DELTA)).isEqualTo(3);
    assertThat(isAcknowledged(a)).isTrue();
  }

  private static boolean isAcknowledged(Island source) {
    return source.hasWrittenAll()
        && source.status().destinations().getFirst().unacknowledgedPieces() == 0;
  }
}
