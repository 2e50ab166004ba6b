package interisland.dtn.stream;

import static interisland.dtn.stream.Space.HOUR;
import static interisland.dtn.stream.Space.Hours.ALWAYS;
import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.dtn.bundle.Bundle;
import interisland.dtn.stream.Transport.Channel;
import interisland.node.config.Scenario.Modem;
import interisland.node.config.Scenario.Noise;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Open bugs on links. Each test asserts what is right. */
class KnownBugsTest {
  private static final long LIGHT_MS = 20 * SECOND;
  private static final long RATE = 2_000_000;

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
  @KnownBug("site-acknowledges-twice")
  void aSiteOfALargeFleetSendsItsAcknowledgementOnce() {
    assertThat(repeatsOfASite(10)).isZero();
    assertThat(repeatsOfASite(70)).as("site-acknowledges-twice").isZero();
  }

  /** Headquarters sends one message on a clean link. Its other sites need only be in the plan. */
  private static long repeatsOfASite(int sites) {
    Space space = new Space(1, 1).islands("hq");
    for (int i = 0; i < sites; i++) {
      space.islands("s" + i).link("hq", "s" + i, ALWAYS, RATE, 350, Noise.NONE);
    }
    Island hq = new Island(space.publish(), "hq");
    Island site = new Island(space, "s0");
    space.run(10 * SECOND);
    space.recording = true;
    hq.write("s0", Channel.DELTA, 1, 200);
    space.run(MINUTE);
    assertThat(site.read("hq", Channel.DELTA)).isOne();
    List<ByteBuffer> sent =
        space.recorded.stream()
            .filter(each -> Bundle.decode(each).source().node() == 2)
            .map(ByteBuffer::wrap)
            .toList();
    return sent.size() - sent.stream().distinct().count();
  }

  @Test
  void aRestoredIslandReadsNoReplay() {
    assertThat(replaysReadAfterARestore()).isZero();
  }

  /** The backup is from before the first message. */
  private static int replaysReadAfterARestore() {
    Space space = new Space(1, 1).islands("a", "b");
    space.link("a", "b", ALWAYS, RATE, SECOND, Noise.NONE).publish();
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    space.recording = true;
    a.write("b", Channel.REQUEST, 1, 60);
    space.run(MINUTE);
    space.recording = false;
    assertThat(b.read("a", Channel.REQUEST)).isOne();
    a.destroy();
    b.destroy();

    Island restored = new Island(space, "b", 1, 2);
    restored.transport().restored();
    space.run(MINUTE);
    space.recorded.forEach(datagram -> space.deliver("b", datagram));
    space.run(MINUTE);
    return restored.read("a", Channel.REQUEST);
  }

  @Test
  void aBacklogOfRepliesLeavesAThinWayForAWideOne() {
    Space space = thinAndWide();
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");

    a.write("b", Channel.REPLY, 20, 100_000);
    space.run(2 * MINUTE);

    assertThat(b.read("a", Channel.REPLY)).isEqualTo(20);
  }

  @Test
  @KnownBug("one-way-link-keeps-its-size")
  void largePacketsCrossAOneWayLinkThatDropsThem() {
    Space space = new Space(1, 1).islands("a", "b").relays("back");
    space.oneWay("a", "b", ALWAYS, RATE, 300, Noise.NONE.through(new Modem(RATE, 1280)));
    space.oneWay("b", "back", ALWAYS, RATE, 300, Noise.NONE);
    space.oneWay("back", "a", ALWAYS, RATE, 300, Noise.NONE).publish();
    var _ = new Orbiter(space, "back");
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");

    a.write("b", Channel.DELTA, 1, 100);
    a.write("b", Channel.DELTA, 1, 5000);
    space.run(HOUR);

    assertThat(b.read("a", Channel.DELTA)).isPositive();
    assertThat(b.read("a", Channel.DELTA)).as("one-way-link-keeps-its-size").isEqualTo(2);
  }

  @Test
  @KnownBug("shared-messages-on-a-thin-link")
  void aBacklogOfSharedMessagesLeavesAThinWayForAWideOne() {
    Space space = thinAndWide();
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    var _ = new Island(space, "c");

    IntStream.range(0, 20).forEach(number -> a.writeAlike(List.of("b", "c"), number, 100_000));
    space.run(2 * MINUTE);

    assertThat(b.read("a", Channel.DELTA)).as("shared-messages-on-a-thin-link").isEqualTo(20);
  }

  /** The islands b and c are behind two relays, of which the thin one is 50 ms nearer. */
  private static Space thinAndWide() {
    Space space = new Space(1, 1).islands("a", "b", "c").relays("thin", "wide");
    space.link("a", "thin", ALWAYS, 8000, 1500, Noise.NONE);
    space.link("a", "wide", ALWAYS, RATE, 1550, Noise.NONE);
    for (String island : List.of("b", "c")) {
      space.link("thin", island, ALWAYS, RATE, 10, Noise.NONE);
      space.link("wide", island, ALWAYS, RATE, 10, Noise.NONE);
    }
    space.publish();
    var _ = new Orbiter(space, "thin");
    var _ = new Orbiter(space, "wide");
    return space;
  }
}
