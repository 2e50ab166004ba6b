package interisland.dtn.tcp;

import static interisland.dtn.tcp.TcpRig.HEADER;
import static interisland.dtn.tcp.TcpRig.IONS_INIT;
import static interisland.dtn.tcp.TcpRig.OUR_INIT;
import static interisland.dtn.tcp.TcpRig.ack;
import static interisland.dtn.tcp.TcpRig.bundle;
import static interisland.dtn.tcp.TcpRig.hex;
import static interisland.dtn.tcp.TcpRig.segment;
import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.codec.ByteWriter;
import interisland.base.heap.HeapBudget;
import interisland.dtn.bundle.Bundle;
import interisland.dtn.bundle.Endpoint;
import interisland.dtn.link.frame.Challenge;
import interisland.dtn.link.wire.ConvergenceLayer.Carrier;
import interisland.dtn.link.wire.Overhead;
import interisland.dtn.tcp.TcpAddress.Protocol;
import interisland.dtn.tcp.TcpRig.End;
import interisland.federation.trust.Keyring;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The bytes on the wire, against a peer whose every message is spelt out. */
class TcpConvergenceLayerTest {
  private final TcpRig rig = new TcpRig(Protocol.TCPCL);

  TcpConvergenceLayerTest() throws IOException {}

  @AfterEach
  void close() throws IOException {
    rig.close();
  }

  @Test
  void aDialledSessionBeginsWithAGreetingAndIsDialledAgain() throws Exception {
    byte[] greeting = bundle(4, 20);
    rig.layer.greetWith(_ -> List.of(greeting));
    for (int session = 0; session < 2; session++) {
      dialled(IONS_INIT).hear(segment(3, 0, "", hex(greeting))).socket.close();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 0})
  void segmentsKeepToThePeersLimitAndAnUnacknowledgedBundleHoldsTheNextBack(int lastFlags)
      throws Exception {
    End peer = dialled(IONS_INIT.replace("0000000000010000", "0000000000000040"));
    String bundle = hex(bundle(4, 40));
    rig.send(bundle(4, 40));
    peer.hear(segment(2, 0, "", bundle.substring(0, 128)))
        .hear(segment(1, 0, "", bundle.substring(128)));
    rig.await(Carrier.BEHIND);
    peer.say(ack(2, 0, 64) + ack(lastFlags, 0, bundle.length() / 2));
    rig.await(Carrier.CONNECTED);
  }

  @Test
  void segmentsAreJoinedAndATransferMayEndAfterTheSessionIsToldTo() throws Exception {
    End peer = accepted();
    peer.say(segment(2, 7, "00000100080000000000000003", "0102")).hear(ack(2, 7, 2));
    peer.say("04" + "050003").hear("050103");
    peer.say(segment(1, 7, "", "03")).hear(ack(1, 7, 3)).isClosed();
    assertThat(rig.received()).containsExactly(1, 2, 3);
  }

  @Test
  void aCallerIsSentToOnlyOnceItHasBroughtABundleOfItsOwn() throws Exception {
    End peer = accepted();
    peer.say(segment(3, 0, "", "01")).hear(ack(3, 0, 1));
    assertThat(rig.carrier()).isEqualTo(Carrier.DISCONNECTED);

    byte[] anothers = bundle(3, 1);
    accepted().say(segment(3, 0, "", hex(anothers))).hear(ack(3, 0, anothers.length));
    assertThat(rig.carrier()).isEqualTo(Carrier.DISCONNECTED);

    byte[] own = bundle(2, 1);
    peer.say(segment(3, 1, "", hex(own))).hear(ack(3, 1, own.length));
    rig.send(own);
    peer.hear(segment(3, 0, "", hex(own)));
  }

  @Test
  void aCallerThatRepeatsAnOldBundleDoesNotComeBeforeTheListedAddress() throws Exception {
    End earlier = dialled(IONS_INIT);
    byte[] old = bundle(2, 1);
    End caller = accepted().say(segment(3, 0, "", hex(old))).hear(ack(3, 0, old.length));
    assertThat(rig.received()).isEqualTo(old);
    earlier.socket.close();
    byte[] fresh = bundle(2, 2);
    End listed =
        dialled(IONS_INIT).say(segment(3, 0, "", hex(fresh))).hear(ack(3, 0, fresh.length));
    assertThat(rig.received()).isEqualTo(fresh);

    rig.send(bundle(4, 1));
    var atCaller = caller.socket.getInputStream();
    var atListed = listed.socket.getInputStream();
    eventually(() -> assertThat(atCaller.available() + atListed.available()).isPositive());
    assertThat(atCaller.available()).isZero();
  }

