package interisland.dtn.stream;

import static interisland.dtn.stream.Space.HOUR;
import static interisland.dtn.stream.Space.Hours.ALWAYS;
import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dtn.stream.Transport.Channel;
import interisland.node.config.Scenario.Noise;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A long hop that has lost nothing so far. Every datagram counts, spare repair too. */
class CleanHopTest {
  private final Space space = new Space(1, 1).islands("a", "b");
  private final Space.Direction there = space.direction("a", "b");
  private final Space.Direction back = space.direction("b", "a");
  private Island a;
  private Island b;
  private long lightMs;
  private long bitsPerSecond = 2_000_000;

  @Test
  void aRequestAndItsReplyTakeFewDatagrams() {
    takeFewerDatagramsThan(40, 5, 4);
  }

  @Test
  void soTheyDoOnAVeryLongHop() {
    takeFewerDatagramsThan(100, 240, 120);
  }

  @ParameterizedTest
  @CsvSource({"5, 12", "1320, 24"})
  void soDoesARequestThatOvertakesABacklog(long lightS, int limit) {
    open(lightS, 0);
    a.write("b", Channel.DELTA, 10, 100_000);
    space.run(2 * SECOND);
    space.recording = true;

    a.write("b", Channel.REQUEST, 1, 600);
    assertThat(space.runUntil(() -> b.read("a", Channel.REQUEST) == 1, lightMs + SECOND)).isTrue();
    space.run(2 * lightMs);

    // Nothing else is of its size.
    assertThat(
            space.recorded.stream().filter(each -> each.length > 600 && each.length < 800).count())
        .isBetween(1L, (long) limit);
  }

  private void takeFewerDatagramsThan(int limit, long lightS, int heartbeats) {
    open(lightS, heartbeats);
    space.recording = true;

    requestArrivesWithin(SECOND);
    b.write("a", Channel.REPLY, 1, 150);
    space.run(HOUR);

    assertThat(a.read("b", Channel.REPLY)).isOne();
    assertThat(space.recorded.size()).isLessThan(limit);
  }

  @Test
  void aHeartbeatAMinuteTakesUnderFiveMegabytesADay() {
    open(5, 4);
    long before = there.bytes + there.spareBytes + back.bytes + back.spareBytes;
    beat(60);
    long after = there.bytes + there.spareBytes + back.bytes + back.spareBytes;
    assertThat(24 * (after - before)).isLessThan(5_000_000);
  }

  @ParameterizedTest
  @CsvSource({
    "5, 4, 3, 1",
    "5, 4, 3, 3",
    "240, 120, 3, 1",
    "240, 120, 120, 1",
    "240, 120, 120, 3",
    "240, 120, 120, 8"
  })
  void itsFirstCutCostsNoRoundTrip(long lightS, int heartbeats, long cutS, int requests) {
    open(lightS, heartbeats);
    there.down = true;
    for (int i = 0; i < requests; i++) {
      a.write("b", Channel.REQUEST, 1, 60);
      space.run(cutS * SECOND / requests);
    }
    there.down = false;
    long within = lightMs + cutS * SECOND + 2 * SECOND;
    assertThat(space.runUntil(() -> b.read("a", Channel.REQUEST) == requests, within)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "5, 4, REQUEST, 300",
    "5, 4, REPLY, 300",
    "5, 4, REQUEST, 600",
    "5, 4, DELTA, 300",
    "240, 120, REQUEST, 300",
    "240, 120, DELTA, 300",
    "1320, 600, REPLY, 600"
  })
  void itsFirstFadeCostsNoRoundTrip(long lightS, int heartbeats, Channel channel, long fadeMs) {
    open(lightS, heartbeats);
    int read = b.read("a", channel);
    space.fade(there, fadeMs);
    a.write("b", channel, 1, 60);
    assertThat(space.runUntil(() -> b.read("a", channel) > read, lightMs + 2 * SECOND)).isTrue();
    assertThat(there.faded).isPositive();
  }

  @Test
  void itsFirstLossCostsNoRoundTripAndThenARequestOutlivesAFade() {
    open(240, 120);
    lose(there, 1);
    requestArrivesWithin(2 * SECOND);
    beat(20);

    space.fade(there, 600);
    requestArrivesWithin(2 * SECOND);
    assertThat(there.faded).isPositive();
  }

  @Test
  void aLossOnAThinHopCostsNoRoundTrip() {
    bitsPerSecond = 9600;
    open(5, 4);
    for (int i = 0; i < 5; i++) {
      lose(there, i == 4 ? 1 : 0);
      requestArrivesWithin(2 * SECOND);
      space.run(MINUTE);
    }
  }

  @Test
  void aRequestOutlivesAFadeSoonAfterTheHopHasOpened() {
    open(240, 20);
    space.fade(there, 600);
    requestArrivesWithin(2 * SECOND);
    assertThat(there.faded).isPositive();
  }

  @Test
  void aLostReportMakesNothingGoTwice() {
    open(1320, 600);
    long before = there.packets;
    lose(back, 2);
    requestArrivesWithin(SECOND);
    space.run(2 * HOUR);
    assertThat(there.packets).isEqualTo(before + 1);
  }

  private void open(long lightS, int heartbeats) {
    lightMs = lightS * SECOND;
    space.link("a", "b", ALWAYS, bitsPerSecond, lightMs, Noise.NONE).publish();
    a = new Island(space, "a");
    b = new Island(space, "b");
    beat(heartbeats);
  }

  private void beat(int minutes) {
    for (int minute = 0; minute < minutes; minute++) {
      a.write("b", Channel.DELTA, 1, 100);
      space.run(MINUTE);
    }
    space.run(4 * lightMs);
  }

  private static void lose(Space.Direction direction, int datagrams) {
    int[] left = {datagrams};
    direction.drop = () -> left[0]-- > 0;
  }

  private void requestArrivesWithin(long beyondLightMs) {
    int read = b.read("a", Channel.REQUEST);
    a.write("b", Channel.REQUEST, 1, 60);
    assertThat(space.runUntil(() -> b.read("a", Channel.REQUEST) > read, lightMs + beyondLightMs))
        .isTrue();
  }
}
