package interisland.dtn.stream;

import static interisland.dtn.stream.Space.Hours.ALWAYS;
import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dtn.link.wire.ConvergenceLayer.Carrier;
import interisland.dtn.link.wire.Overhead;
import interisland.dtn.stream.Transport.Channel;
import interisland.node.config.Scenario.Noise;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A hop whose bundles go by a connection, in each state that one can be in. */
class ConnectionTest {
  private final Space space =
      new Space(1, 1).islands("a", "b").link("a", "b", ALWAYS, 2_000_000, 300, Noise.NONE);
  private final Island a = new Island(space.publish(), "a");
  private final Island b = new Island(space, "b");
  private final Space.Direction out = space.direction("a", "b");

  @BeforeEach
  void beginABacklog() {
    out.carrier = Carrier.CONNECTED;
    space.direction("b", "a").carrier = Carrier.CONNECTED;
    space.recording = true;
    a.write("b", Channel.DELTA, 20, 100_000);
    space.run(2 * SECOND);
  }

  @Test
  void itCrossesInFewBundlesOfTheSizeThatThePeerTakes() {
    arrives(8 * SECOND);
    assertThat(space.recorded.size()).isLessThan(100);
    assertThat(out.largest).isBetween(38_000L, (long) Space.LARGEST_BUNDLE);
    assertThat(out.bytes + out.spareBytes).isLessThan(2_130_000);
  }

  @Test
  void whatABrokenConnectionHeldGoesAgainOnceItIsBack() {
    out.down = true;
    space.run(SECOND);
    out.carrier = Carrier.DISCONNECTED;
    space.run(SECOND);
    long before = out.bytes;
    space.run(10 * MINUTE);
    assertThat(out.bytes).isEqualTo(before);
    assertThat(a.status().neighbours().getFirst().silent()).isTrue();

    out.down = false;
    out.carrier = Carrier.CONNECTED;
    arrives(10 * SECOND);
  }

  @Test
  void nothingIsOverdueWhileTheConnectionIsBehind() {
    space.fade(space.direction("b", "a"), MINUTE);
    out.carrier = Carrier.BEHIND;
    space.run(MINUTE);
    out.carrier = Carrier.CONNECTED;
    arrives(10 * SECOND);
    assertThat(a.status().neighbours().getFirst().resentPackets()).isZero();
  }

  /** It counts the least that TCP can add: 40 bytes of headers for each full segment. */
  @Test
  void aCapThatComesLaterCoversTheHeadersOfTcp() {
    long cap = 1_000_000;
    arrives(8 * SECOND);
    space.run(MINUTE);
    space.contacts.replaceAll(contact -> contact.capped(cap));
    space.publish().run(SECOND);
    long before = out.bytes;
    a.write("b", Channel.REPLY, 20, 100_000);
    space.run(10 * MINUTE);

    long sent = out.bytes - before;
    assertThat(sent).isBetween(cap / 2, cap);
    assertThat(sent + sent / 1460 * 40).isLessThanOrEqualTo(cap);
  }

  @Test
  void aCapOnStcpIsNotChargedTheBytesOfTcpcl() {
    assertThat(sentUnderCap(Overhead.STCP)).isGreaterThan(sentUnderCap(Overhead.TCPCL) + 10_000);
  }

  private static long sentUnderCap(Overhead overhead) {
    Space space =
        new Space(1, 1).islands("a", "b").link("a", "b", ALWAYS, 2_000_000, 300, Noise.NONE);
    space.contacts.replaceAll(contact -> contact.capped(1_000_000));
    Island sender = new Island(space.publish(), "a");
    var _ = new Island(space, "b");
    Space.Direction out = space.direction("a", "b");
    out.carrier = Carrier.CONNECTED;
    out.connectionOverhead = overhead;
    sender.write("b", Channel.REPLY, 20, 100_000);
    space.run(10 * MINUTE);
    return out.bytes;
  }

  private void arrives(long withinMs) {
    var _ = space.runUntil(() -> b.read("a", Channel.DELTA) == 20, withinMs);
    assertThat(b.read("a", Channel.DELTA)).isEqualTo(20);
  }
}
