package interisland.dtn.stream;

import static interisland.dtn.stream.Space.HOUR;
import static interisland.dtn.stream.Space.Hours.ALWAYS;
import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.ByteWriter;
import interisland.base.health.Alarms.Alarm;
import interisland.dtn.bundle.Bundle;
import interisland.dtn.link.frame.Packet;
import interisland.dtn.stream.Transport.Channel;
import interisland.federation.trust.Keyring;
import interisland.node.config.Scenario.Noise;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A link to a party of another version is a blackout, and an alarm says why. */
class LinkVersionTest {
  private final Space space = new Space(1, 1).islands("a", "b");
  private Island a;
  private Island b;

  @BeforeEach
  void recordAMessageThatDoesNotArrive() {
    space.link("a", "b", ALWAYS, 1_000_000, SECOND, Noise.NONE).publish();
    a = new Island(space, "a");
    b = new Island(space, "b");
    space.setDown("a", "b", true);
    space.recording = true;
    a.write("b", Channel.REQUEST, 1, 60);
    space.run(10 * SECOND);
    space.recording = false;
    assertThat(space.recorded).isNotEmpty();
  }

  /** Hands over what was recorded, with a right tag but another first byte. */
  private void deliver(int mask, int bits) {
    for (byte[] datagram : space.recorded) {
      Bundle bundle = Bundle.decode(datagram);
      byte[] frame = Arrays.copyOf(bundle.payload(), bundle.payload().length - Keyring.MAC_BYTES);
      frame[0] = (byte) ((frame[0] & ~mask) | bits);
      byte[] tag = space.keyring("a").mac("b", frame, 0, frame.length);
      byte[] payload = new ByteWriter().raw(frame).raw(tag).toBytes();
      space.deliver(
          "b",
          Bundle.of(bundle.source(), bundle.destination(), space.clock.now(), 0, HOUR, payload)
              .encode());
    }
    space.run(SECOND);
  }

  @ParameterizedTest
  @CsvSource({"1, at a", "3, here"})
  void theAlarmSaysWhereToUpgradeUntilTheNeighbourIsUnderstood(int version, String where) {
    deliver(0xf0, version << 4);
    space.run(HOUR);
    assertThat(b.read("a", Channel.REQUEST)).isZero();
    assertThat(b.alarms.active())
        .singleElement()
        .satisfies(
            alarm -> assertThat(alarm.kind() + " " + alarm.subject()).isEqualTo("link-version a"))
        .extracting(Alarm::cause)
        .asString()
        .endsWith("`interisland upgrade` " + where);

    space.setDown("a", "b", false);
    assertThat(space.runUntil(() -> b.read("a", Channel.REQUEST) == 1, 10 * MINUTE)).isTrue();
    assertThat(b.alarms.active()).isEmpty();
  }

  @Test
  void oldBundlesAmongNewOnesRaiseNoAlarm() {
    deliver(0, 0);
    assertThat(b.read("a", Channel.REQUEST)).isOne();
    deliver(0xf0, 0x10);
    assertThat(b.alarms.active()).isEmpty();
  }

  @Test
  void aFrameOfAnUnknownKindIsPassedOver() {
    deliver(0x0f, 0x0f);
    assertThat(b.read("a", Channel.REQUEST)).isZero();
    assertThat(b.alarms.active()).isEmpty();
  }

  @Test
  void nothingThatVersion1SealedOpens() {
    byte[] sealed = space.keyring("a").seal("b", new byte[] {'p', 1}, new byte[3]);
    assertThat(space.keyring("b").open("a", StreamFrame.context(), sealed)).isEmpty();
  }

  @Test
  void whatFollowsAnAcknowledgementIsPassedOver() {
    List<byte[]> channels = StreamState.CHANNELS.stream().map(_ -> new byte[0]).toList();
    List<Long> settled = StreamState.CHANNELS.stream().map(_ -> 7L).toList();
    byte[] known =
        new StreamFrame(1, 2, 3, new StreamFrame.Ack(false, channels, settled, 9, null)).toBytes();
    assertThat(StreamFrame.read(Arrays.copyOf(known, known.length + 5)).toBytes()).isEqualTo(known);
  }

  @Test
  void soIsWhatFollowsItsTallies() {
    StreamFrame.Ack ack = ackFullOfGaps();
    byte[] known = new StreamFrame(1, 2, 3, ack).toBytes();
    StreamFrame read = StreamFrame.read(new ByteWriter().raw(known).u32(-1).toBytes());

    assertThat(((StreamFrame.Ack) read.body()).tallies()).isNotNull().isEqualTo(ack.tallies());
    assertThat(read.toBytes()).isEqualTo(known);
  }

  @Test
  void anAcknowledgementWithTalliesFitsAPacket() {
    long now = space.clock.now();
    byte[] frame = new StreamFrame(now, now, now, ackFullOfGaps()).toBytes();
    byte[] sealed = space.keyring("a").seal("b", StreamFrame.context(), frame);

    assertThat(
            new Packet(1L << 31, 1L << 31, Packet.ACK_PRIORITY, false, 0, sealed).toBytes().length)
        .isLessThanOrEqualTo(Packet.MAX_BYTES);
  }

  private static StreamFrame.Ack ackFullOfGaps() {
    PeerStreams them = new PeerStreams();
    them.channels = StreamState.CHANNELS.stream().map(_ -> new PeerStreams.Streams()).toList();
    long far = 1L << 30;
    for (PeerStreams.Streams streams : them.channels) {
      streams.next = far + 1;
      streams.delivered = far + 1;
      streams.unacknowledged.add(far);
      streams.written = new Tally(-1, far);
      streams.taken = new Tally(-1, 0);
      for (long gap = 1; gap < 200; gap++) {
        streams.received.add(far + 2 * gap);
      }
    }
    return StreamFrame.Ack.of(them);
  }
}
