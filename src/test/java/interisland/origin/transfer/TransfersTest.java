package interisland.origin.transfer;

import static interisland.origin.transfer.ExchangeRig.EARTH;
import static interisland.origin.transfer.ExchangeRig.KEY;
import static interisland.origin.transfer.ExchangeRig.ixfr;
import static interisland.origin.transfer.ExchangeRig.query;
import static interisland.origin.transfer.ExchangeRig.record;
import static interisland.origin.transfer.ExchangeRig.soa;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import interisland.base.codec.ByteWriter;
import interisland.base.health.Refusal;
import interisland.dns.Messages;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.dns.ZonePattern;
import interisland.dns.access.Grant;
import interisland.dns.access.TsigKey;
import interisland.federation.Federation;
import interisland.origin.serial.Leaps;
import interisland.origin.serial.OwnSerials;
import interisland.origin.serial.Rewind;
import interisland.origin.serial.SerialGuard;
import interisland.origin.suffixes.OwnSuffixes;
import interisland.origin.update.UpdateSubject;
import interisland.origin.update.Updater;
import interisland.zone.Behind;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;
import java.io.IOException;
import java.time.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;
import org.xbill.DNS.Update;

class TransfersTest {
  private static final Rr NS = record("earth.", Type.NS, "ns.earth.");
  private static final Rr A = record("a.earth.", Type.A, "10.0.0.1");
  private static final Rr B = record("b.earth.", Type.A, "10.0.0.2");
  private final ExchangeRig rig = new ExchangeRig();

