package interisland.dtn.stream;

import static interisland.dtn.stream.Conjunction.loss;
import static interisland.dtn.stream.Space.HOUR;
import static interisland.dtn.stream.Space.Hours.ALWAYS;
import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.dtn.link.NeighbourStatus;
import interisland.dtn.link.custody.CustodyQueue;
import interisland.dtn.link.frame.Packet;
import interisland.dtn.stream.Transport.Channel;
import interisland.node.config.Scenario.Modem;
import interisland.node.config.Scenario.Noise;
import interisland.node.config.Scenario.NoisyContact;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Links that are not what the plan says. */
class RealLinkTest {
  private static final long PLANNED = 2_000_000;

  private final Space space = new Space(1, 1).islands("a", "b");
  private final Space.Direction there = space.direction("a", "b");
  private Island a;
  private Island b;

  @ParameterizedTest
  @CsvSource({
    "64000, 400, 0",
    "64000, 400, 0.05",
    "9600, 400, 0",
    "1000000, 10, 0",
    "256000, 5000, 0"
  })
  void aThinnerLinkIsFilledAndNotFlooded(long rate, long delayMs, double loss) {
    open(PLANNED, delayMs, loss(loss, 1).through(new Modem(rate, 1500)));
    int messages = (int) (rate / 8 * 600 / 20_000);
    assertThat(deliver(messages)).as("ten minutes of payload").isLessThan(14 * MINUTE);
    long untilItIsKnown = PLANNED / 8 * (4 * delayMs + SECOND) / SECOND;
    assertThat(there.bytes + there.spareBytes)
        .isLessThan(
            Math.min(
                messages * 25_000L + untilItIsKnown,
                messages * (rate == 9600 ? 32_000L : 30_000L)));
    assertThat(hop().bitsPerSecond()).isBetween(rate * 7 / 10, rate * 13 / 10);
  }

  @Test
  @KnownBug("thinnest-link-is-offered-too-much")
  void evenTheThinnestIsOfferedUnderOneAndAHalfTimesThePayload() {
    open(PLANNED, 400, loss(0, 1).through(new Modem(9600, 1500)));
    int messages = 30;
    assertThat(deliver(messages)).isLessThan(14 * MINUTE * messages / 36);
    assertThat(there.bytes + there.spareBytes)
        .as("thinnest-link-is-offered-too-much")
        .isLessThan(messages * 30_000L);
  }

  @ParameterizedTest
  @CsvSource({"0.05, 50", "0.1, 1", "0.3, 1", "0.3, 10", "0.5, 1"})
  void randomLossIsNotTakenForAFullLink(double loss, int burst) {
    open(PLANNED, 100, loss(loss, burst));
    double leastMs = 1000 * 20_000 * 1.11 * 8000 / PLANNED / (1 - loss);
    assertThat(deliver(1000) / leastMs).isLessThan(1.2);
  }

  /** The first reports, which show how much came, are back after one round trip. */
  @Test
  @KnownBug("long-hop-finds-its-rate-slowly")
  void aLongHopSettlesOnALowerRateWithinTwoRoundTrips() {
    long rate = 64_000;
    open(4 * rate, MINUTE, Noise.NONE.through(new Modem(rate, 1500)));
    a.write("b", Channel.DELTA, 1000, 20_000);
    space.run(4 * MINUTE);
    long soon = hop().bitsPerSecond();

    space.run(6 * MINUTE);
    assertThat(hop().bitsPerSecond()).isBetween(rate * 7 / 10, rate * 13 / 10);
    assertThat(soon).as("long-hop-finds-its-rate-slowly").isLessThan(rate * 13 / 10);
  }

  /** One round trip shows the loss, and the fragments then have to cross. */
  @Test
  @KnownBug("long-hop-finds-its-size-slowly")
  void aLongHopFindsASmallerSizeWithinTwoRoundTrips() {
    open(256_000, MINUTE, Noise.NONE.through(new Modem(256_000, 576)));
    long first = deliver(1);
    assertThat(deliver(1)).as("once the size is known").isLessThan(2 * MINUTE);
    assertThat(first).as("long-hop-finds-its-size-slowly").isLessThan(5 * MINUTE);
  }

