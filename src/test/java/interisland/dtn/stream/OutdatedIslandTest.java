package interisland.dtn.stream;

import static interisland.dtn.stream.Space.HOUR;
import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.Cbor;
import interisland.base.health.Alarms;
import interisland.base.store.Keyspace;
import interisland.dtn.stream.Transport.Channel;
import interisland.node.config.Scenario.Noise;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Nothing passes to or from an island at 0.5, and all goes on unaided once it is upgraded. */
class OutdatedIslandTest {
  private final Space space =
      new Space(1, 1)
          .islands("a", "b")
          .link("a", "b", Space.Hours.ALWAYS, 2_000_000, 20 * SECOND, Noise.NONE)
          .publish();
  private final Island a = new Island(space, "a");
  private final Island b = new Island(space, "b");

  @Test
  void nothingIsReadOrDischargedUntilTheUpgrade() {
    meet();
    space.setDown("a", "b", true);
    a.write("b", Channel.REQUEST, 1, 60);
    space.run(SECOND);
    change(b, a, theirs -> theirs.on(Channel.REQUEST).received.add(1));
    hear(a, b, acknowledgementOf05(b, a));
    change(b, a, theirs -> theirs.on(Channel.REQUEST).received.remove(1, 2));
    hear(a, b, new StreamFrame.Piece(false, Channel.COPY, 0, true, first(Channel.COPY, 60)));
    hear(a, b, new StreamFrame.Pulse(false, Channel.DELTA, 9, 0, first(Channel.DELTA, 60)));
    a.gateways.getFirst().reloadFromStore();
    space.run(HOUR);

    assertThat(a.transport().isOutdated("b")).isTrue();
    assertThat(a.read("b", Channel.COPY) + a.read("b", Channel.DELTA)).isZero();
    assertThat(streams(a, b).unacknowledged()).isOne();
    assertThat(a.alarms.active()).extracting(Alarms.Alarm::kind).contains("link-version");

    space.setDown("a", "b", false);
    assertTalkAgain(2);
  }

  @Test
  void whatIsWrittenMeanwhileIsNotSent() {
    meet();
    hear(a, b, acknowledgementOf05(b, a));
    a.transport().send("b", Channel.COPY, first(Channel.COPY, 5000));
    a.pulse("b", 7);
    space.run(30 * SECOND);

    assertThat(a.transport().room("b", Channel.DELTA)).isZero();
    assertThat(b.read("a", Channel.COPY)).isZero();
    assertThat(b.pulses()).isEmpty();
  }

  @Test
  void twoIslandsThatEachHeardTheOthersLastAcknowledgementOf05TalkAgain() {
    meet();
    StreamFrame.Ack ofA = acknowledgementOf05(a, b);
    hear(a, b, acknowledgementOf05(b, a));
    hear(b, a, ofA);

    assertTalkAgain(1);
  }

  @Test
  void theMarkOutlastsARestoreOfEitherIsland() {
    meet();
    space.setDown("a", "b", true);
    hear(a, b, acknowledgementOf05(b, a));
    a.restore(space.clock.now());
    b.restore(space.clock.now());
    space.run(MINUTE);
    hear(a, b, new StreamFrame.Piece(false, Channel.COPY, 0, true, first(Channel.COPY, 60)));
    assertThat(a.transport().isOutdated("b")).isTrue();

    space.setDown("a", "b", false);
    assertTalkAgain(1);
  }

  @Test
  void aRecordedAcknowledgementOf05ChangesNothing() {
    long recordedAt = space.clock.now();
    meet();
    hear(a, b, recordedAt, acknowledgementOf05(b, a));

    assertThat(a.transport().isOutdated("b")).isFalse();
  }

  @Test
  void anIslandThatWasUpgradedBeforeItCouldAcknowledgeGetsAllAgain() {
    meet();
    // 0.5 has discarded the first message with its check, and kept no tally.
    change(
        b,
        a,
        theirs -> {
          theirs.on(Channel.REQUEST).taken = null;
          theirs.on(Channel.REQUEST).takesChecks = false;
        });
    a.write("b", Channel.REQUEST, 1, 60);
    b.transport().listen(Channel.REQUEST, (_, _) -> {});
    space.run(10 * MINUTE);

    assertThat(b.restarts("a")).isOne();
    assertThat(streams(b, a).on(Channel.REQUEST).takesChecks).isTrue();
    assertThat(a.alarms.active()).isEmpty();
  }

  @Test
  void aLongFirstMessageOf06IsReadThoughItHasNoCheck() {
    List<byte[]> pieces = StreamState.cut(first(Channel.COPY, 5000), StreamState.PIECE_BYTES);
    for (int i = 0; i < pieces.size(); i++) {
      var piece =
          new StreamFrame.Piece(false, Channel.COPY, i, i == pieces.size() - 1, pieces.get(i));
      admit(a, b, new StreamFrame(1, 0, 0, piece));
    }

    assertThat(a.read("b", Channel.COPY)).isOne();
    assertThat(a.restarts("b")).isZero();
    assertThat(a.alarms.active()).isEmpty();
  }

  private void meet() {
    a.write("b", Channel.REQUEST, 1, 60);
    b.write("a", Channel.REQUEST, 1, 60);
    space.run(2 * MINUTE);
  }

  private void assertTalkAgain(int writtenByA) {
    space.run(3 * HOUR);
    a.write("b", Channel.REQUEST, 1, 5000);
    b.write("a", Channel.REQUEST, 1, 5000);
    space.run(5 * MINUTE);

    assertThat(a.transport().isOutdated("b") || b.transport().isOutdated("a")).isFalse();
    assertThat(b.read("a", Channel.REQUEST)).isEqualTo(writtenByA + 1);
    assertThat(a.read("b", Channel.REQUEST)).isEqualTo(2);
    assertThat(a.alarms.active()).isEmpty();
    assertThat(b.alarms.active()).isEmpty();
  }

  private static byte[] first(Channel channel, int size) {
    return Island.message(channel, 0, size);
  }

  private static StreamFrame.Ack acknowledgementOf05(Island from, Island to) {
    StreamFrame.Ack ack = StreamFrame.Ack.of(streams(from, to));
    return new StreamFrame.Ack(ack.renewed(), ack.channels(), ack.settled(), ack.pulse(), null);
  }

  private void hear(Island at, Island from, StreamFrame.Body body) {
    hear(at, from, space.clock.now(), body);
  }

  private static void hear(Island at, Island from, long time, StreamFrame.Body body) {
    long theirs = streams(from, at).announcedEpoch();
    admit(at, from, new StreamFrame(theirs, streams(at, from).announcedEpoch(), time, body));
  }

  private static void admit(Island at, Island from, StreamFrame frame) {
    List<Run> runs = List.of(new Run(from.name, 1, frame.toBytes()));
    var _ = at.transport().apply(new TransportCommand.Admit(0, runs, List.of(), List.of()));
  }

  private static PeerStreams streams(Island at, Island with) {
    at.transport().flush();
    return StreamRow.read(at.gateways.getFirst().store.get(key(with)));
  }

  private static void change(Island at, Island with, Consumer<PeerStreams> change) {
    PeerStreams streams = streams(at, with);
    change.accept(streams);
    at.gateways.getFirst().store.put(key(with), Cbor.encode(streams));
    at.transport().reload();
  }

  private static byte[] key(Island with) {
    return Keyspace.POST.key(3).text(with.name).toBytes();
  }
}
