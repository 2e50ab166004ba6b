package interisland.dtn.stream;

import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.base.codec.Cbor;
import interisland.base.codec.MalformedException;
import interisland.base.health.Alarms;
import interisland.base.store.Keyspace;
import interisland.dtn.stream.Transport.Channel;
import interisland.node.config.Scenario.Noise;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An island goes back in time, and has used its fragment numbers again before anyone can tell. */
class TallyTest {
  private final Space space =
      new Space(1, 1)
          .islands("a", "b")
          .link("a", "b", Space.Hours.ALWAYS, 2_000_000, 20 * SECOND, Noise.NONE)
          .publish();
  private final Island a = new Island(space, "a");
  private final Island b = new Island(space, "b");
  private final List<byte[]> read = new ArrayList<>();

  @BeforeEach
  void meet() {
    b.transport().listen(Channel.REPLY, (_, message) -> read.add(message));
    a.transport().listen(Channel.REPLY, (_, _) -> {});
    send(a, 0, 10);
    send(b, 0, 10);
    space.run(2 * MINUTE);
  }

  @Test
  void aMessageThatPassesForARepeatRestartsTheStreams() {
    forgetOneAndSendAnother();
    space.run(2 * MINUTE);

    assertRestarted();
  }

  @Test
  void soItDoesOnAStreamThatNeverRests() {
    forgetOneAndSendAnother();
    for (int i = 0; i < 40; i++) {
      send(a, 3, 10);
      send(b, 3, 10);
      space.run(3 * SECOND);
    }

    assertRestarted();
  }

  @Test
  void aStreamThatBeganInFormat5IsCheckedFromItsNextMessage() {
    PeerStreams old = Cbor.decode(snapshot(), PeerStreams.class);
    old.on(Channel.REPLY).written = null;
    goBackTo(Cbor.encode(old));
    send(a, 4, 10);
    space.run(2 * MINUTE);
    assertThat(a.restarts("b")).isZero();

    forgetOneAndSendAnother();
    space.run(2 * MINUTE);
    assertRestarted();
  }

  @Test
  void thatMessageIsCheckedTooIfBothEndsBeganToHashWithIt() {
    PeerStreams sender = Cbor.decode(snapshot(), PeerStreams.class);
    sender.on(Channel.REPLY).written = null;
    goBackTo(Cbor.encode(sender));
    b.transport().flush();
    var store = b.gateways.getFirst().store;
    byte[] key = Keyspace.POST.key(3).text("a").toBytes();
    PeerStreams receiver = Cbor.decode(store.get(key), PeerStreams.class);
    receiver.on(Channel.REPLY).taken = null;
    store.put(key, Cbor.encode(receiver));
    b.transport().reload();

    forgetOneAndSendAnother();
    space.run(2 * MINUTE);
    assertRestarted();
  }

  @Test
  @KnownBug("rollback-before-first-comparison")
  void andIfTheyBeganApart() {
    PeerStreams sender = Cbor.decode(snapshot(), PeerStreams.class);
    sender.on(Channel.REPLY).written = null;
    goBackTo(Cbor.encode(sender));

    forgetOneAndSendAnother();
    space.run(2 * MINUTE);
    assertThat(a.restarts("b")).as("rollback-before-first-comparison").isOne();
  }

  @Test
  void noMessageIsJoinedFromTheFragmentsOfBothBranches() {
    sendHalfAndGoBack();
    send(a, 2, 2 * StreamState.PIECE_BYTES);
    space.run(2 * MINUTE);

    assertThat(read).allMatch(message -> message[0] == message[message.length - 1]);
    assertRestarted();
  }

  @Test
  @KnownBug("joined-message-is-read")
  void norIfTheFragmentThatDiffersIsLostToo() {
    sendHalfAndGoBack();
    sendWithout(2, 1);
    space.run(2 * MINUTE);

    assertRestarted();
    assertThat(read)
        .as("joined-message-is-read")
        .allMatch(message -> message[0] == message[message.length - 1]);
  }

  @Test
  void theAlarmForAMessageThatCannotBeReadEndsWithItsStream() {
    b.transport()
        .listen(
            Channel.REPLY,
            (_, _) -> {
              throw new MalformedException("it is cut short");
            });
    sendHalfAndGoBack();
    sendWithout(2, 1);
    space.run(2 * MINUTE);

    assertRestarted();
  }

  private void sendHalfAndGoBack() {
    byte[] before = snapshot();
    sendWithout(1, 2);
    goBackTo(before);
  }

  /** Sends a message of two fragments, one of which never leaves. */
  private void sendWithout(int fill, long fragment) {
    a.transport().send("b", Channel.REPLY, filled(fill, 2 * StreamState.PIECE_BYTES));
    a.gateways.getFirst().store.delete(StreamTable.outboxKey("b", Channel.REPLY, fragment));
    space.run(SECOND);
  }

  private void forgetOneAndSendAnother() {
    byte[] before = snapshot();
    send(a, 1, 10);
    goBackTo(before);
    send(a, 2, 10);
  }

  private void send(Island from, int fill, int size) {
    from.transport().send(from.equals(a) ? "b" : "a", Channel.REPLY, filled(fill, size));
    space.run(SECOND);
  }

  private static byte[] filled(int fill, int size) {
    byte[] message = new byte[size];
    Arrays.fill(message, (byte) fill);
    return message;
  }

  private byte[] snapshot() {
    a.transport().flush();
    return a.gateways.getFirst().store.get(streamsKey());
  }

  private void goBackTo(byte[] streams) {
    a.transport().flush();
    a.gateways.getFirst().store.put(streamsKey(), streams);
    a.transport().reload();
  }

  private static byte[] streamsKey() {
    return Keyspace.POST.key(3).text("b").toBytes();
  }

  private void assertRestarted() {
    assertThat(a.restarts("b")).isOne();
    assertThat(b.restarts("a")).isOne();
    assertThat(a.alarms.active()).extracting(Alarms.Alarm::kind).containsExactly("rolled-back");
    assertThat(b.alarms.active()).isEmpty();
  }
}