  @Test
  void theRateRisesAgainWithTheLink() {
    open(PLANNED, 100, Noise.NONE.through(new Modem(128_000, 1500)));
    a.write("b", Channel.DELTA, 2000, 20_000);
    space.run(MINUTE);
    assertThat(hop().bitsPerSecond()).isLessThan(160_000);
    mend();
    assertThat(space.runUntil(() -> space.elapsed() > 150 * SECOND, HOUR)).isTrue();
    assertThat(hop().bitsPerSecond()).isEqualTo(PLANNED);
  }

  @ParameterizedTest
  @CsvSource({"1420, 300, 30", "1280, 300, 30", "576, 300, 60", "296, 300, 90", "1420, 60000, 900"})
  void largePacketsCrossAPathThatDropsThem(int mtu, long delayMs, long seconds) {
    open(256_000, delayMs, Noise.NONE.through(new Modem(256_000, mtu)));
    assertThat(deliver(1)).isLessThan(seconds * SECOND);
    assertThat(deliver(50)).as("once the size is known").isLessThan(delayMs + MINUTE);
    assertThat(hop().datagramBytes()).isBetween(mtu / 2, mtu - 28);
  }

  /** A full modem drops a fragment of nearly every bundle, so hardly a packet is reported. */
  @ParameterizedTest
  @ValueSource(doubles = {0, 0.1})
  void aThinnerLinkIsFoundThoughBundlesCrossItInThirds(double loss) {
    open(32_000, 140, loss(loss, 1).through(new Modem(18_000, 600)));
    double leastMs = 40 * 20_000 * 1.25 * 8000 / 18_000 / Math.pow(1 - loss, 3);
    assertThat(deliver(40) / leastMs).isLessThan(2);
  }

  @Test
  void aThinLinkWithGapsKeepsTheRateThatItHasFound() {
    var hours = new Space.Hours(0, 164 * SECOND, 337 * SECOND);
    space
        .link("a", "b", hours, 8300, 53 * SECOND, loss(0.2, 4).through(new Modem(3000, 738)))
        .publish();
    a = new Island(space, "a");
    b = new Island(space, "b");
    a.write("b", Channel.DELTA, 1000, 20_000);
    space.run(2 * HOUR);
    int before = b.read("a", Channel.DELTA);
    space.run(8 * HOUR);
    double most = 8 * 3600.0 * 164 / 337 * 3000 / 8 / 20_000;
    assertThat((b.read("a", Channel.DELTA) - before) / most).isGreaterThan(0.22);
  }

  @Test
  void aMiddlingPacketCrossesThoughTheHalvesOfLargeOnesPassAllTheTime() {
    open(256_000, 300, Noise.NONE.through(new Modem(256_000, 790)));
    var _ = deliver(1);
    a.write("b", Channel.REPLY, 1, 670);
    a.write("b", Channel.DELTA, 500, 20_000);
    assertThat(space.runUntil(() -> b.read("a", Channel.REPLY) == 1, MINUTE)).isTrue();
  }

  @Test
  void aCapAdmitsEveryFragmentThoughEachGoesToTwoAddresses() {
    open(256_000, 300, Noise.NONE.through(new Modem(256_000, 1420)));
    space.contacts.replaceAll(contact -> contact.capped(140_000));
    space.publish().run(SECOND);
    there.paidFor = 2;
    a.write("b", Channel.DELTA, 1, 2000);

    assertThat(space.runUntil(() -> b.read("a", Channel.DELTA) == 1, 2 * MINUTE)).isTrue();
  }

  @Test
  void onlyHurriedNoticesUseTheShareThatACapKeepsForMisses() {
    open(256_000, 300, Noise.NONE);
    space.contacts.replaceAll(contact -> contact.capped(40_000));
    space.publish().run(SECOND);
    a.write("b", Channel.DELTA, 1, 100_000);
    space.run(MINUTE);
    List<Packet> read = new ArrayList<>();
    b.transport().notices().listen(read::add);
    var lane = new CustodyQueue(Packet.NOTICE_PRIORITY, "b", "a");
    a.transport().notices().send(lane, Packet.notice(1, 2, new byte[] {1}));
    a.transport().notices().hurry("b");
    a.transport().notices().send(lane, Packet.notice(1, 2, new byte[] {2}));
    space.run(MINUTE);

    assertThat(read).map(Packet::sealed).containsExactly(new byte[] {1});
  }