  @Test
  void recordingsNeitherDisplaceACallerThatHasMetItsChallengeNorTakeItsData() throws Exception {
    BlockingQueue<Challenge> made = new LinkedBlockingQueue<>();
    rig.layer.challengeWith(
        (_, challenge) -> {
          made.add(challenge);
          return List.of();
        });
    rig.bring(accepted(), bundle(2, 1));
    End real = rig.bring(accepted(), bundle(2, 1));
    byte[] answer = carrying(made.stream().distinct().toList().getLast().answer());
    rig.bring(real, answer);
    for (int i = 0; i < 40; i++) {
      rig.bring(rig.bring(accepted(), bundle(2, 1)), answer);
    }
    rig.send(bundle(4, 1));
    real.hear(segment(3, 0, "", hex(bundle(4, 1))));

    rig.loop.execute(() -> rig.layer.silent(TcpRig.PEER));
    rig.bring(real, bundle(2, 2));
    rig.send(bundle(4, 2));
    real.hear(segment(3, 1, "", hex(bundle(4, 2))));
  }

  @Test
  void onlyACallFromItsOwnListedAddressDisplacesACallerThatAnswersNoChallenge() throws Exception {
    var _ = dialled(IONS_INIT); // which lists the address
    End agent = rig.bring(accepted(), bundle(2, 1));
    for (int i = 0; i < 40; i++) {
      rig.bring(
          rig.dialUnlisted().say(HEADER).hear(HEADER).say(IONS_INIT).hear(OUR_INIT), bundle(2, 1));
    }
    rig.bring(agent, bundle(2, 2));

    for (int i = 0; i < 16; i++) {
      rig.bring(accepted(), bundle(2, 1));
    }
    agent.isClosed();
  }

  @Test
  void aChallengeIsAnsweredOnlyByTheEndThatHasDialled() throws Exception {
    List<Challenge> answers = new CopyOnWriteArrayList<>();
    rig.layer.challengeWith(
        (_, challenge) -> {
          answers.add(challenge);
          return List.of();
        });
    rig.bring(dialled(IONS_INIT), carrying(new Challenge(7, false)));
    rig.bring(accepted(), carrying(new Challenge(8, false)));
    assertThat(answers).filteredOn(Challenge::isAnswer).containsExactly(new Challenge(7, true));
  }

  private static byte[] carrying(Challenge challenge) {
    ByteWriter frame = new ByteWriter().u8(0x2f);
    frame.u8(challenge.isAnswer() ? 1 : 0).u64(challenge.number()).raw(new byte[Keyring.MAC_BYTES]);
    return Bundle.of(
            Endpoint.ipn(2, 1), Endpoint.ipn(4, 1), 1_800_000_000_000L, 0, 1000, frame.toBytes())
        .encode();
  }

  @Test
  void aBadTransferIsRefusedAndTheSessionGoesOn() throws Exception {
    End peer = accepted();
    peer.say(segment(3, 0, "0177770000", "01")).hear("0305%016x".formatted(0));
    peer.say(segment(3, 1, "00000100080000000000000009", "01")).hear("0304%016x".formatted(1));
    peer.say(segment(2, 2, "", "00".repeat(Session.MAX_BUNDLE_BYTES)))
        .hear(ack(2, 2, Session.MAX_BUNDLE_BYTES));
    peer.say(segment(0, 2, "", "00")).hear("0302%016x".formatted(2));
    peer.say(segment(3, 3, "", "05")).hear(ack(3, 3, 1));
    assertThat(rig.received()).containsExactly(5);
  }

  @Test
  void aPeerThatBreaksTheProtocolIsToldAndDropped() throws Exception {
    rig.dial().say("474554202f20").isClosed();
    rig.dial().say("64746e210300").hear(HEADER + "050002").isClosed();
    String critical = IONS_INIT.replaceFirst("00000000$", "000000050177770000");
    rig.dial().say(HEADER).hear(HEADER).say(critical).hear("050004").isClosed();
    accepted().say("63").hear("060163").isClosed();
    accepted().say("0103%016x%08x%016x".formatted(0, 0, -1L)).isClosed();
  }

  @Test
  void aPeerThatFallsSilentGetsKeepalivesAndIsThenDropped() throws Exception {
    End peer = dialled(IONS_INIT.replace("07001e", "070002"));
    assertThat(hex(peer.socket.getInputStream().readAllBytes())).matches("(04)+050001");
  }

  @Test
  void anAgentOfAnotherVersionRaisesAnAlarmUntilItIsPutRight() throws Exception {
    for (int attempt = 0; attempt < 4; attempt++) {
      rig.beDialled().hear(HEADER).say("64746e210300");
    }
    eventually(
        () ->
            assertThat(rig.alarms.active())
                .singleElement()
                .asString()
                .contains("cannot-send", "version 3"));
    dialled(IONS_INIT);
    eventually(() -> assertThat(rig.alarms.active()).isEmpty());
  }

