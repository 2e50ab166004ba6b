package interisland.dtn.stream;

import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.Cbor;
import interisland.base.codec.MalformedException;
import interisland.base.health.AlarmKind;
import interisland.base.health.Alarms;
import interisland.base.store.Keyspace;
import interisland.dtn.stream.Transport.Channel;
import interisland.node.config.Scenario.Noise;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
    beginInFormat5();
    send(a, 4, 10);
    space.run(2 * MINUTE);
    assertThat(a.restarts("b")).isZero();

    forgetOneAndSendAnother();
    space.run(2 * MINUTE);
    assertRestarted();
  }

  @Test
  void thatMessageIsCheckedTooIfBothEndsBeganToHashWithIt() {
    beginInFormat5();
    changeReceiver(receiver -> receiver.on(Channel.REPLY).taken = null);

    forgetOneAndSendAnother();
    space.run(2 * MINUTE);
    assertRestarted();
  }

  @Test
  void andIfTheyBeganApart() {
    beginInFormat5();

    forgetOneAndSendAnother();
    space.run(2 * MINUTE);
    assertRestarted();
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
  void norIfTheFragmentThatDiffersIsLostToo() {
    sendHalfAndGoBack();
    sendWithout(2, 1);
    space.run(2 * MINUTE);

    assertRestarted();
    assertThat(read).allMatch(message -> message[0] == message[message.length - 1]);
  }

  /** No fragment arrives twice, so only the messages' checks can tell. */
  @ParameterizedTest
  @CsvSource({"2000, 2, 2000", "10, 2, 2000", "3000, 2, 2000"})
  void norIsAnyOtherMixtureOfTheBranches(int firstSize, long lost, int secondSize) {
    byte[] before = snapshot();
    sendWithout(1, lost, firstSize);
    goBackTo(before);
    sendWithout(2, 1, secondSize);
    space.run(2 * MINUTE);

    assertThat(read).noneMatch(message -> message[message.length - 1] == 2);
    assertRestarted();
  }

  @Test
  void aMessageIsNotReadAfterOneOfTheOtherBranch() {
    forgetOneAndSendAnother();
    send(a, 3, 10);
    space.run(2 * MINUTE);

    assertThat(read).noneMatch(message -> message[0] == 3);
    assertRestarted();
  }

  @Test
  void norIsOneJoinedThatWasWrittenBeforeTheReceiversVersionWasKnown() {
    beginInFormat5();
    PeerStreams unaware = StreamRow.read(snapshot());
    unaware.tallies = false;
    goBackTo(Cbor.encode(unaware));
    sendWithout(1, 2, 2000);
    goBackTo(Cbor.encode(unaware));
    sendWithout(2, 1, 2000);
    space.run(2 * MINUTE);

    assertRestarted();
    assertThat(read).allMatch(message -> message[0] == message[message.length - 1]);
  }

  @Test
  void theStreamsAlsoRestartAfterASecondReturnToOneCopy() {
    byte[] copy = snapshot();
    forgetOneAndSendAnother();
    space.run(2 * MINUTE);
    assertRestarted();

    goBackTo(copy);
    send(a, 3, 10);
    send(b, 3, 10);
    space.run(10 * MINUTE);
    send(a, 4, 10);
    space.run(10 * MINUTE);

    assertThat(read).anyMatch(message -> message[0] == 4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soTheyDoIfOnlyOneEndWrites(boolean theEndThatWentBack) {
    byte[] copy = snapshot();
    forgetOneAndSendAnother();
    space.run(2 * MINUTE);

    goBackTo(copy);
    send(theEndThatWentBack ? a : b, 3, 10);
    space.run(2 * MINUTE);

    assertThat(b.restarts("a")).isEqualTo(2);
    assertThat(a.alarms.active()).extracting(Alarms.Alarm::kind).containsExactly("rolled-back");
  }

  @Test
  void anIslandDoesNotTakeTheLinkFromASuccessorThatHasStartedOver() {
    changeReceiver(
        receiver -> {
          receiver.theirTrueEpoch = receiver.theirEpoch + 1;
          receiver.theirEpoch += 2;
        });
    send(a, 3, 10);
    send(b, 3, 10);
    space.run(2 * MINUTE);

    assertThat(a.restarts("b")).isZero();
    assertThat(a.alarms.active()).extracting(Alarms.Alarm::kind).containsExactly("old-epoch");
  }

  @Test
  void anIdleIslandThatIsUpgradedAfterTheOtherChecksItsFirstMessage() {
    beginInFormat5();
    PeerStreams old = StreamRow.read(snapshot());
    old.on(Channel.REPLY).taken = null;
    old.tallies = false;
    old.sentTallies = false;
    changeReceiver(receiver -> receiver.tallies = false);
    goBackTo(Cbor.encode(old));
    space.run(2 * MINUTE);

    forgetOneAndSendAnother();
    space.run(2 * MINUTE);
    assertRestarted();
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

  @Test
  void aNeighboursReturnTo05RestartsTheStreamsButIsNoRollbackOfOurs() {
    hearAcknowledgementOf05();

    assertThat(a.restarts("b")).isOne();
    assertThat(a.alarms.active()).isEmpty();

    forgetOneAndSendAnother();
    space.run(2 * MINUTE);
    assertThat(a.alarms.active()).extracting(Alarms.Alarm::kind).containsExactly("rolled-back");
  }

  @Test
  void norDoesItEndTheAlarmForOne() {
    forgetOneAndSendAnother();
    space.run(2 * MINUTE);
    hearAcknowledgementOf05();
    a.alarms.clear(AlarmKind.ROLLED_BACK, "b");
    a.gateways.getFirst().reloadFromStore();
    space.run(2 * MINUTE);

    assertThat(a.restarts("b")).isEqualTo(2);
    assertThat(a.alarms.active()).extracting(Alarms.Alarm::kind).containsExactly("rolled-back");
  }

  /** Leaves the sender's stream as one whose messages so far had no checks. */
  private void beginInFormat5() {
    PeerStreams sender = StreamRow.read(snapshot());
    sender.on(Channel.REPLY).written = null;
    sender.on(Channel.REPLY).checkedFrom = null;
    goBackTo(Cbor.encode(sender));
    changeReceiver(receiver -> receiver.on(Channel.REPLY).takesChecks = false);
  }

  /** It covers a checked message, and has no tallies. The neighbour's next one has them again. */
  private void hearAcknowledgementOf05() {
    send(a, 5, 10);
    space.run(2 * MINUTE);
    b.transport().flush();
    byte[] stored = b.gateways.getFirst().store.get(Keyspace.POST.key(3).text("a").toBytes());
    PeerStreams theirs = StreamRow.read(stored);
    StreamFrame.Ack ack = StreamFrame.Ack.of(theirs);
    var old = new StreamFrame.Ack(ack.renewed(), ack.channels(), ack.settled(), ack.pulse(), null);
    var frame = new StreamFrame(theirs.announcedEpoch(), theirs.theirEpoch, space.clock.now(), old);
    Run run = new Run("b", 1, frame.toBytes());
    var _ = a.transport().apply(new TransportCommand.Admit(0, List.of(run), List.of(), List.of()));
    space.run(2 * MINUTE);
  }

  private void changeReceiver(Consumer<PeerStreams> change) {
    b.transport().flush();
    var store = b.gateways.getFirst().store;
    byte[] key = Keyspace.POST.key(3).text("a").toBytes();
    PeerStreams receiver = StreamRow.read(store.get(key));
    change.accept(receiver);
    store.put(key, Cbor.encode(receiver));
    b.transport().reload();
  }

  private void sendHalfAndGoBack() {
    byte[] before = snapshot();
    sendWithout(1, 2);
    goBackTo(before);
  }

  /** Sends a message of several fragments, one of which never leaves. */
  private void sendWithout(int fill, long fragment) {
    sendWithout(fill, fragment, 2 * StreamState.PIECE_BYTES);
  }

  private void sendWithout(int fill, long fragment, int size) {
    a.transport().send("b", Channel.REPLY, filled(fill, size));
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