  @Test
  void alarmsThatACapMayCauseNameIt() {
    open(256_000, 300, Noise.NONE);
    space.contacts.replaceAll(contact -> contact.capped(40_000));
    space.publish().run(SECOND);
    a.write("b", Channel.DELTA, 1, 100_000);
    space.run(HOUR);

    assertThat(b.alarms.active())
        .isNotEmpty()
        .allMatch(alarm -> alarm.cause().contains("max_bytes_per_day"));
    assertThat(a.alarms.active())
        .isNotEmpty()
        .allMatch(alarm -> alarm.cause().contains("max_bytes_per_day"));
  }

  @Test
  void datagramsAreWholeAgainOnceThePathTakesThem() {
    open(PLANNED, 100, Noise.NONE.through(new Modem(PLANNED, 576)));
    var _ = deliver(10);
    mend();
    var _ = deliver(100);
    assertThat(hop().datagramBytes()).isEqualTo(1472);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 40, 130, 900})
  void changesFlowWithinAMinuteOfACutOfAThinLink(int cutSeconds) {
    open(2400, 400, Noise.NONE);
    space.setDown("a", "b", true);
    a.write("b", Channel.DELTA, 1, 300);
    space.run(cutSeconds * SECOND);
    space.setDown("a", "b", false);
    assertThat(space.runUntil(() -> b.read("a", Channel.DELTA) == 1, MINUTE)).isTrue();
  }

  @Test
  @KnownBug("short-contacts-hide-a-lower-rate")
  void aLowerRateIsFoundThoughEachContactIsHardlyLongerThanARoundTrip() {
    long everyMs = 3 * MINUTE;
    Noise thin = Noise.NONE.through(new Modem(15_000, 1500));
    space.link("a", "b", new Space.Hours(0, MINUTE, everyMs), 41_000, 20 * SECOND, thin).publish();
    a = new Island(space, "a");
    b = new Island(space, "b");
    for (int contact = 0; contact < 100; contact++) {
      a.write("b", Channel.DELTA, 40, 400);
      a.write("b", Channel.REQUEST, 25, 60);
      space.run(everyMs);
    }
    assertThat(hop().bitsPerSecond()).as("short-contacts-hide-a-lower-rate").isLessThan(20_000);
  }

  @Test
  @KnownBug("loss-passes-for-a-small-path")
  void aLossyLinkSeldomGoesBelowTheSizeOfItsPath() {
    open(21_900, 420, loss(0.3, 5).through(new Modem(12_200, 721)));
    a.write("b", Channel.DELTA, 500, 20_000);
    int tooSmall = 0;
    for (int minute = 0; minute < 120; minute++) {
      space.run(MINUTE);
      tooSmall += hop().datagramBytes() < 548 ? 1 : 0;
    }
    assertThat(tooSmall).as("loss-passes-for-a-small-path").isLessThan(12);
  }

  private void open(long rate, long delayMs, Noise noise) {
    space.link("a", "b", ALWAYS, rate, delayMs, noise).publish();
    a = new Island(space, "a");
    b = new Island(space, "b");
  }

  private void mend() {
    there.contacts.replaceAll(each -> new NoisyContact(each.contact(), Noise.NONE));
    there.model = null;
  }

  /** Returns how long so many more messages of 20 kB take. */
  private long deliver(int messages) {
    long began = space.elapsed();
    long all = b.read("a", Channel.DELTA) + (long) messages;
    a.write("b", Channel.DELTA, messages, 20_000);
    assertThat(space.runUntil(() -> b.read("a", Channel.DELTA) == all, HOUR)).isTrue();
    return space.elapsed() - began;
  }

  private NeighbourStatus hop() {
    return a.status().neighbours().getFirst();
  }
}