  @Test
  void idleStrangersMakeWayAndDisplaceNoNeighbour() throws Exception {
    accepted().say(segment(3, 0, "", hex(bundle(2, 1))));
    rig.await(Carrier.CONNECTED);
    End first = rig.dial();
    for (int i = 0; i < Callers.MAX_STRANGERS; i++) {
      rig.dial();
    }
    first.isClosed();
    assertThat(rig.carrier()).isEqualTo(Carrier.CONNECTED);
  }

  /** Without the budget it would be dropped too, but only after many more. */
  @Test
  void acknowledgementsThatAreNeverReadAreCharged() {
    var session =
        new TcpclSession(
            new Socket(), "", new HeapBudget(1 << 30).keylessPool(1 << 20), 4, false, null);
    byte[] segments =
        HexFormat.of().parseHex(segment(2, 0, "", "01") + segment(0, 0, "", "01").repeat(30_000));
    assertThatThrownBy(
            () -> session.read(new DataInputStream(new ByteArrayInputStream(segments)), _ -> {}))
        .hasMessageContaining("more memory");
    assertThat(session.isOpen()).isFalse();
  }

  @ParameterizedTest
  @EnumSource(Protocol.class)
  void strangersUnfinishedBundlesAreBoundedAndCostANeighbourNothing(Protocol protocol)
      throws Exception {
    try (TcpRig port = new TcpRig(protocol)) {
      String large = hex(bundle(2, 120_000));
      boolean simple = protocol == Protocol.STCP;
      String opening = simple ? "" : HEADER + IONS_INIT;
      String whole =
          simple ? "%08x%s".formatted(large.length() / 2, large) : segment(3, 0, "", large);
      End neighbour = port.dial().say(opening + whole);
      assertThat(hex(port.received())).isEqualTo(large);
      var _ = port.carrier();
      neighbour.say(whole.substring(0, 100));

      List<End> strangers = new ArrayList<>();
      while (strangers.size() < 100) {
        strangers.add(port.dial().say(opening + whole.substring(0, 100)));
      }
      eventually(() -> assertThat(strangers).filteredOn(End::staysOpen).hasSizeBetween(1, 30));
      neighbour.say(whole.substring(100));
      assertThat(hex(port.received())).isEqualTo(large);
    }
  }

  @Test
  void eachProtocolHasItsOwnOverhead() throws Exception {
    var _ = dialled(IONS_INIT);
    rig.await(Carrier.CONNECTED);
    assertThat(rig.overhead(TcpRig.PEER)).isEqualTo(Overhead.TCPCL);
    assertThat(rig.overhead("another")).isEqualTo(Overhead.NONE);
    try (TcpRig simple = new TcpRig(Protocol.STCP)) {
      var _ = simple.beDialled();
      simple.await(Carrier.CONNECTED);
      assertThat(simple.overhead(TcpRig.PEER)).isEqualTo(Overhead.STCP);
    }
  }

  @Test
  void stcpPutsALengthBeforeEachBundle() throws Exception {
    try (TcpRig simple = new TcpRig(Protocol.STCP)) {
      End out = simple.beDialled();
      simple.send(new byte[] {1, 2, 3});
      out.hear("00000003010203");

      End in = simple.dial().say("00000000" + "0000000204").say("05");
      assertThat(simple.received()).containsExactly(4, 5);
      in.say("ffffffff").isClosed();
    }
  }

  @Test
  void anStcpConnectionToASilentNeighbourIsDialledAgain() throws Exception {
    try (TcpRig simple = new TcpRig(Protocol.STCP)) {
      End dead = simple.beDialled();
      simple.await(Carrier.CONNECTED);
      simple.loop.execute(() -> simple.layer.silent(TcpRig.PEER));
      dead.isClosed();

      End next = simple.beDialled();
      simple.send(new byte[] {1});
      next.hear("0000000101");
    }
  }

  @Test
  void aPeerThatIsBusySendingIsNotAtAStandstill() {
    var session =
        new TcpclSession(
            new Socket(), "", new HeapBudget(1 << 30).keylessPool(1 << 20), 4, true, null);
    session.outbox.offer(1, _ -> List.of());
    eventually(() -> assertThat(session.outbox.standstill()).isGreaterThan(Duration.ofMillis(100)));

    long before = System.nanoTime();
    byte[] part = HexFormat.of().parseHex(segment(2, 0, "", "01"));
    assertThatThrownBy(
            () -> session.read(new DataInputStream(new ByteArrayInputStream(part)), _ -> {}))
        .isInstanceOf(EOFException.class);

    assertThat(session.outbox.standstill())
        .isLessThanOrEqualTo(Duration.ofNanos(System.nanoTime() - before));
  }

  private End dialled(String init) throws IOException {
    return rig.beDialled().hear(HEADER).say(HEADER).hear(OUR_INIT).say(init);
  }

  private End accepted() throws IOException {
    return rig.dial().say(HEADER).hear(HEADER).say(IONS_INIT).hear(OUR_INIT);
  }
}