  private static List<Rr> texts(String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> record(prefix + i / 2 + ".earth.", Type.TXT, i + "x".repeat(246)))
        .toList();
  }

  /** A client at whose first message something happens. */
  private static ExchangeRig.Client interruptedBy(Runnable event) {
    return new ExchangeRig.Client() {
      @Override
      public CompletableFuture<?> send(byte[] message) {
        if (received.isEmpty()) {
          event.run();
        }
        return super.send(message);
      }
    };
  }

  @Test
  void aLongTransferIsCutBySizeAndEveryMessageVerifies() throws IOException {
    List<Rr> texts = texts("t", 2000);
    rig.create(1, texts);
    ExchangeRig.Client client = new ExchangeRig.Client();
    List<Rr> records = rig.transfer(query("earth.", Type.AXFR), client);
    assertThat(records).hasSize(2003).startsWith(soa(1)).endsWith(soa(1));
    assertThat(new HashSet<>(records).containsAll(texts)).isTrue();
    assertThat(client.received).hasSize(9).allMatch(message -> message.length <= 0xffff);
  }

  @Test
  void aMessageEndsSoonerWhereOwnersWouldBeSpeltOutAgainAndAgain() throws IOException {
    String suffix = "x".repeat(55) + ".earth.";
    List<Rr> pool =
        IntStream.range(0, 20_000)
            .mapToObj(
                i -> new Rr(Name.of(i / 20 + suffix), Type.A, 60, new ByteWriter().u32(i).finish()))
            .toList();
    rig.create(1, pool);
    ExchangeRig.Client client = new ExchangeRig.Client();
    List<Rr> records = rig.transfer(query("earth.", Type.AXFR), client);
    assertThat(records).hasSize(20_003);
    assertThat(new HashSet<>(records).containsAll(pool)).isTrue();
    assertThat(client.received).allMatch(message -> message.length < 19_000);
  }

  @Test
  void aRecordLargerThanTheUsualMessageTravelsAlone() throws IOException {
    Rr large = new Rr(Name.of("big.earth."), 731, 60, new byte[60_000]);
    rig.create(1, List.of(A, B, large));
    assertThat(rig.transfer(query("earth.", Type.AXFR)))
        .containsExactlyInAnyOrder(soa(1), NS, A, B, large, soa(1));
  }

  @Test
  void aChangeDuringATransferIsNotMixedIn() throws IOException {
    List<Rr> texts = texts("t", 2000);
    rig.create(16, texts);
    List<Rr> records =
        rig.transfer(
            query("earth.", Type.AXFR), interruptedBy(() -> rig.change(18, texts, List.of(A))));
    assertThat(records).hasSize(2003).startsWith(soa(16)).endsWith(soa(16)).doesNotContain(A);
  }

  @Test
  void ixfrGivesEveryStepAcrossTheWrapOfSerials() throws IOException {
    rig.create(-1, List.of());
    rig.change(0, List.of(), List.of(A));
    rig.change(1, List.of(A), List.of(B));
    assertThat(rig.transfer(ixfr(-1)))
        .containsExactly(soa(1), soa(-1), soa(0), A, soa(0), A, soa(1), B, soa(1));
    assertThat(rig.transfer(ixfr(0))).containsExactly(soa(1), soa(0), A, soa(1), B, soa(1));
  }

  @Test
  void aSecondaryThatKeepsAskingAcrossTheWrapGetsTheWholeZoneEveryThirdTime() throws IOException {
    rig.create(-1, List.of());
    rig.change(0, List.of(), List.of(A));
    rig.change(1, List.of(A), List.of(B));
    for (int attempt = 1; attempt <= 6; attempt++) {
      if (attempt % 3 == 0) {
        assertThat(rig.transfer(ixfr(-1))).containsExactlyInAnyOrder(soa(1), NS, B, soa(1));
      } else {
        assertThat(rig.transfer(ixfr(-1)))
            .containsExactly(soa(1), soa(-1), soa(0), A, soa(0), A, soa(1), B, soa(1));
      }
      assertThat(rig.transfer(ixfr(0))).containsExactly(soa(1), soa(0), A, soa(1), B, soa(1));
    }
  }

  @Test
  void soDoesOneThatHangsUpBeforeTheLastStep() throws IOException {
    rig.create(-1, List.of());
    rig.change(0, List.of(), texts("t", 2000));
    for (int attempt = 0; attempt < 2; attempt++) {
      ExchangeRig.Client hangingUp =
          new ExchangeRig.Client() {
            @Override
            public CompletableFuture<?> send(byte[] message) {
              return received.isEmpty()
                  ? super.send(message)
                  : CompletableFuture.failedFuture(new IOException("reset"));
            }
          };
      var _ = catchThrowable(() -> rig.ask(ixfr(-1), KEY, hangingUp));
      assertThat(new Message(hangingUp.received.getFirst()).getSection(Section.ANSWER).get(1))
          .isEqualTo(soa(-1).toDnsjava());
    }
    assertThat(rig.transfer(ixfr(-1))).hasSize(2003).contains(NS).doesNotContain(soa(-1));
  }

  @Test
  void ixfrGivesATransactionOfManyPiecesAsOne() throws IOException {
    List<Rr> old = texts("old", 2000);
    List<Rr> fresh = texts("new", 2000);
    rig.create(1, old);
    rig.change(2, List.of(), List.of(A));
    rig.change(3, old, fresh);
    rig.change(4, List.of(A), List.of());
    List<Rr> records = rig.transfer(ixfr(1));
    assertThat(records)
        .hasSize(4010)
        .startsWith(soa(4), soa(1), soa(2), A, soa(2))
        .endsWith(soa(3), A, soa(4), soa(4));
    assertThat(new HashSet<>(records.subList(5, 2005))).isEqualTo(new HashSet<>(old));
    assertThat(records.get(2005)).isEqualTo(soa(3));
    assertThat(new HashSet<>(records.subList(2006, 4006))).isEqualTo(new HashSet<>(fresh));
  }

  @Test
  void ixfrStopsAtTheVersionThatItOpenedWith() throws IOException {
    rig.create(0, List.of());
    for (int serial = 1; serial <= 20; serial++) {
      rig.change(serial, List.of(), texts("s" + serial + "-", 100));
    }
    List<Rr> records =
        rig.transfer(ixfr(0), interruptedBy(() -> rig.change(21, List.of(), List.of(A))));
    assertThat(records).hasSize(2 + 20 * 102).endsWith(soa(20)).doesNotContain(A, soa(21));
  }

  @Test
  void aClientThatIsCurrentOrAheadOrOnUdpGetsALoneSoa() throws IOException {
    rig.create(4, List.of());
    rig.change(5, List.of(), List.of(A));
    assertThat(rig.transfer(ixfr(5))).containsExactly(soa(5));
    assertThat(rig.transfer(ixfr(6))).containsExactly(soa(5));
    ExchangeRig.Client udp = new ExchangeRig.Client();
    udp.tcp = false;
    assertThat(rig.transfer(ixfr(4), udp)).containsExactly(soa(5));
  }

  @Test
  void aHoleInHistoryGivesTheWholeZoneWithItsSoaOnlyAtTheEnds() throws IOException {
    rig.create(1, List.of());
    rig.change(2, List.of(), List.of(A));
    rig.create(3, List.of(B));
    for (int serial : List.of(0, 1, 2)) {
      assertThat(rig.transfer(ixfr(serial)))
          .startsWith(soa(3))
          .endsWith(soa(3))
          .containsExactlyInAnyOrder(soa(3), NS, B, soa(3));
    }
  }

  @Test
  void aSerialThatWasShownWithOtherRecordsGivesTheWholeZone() throws IOException {
    rig.replica.state.add(guard());
    rig.create(2, List.of(A));
    rig.create(1, List.of());
    rig.change(2, List.of(), List.of(B));
    rig.change(3, List.of(), List.of());
    rig.change(4, List.of(), List.of());
    assertThat(rig.transfer(ixfr(2))).containsExactlyInAnyOrder(soa(4), NS, B, soa(4));
    assertThat(rig.transfer(ixfr(3))).containsExactly(soa(4), soa(3), soa(4), soa(4));
  }

  @Test
  void afterALeapSecondariesTakeTheWholeZoneUntilTheOperatorAllowsSteps() throws IOException {
    rig.create(1, List.of());
    leap();
    rig.change(2, List.of(), List.of(B));
    rig.change(3, List.of(), List.of());
    assertThat(rig.transfer(ixfr(4))).containsExactly(soa(3));
    // The first transfer may have been cut.
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(rig.transfer(ixfr(2))).containsExactlyInAnyOrder(soa(3), NS, B, soa(3));
    }
    rig.change(4, List.of(), List.of());
    assertThat(rig.transfer(ixfr(3))).containsExactlyInAnyOrder(soa(4), NS, B, soa(4));
    allowSteps();
    assertThat(rig.transfer(ixfr(3))).containsExactly(soa(4), soa(3), soa(4), soa(4));
  }

  private void allowSteps() {
    rig.replica.entry(() -> new OwnSerials(rig.replica.state, rig.ledger).allowSteps(EARTH));
  }

  /** The second has serial 4 of the earlier life. */
  @Test
  void afterARewindSecondariesWithOneAddressAndKeyEachTakeTheWholeZone() throws IOException {
    rewindAndReach3();
    assertThat(rig.transfer(ixfr(4))).containsExactly(soa(3));
    assertThat(rig.transfer(ixfr(2))).containsExactlyInAnyOrder(soa(3), NS, B, soa(3));
    rig.change(4, List.of(), List.of());
    rig.change(5, List.of(), List.of());
    assertThat(rig.transfer(ixfr(4))).contains(NS, B);
    assertThat(rig.transfer(ixfr(3))).contains(NS, B);
  }

  @Test
  void afterARewindTheStepsReturnOnlyOnAnOrder() throws IOException {
    rewindAndReach3();
    int raised = 3 + Serials.MAX_LEAP;
    rig.change(raised, List.of(), List.of());
    rig.change(raised + 1, List.of(), List.of());
    assertThat(rig.transfer(ixfr(raised))).contains(NS, B);
    allowSteps();
    assertThat(rig.transfer(ixfr(raised)))
        .containsExactly(soa(raised + 1), soa(raised), soa(raised + 1), soa(raised + 1));
  }

  /** The second has serial 4 of an earlier life that outran the leap. */
  @Test
  void afterALeapSecondariesWithOneAddressAndKeyEachTakeTheWholeZone() throws IOException {
    rig.create(2, List.of(B));
    leap();
    rig.change(3, List.of(), List.of());
    var _ = rig.transfer(ixfr(2));
    rig.change(4, List.of(), List.of());
    rig.change(5, List.of(), List.of());
    assertThat(rig.transfer(ixfr(4))).contains(B);
  }

  private void leap() {
    var state = rig.replica.state;
    ZoneInfo own = new ZoneInfo("earth", 1000, ZoneInfo.WITH_ORIGIN);
    rig.replica.entry(() -> state.zones().setInfo(EARTH, own));
    rig.replica.entry(() -> new Leaps(state, rig.ledger).rebuilt(1000));
  }

  private void rewindAndReach3() {
    var state = rig.replica.state;
    state.add(guard());
    rig.create(1, List.of());
    ZoneInfo own = new ZoneInfo("earth", 1000, ZoneInfo.WITH_ORIGIN);
    rig.replica.entry(() -> state.zones().setInfo(EARTH, own));
    rig.replica.entry(new Leaps(state, rig.ledger)::formedAgain);
    assertThat(rig.replica.await(state.propose(new Rewind(List.of(ZonePattern.ALL))))).hasSize(1);
    rig.change(2, List.of(), List.of(B));
    rig.change(3, List.of(), List.of());
  }

  @Test
  void historyThatGoesDuringATransferEndsItWithAnError() throws IOException {
    rig.create(0, List.of());
    rig.change(1, List.of(), texts("t", 400));
    List<Message> replies = rig.ask(ixfr(0), KEY, interruptedBy(() -> rig.create(7, List.of())));
    assertThat(replies.getLast().getRcode()).isEqualTo(Rcode.SERVFAIL);
  }

  @Test
  void anUpdateNeverGivesSecondariesACnameBesideData() throws IOException {
    rig.create(1, List.of(A));
    var updates =
        rig.replica.state.add(new UpdateSubject(rig.replica.state, rig.ledger, _ -> false));
    rig.updater = new Updater(updates, rig.replica)::update;
    Update update = new Update(EARTH.toDnsjava());
    update.add(record("a.earth.", Type.CNAME, "b.earth.").toDnsjava());
    update.add(B.toDnsjava());
    assertThat(rig.rcode(update, KEY)).isEqualTo(Rcode.NOERROR);
    assertThat(rig.transfer(ixfr(1))).containsExactly(soa(2), soa(1), soa(2), B, soa(2));
  }

  @Test
  void onlyAZoneHeldWholeIsTransferred() throws IOException {
    rig.create(1, List.of(A));
    Zone earth = rig.replica.latest().zones().get(EARTH);
    rig.replica.entry(
        () ->
            rig.replica.state.zones().installPartial(Name.of("luna."), earth.info(), earth.head()));
    for (String name : List.of("luna.", "a.earth.", "venus.")) {
      assertThat(rig.rcode(query(name, Type.AXFR), KEY)).isEqualTo(Rcode.NOTAUTH);
    }
    assertThat(rig.rcode(query("earth.", Type.IXFR), KEY)).isEqualTo(Rcode.FORMERR);
    rig.replica.entry(() -> rig.replica.state.zones().withhold(EARTH, Behind.SERIAL, true));
    assertThat(rig.rcode(query("earth.", Type.AXFR), KEY)).isEqualTo(Rcode.REFUSED);
  }

  @Test
  void aTransferEndsWhenItsKeyIsRevoked() throws IOException {
    rig.create(
        1,
        IntStream.range(0, 5000)
            .mapToObj(i -> record("h" + i + ".earth.", Type.A, "10.0.0.1"))
            .toList());
    Name name = Name.of("ops.");
    Map<Name, TsigKey> keys = new HashMap<>();
    Name algorithm = Name.of("hmac-sha256");
    keys.put(name, new TsigKey(name, algorithm, ExchangeRig.SECRET, Grant.everything("ops.")));
    var client =
        new ExchangeRig.Client() {
          @Override
          public CompletableFuture<?> send(byte[] message) {
            keys.put(name, new TsigKey(name, algorithm, new byte[16], Grant.everything("ops.")));
            return super.send(message);
          }
        };
    Message axfr = query("earth.", Type.AXFR);
    KEY.apply(axfr, null);
    Messages.Envelope envelope = Messages.envelope(axfr.toWire());
    Signer signer =
        new Signer(
            envelope, axfr.toWire(), key -> Optional.ofNullable(keys.get(key)), Clock.systemUTC());
    var state = rig.replica.state;

    rig.replica.await(
        new Transfers(rig.replica, rig.ledger, (_, _) -> false, state.loop(), state.background())
            .serve(
                new KeyedRequest(envelope.message(), signer, (_, _) -> false, client, () -> {})));

    assertThat(client.received).hasSize(2);
    assertThat(new Message(client.received.getLast()).getRcode()).isEqualTo(Rcode.REFUSED);
  }

  @Test
  void stalledClientsAreLimitedAndTheirPlacesComeBack() throws IOException {
    rig.create(1, List.of());
    List<Name> invited = new ArrayList<>();
    rig.transfers.onRoom(invited::add);
    CompletableFuture<Object> stalled = new CompletableFuture<>();
    for (int i = 0; i < Transfers.MAX_AT_ONCE; i++) {
      Message request = query("earth.", Type.AXFR);
      KEY.apply(request, null);
      var _ =
          rig.exchange.handle(
              request.toWire(),
              new ExchangeRig.Client() {
                @Override
                public CompletableFuture<?> send(byte[] message) {
                  return stalled;
                }
              });
    }
    assertThat(rig.rcode(query("earth.", Type.AXFR), KEY)).isEqualTo(Rcode.REFUSED);
    assertThat(invited).isEmpty();
    stalled.completeExceptionally(new Refusal(Refusal.Reason.UNAVAILABLE, "gone"));
    rig.scheduler.runFor(1);
    assertThat(invited).containsExactly(ExchangeRig.EARTH);
    assertThat(rig.rcode(query("earth.", Type.AXFR), KEY)).isEqualTo(Rcode.NOERROR);
  }

  @Test
  void aBurstOfShortTransfersIsServedWhole() throws IOException {
    rig.create(1, List.of());
    CompletableFuture<Object> taken = new CompletableFuture<>();
    List<Integer> rcodes = new ArrayList<>();
    for (int i = 0; i < 3 * Transfers.MAX_AT_ONCE; i++) {
      Message request = query("earth.", Type.AXFR);
      KEY.apply(request, null);
      var _ =
          rig.exchange.handle(
              request.toWire(),
              new ExchangeRig.Client() {
                @Override
                public CompletableFuture<?> send(byte[] message) {
                  rcodes.add(message[3] & 0xf);
                  return taken;
                }
              });
    }
    rig.scheduler.runFor(100);
    assertThat(rcodes).hasSize(Transfers.MAX_AT_ONCE);
    taken.complete(true);
    rig.scheduler.runFor(100);
    assertThat(rcodes).hasSize(3 * Transfers.MAX_AT_ONCE).containsOnly(Rcode.NOERROR);
  }

  private SerialGuard guard() {
    var state = rig.replica.state;
    var waits =
        new OwnSuffixes(state, rig.ledger, () -> new Federation(List.of(), List.of()), () -> false);
    return new SerialGuard(state, rig.ledger, waits, _ -> false, _ -> {});
  }
}
