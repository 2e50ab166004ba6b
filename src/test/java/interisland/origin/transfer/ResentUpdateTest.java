package interisland.origin.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.KnownBug;
import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import interisland.cluster.state.IslandState;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.origin.transfer.ExchangeRig.Client;
import interisland.origin.update.Editor;
import interisland.origin.update.Sender;
import interisland.origin.update.Transaction;
import interisland.origin.update.UpdateSubject;
import interisland.origin.update.Updater;
import interisland.zone.ZoneInfo;
import interisland.zone.file.RecordText;
import interisland.zone.file.ZoneFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.TSIG;
import org.xbill.DNS.Type;
import org.xbill.DNS.Update;

class ResentUpdateTest {
  private static final InetAddress CLIENT = InetAddress.getLoopbackAddress();
  private static final InetAddress OTHER = InetAddress.ofLiteral("127.0.0.2");
  private static final long RETRY_MS = 3000;
  private static final Name PRINTER = Name.of("printer.earth.");

  private final ExchangeRig rig = new ExchangeRig();
  private final IslandState state = rig.replica.state;
  private final UpdateSubject subject = state.add(new UpdateSubject(state, rig.ledger, _ -> false));
  private int ids;
  private String keyName = "ops.";

  @BeforeEach
  void createZone() {
    String text = "$ORIGIN earth.\n@ 60 SOA ns a 1 1 1 1 1\n NS ns\nd DNAME new.";
    ZoneInfo info = new ZoneInfo("earth", 1, ZoneInfo.WITH_ORIGIN);
    rig.replica.entry(() -> rig.ledger.create(ZoneFiles.parse(text, "earth."), info, 1));
    state.keep(() -> {}, rig.ledger::reload);
    rig.updater = new Updater(subject, rig.replica)::update;
  }

  @Test
  void aRepeatUndoesNoLaterUpdateThoughItComesToAnotherGateway(@TempDir Path folder)
      throws IOException {
    byte[] first = moveTo(1);
    assertThat(send(first, udp())).isEqualTo(Rcode.NOERROR);
    assertThat(send(moveTo(2), udp())).isEqualTo(Rcode.NOERROR);
    rig.replica.restart(folder);
    rig.updater = new Updater(subject, rig.replica)::update;
    rig.now += RETRY_MS;
    // They may be a third update, which must not be acknowledged unless it is applied.
    assertThat(send(first, udp())).isEqualTo(Rcode.SERVFAIL);
    first[0]++; // the MAC does not cover the header's ID
    assertThat(send(first, new Client())).isEqualTo(Rcode.SERVFAIL);
    assertThat(printer()).containsExactly(address(2));
    assertThat(serial()).isEqualTo(3);
  }

  @Test
  void aDatagramBehindALateQueueFailsAtOnceAndAConnectionWaits() throws IOException {
    rig.loop.pause();
    for (int i = 0; i < 100; i++) {
      var _ = rig.exchange.handle(moveTo(i), udp());
    }
    rig.scheduler.runFor(90);
    var inTime = rig.exchange.handle(moveTo(100), udp());
    rig.scheduler.runFor(20);
    Client late = udp();
    assertThat(rig.exchange.handle(moveTo(101), late)).isDone();
    assertThat(new Message(late.received.getFirst()).getRcode()).isEqualTo(Rcode.SERVFAIL);
    assertThat(inTime).isNotDone();
    assertThat(rig.exchange.handle(moveTo(102), new Client())).isNotDone();

    rig.loop.resume();
    rig.scheduler.runFor(1000);
    assertThat(serial()).isEqualTo(1 + 102);
    assertThat(send(moveTo(103), udp())).isEqualTo(Rcode.NOERROR);
  }

  @Test
  void aRepeatGetsItsFirstReplyWhileThatIsTrue() throws IOException {
    Consumer<Update> guarded =
        update -> {
          update.absent(PRINTER.toDnsjava());
          update.add(address(1).toDnsjava());
        };
    byte[] taken = signed(guarded);
    byte[] failed = signed(guarded);
    byte[] refused = signed(update -> update.add(record("a.d.earth. 1 TXT x")));
    for (int round = 0; round < 2; round++) {
      assertThat(List.of(send(taken, udp()), send(failed, udp()), send(refused, udp())))
          .containsExactly(Rcode.NOERROR, Rcode.YXDOMAIN, Rcode.FORMERR);
      rig.now += RETRY_MS;
    }
    send(signed(update -> update.delete(PRINTER.toDnsjava())), udp());
    send(signed(update -> update.delete(Name.of("d.earth.").toDnsjava())), udp());
    assertThat(List.of(send(taken, udp()), send(failed, udp()), send(refused, udp())))
        .containsExactly(Rcode.SERVFAIL, Rcode.SERVFAIL, Rcode.FORMERR);
    assertThat(serial()).isEqualTo(4);
  }

  @Test
  void bytesThatMayBeANewUpdateAreNeitherAppliedNorFalselyAcknowledged() throws IOException {
    byte[] first = moveTo(1);
    byte[] guarded = signed(update -> update.present(PRINTER.toDnsjava(), Type.TXT));
    assertThat(send(first, udp())).isEqualTo(Rcode.NOERROR);
    assertThat(send(guarded, udp())).isEqualTo(Rcode.NXRRSET);
    rig.now += 1500;
    assertThat(send(first, udp())).as("its edits stand").isEqualTo(Rcode.NOERROR);
    assertThat(send(guarded, udp())).isEqualTo(Rcode.NXRRSET);
    send(moveTo(2), udp());
    assertThat(send(first, udp())).isEqualTo(Rcode.SERVFAIL);
    assertThat(send(first, new Client())).isEqualTo(Rcode.SERVFAIL);
    assertThat(printer()).containsExactly(address(2));
    send(signed(update -> update.add(record(PRINTER + " 1 TXT x"))), udp());
    assertThat(send(guarded, udp())).isEqualTo(Rcode.SERVFAIL);
    rig.now += 3000;
    assertThat(send(first, udp())).as("the refused one, sent again").isEqualTo(Rcode.SERVFAIL);
    assertThat(serial()).isEqualTo(4);
  }

  @Test
  void aRepeatOnAForwardersConnectionUndoesNothing() throws IOException {
    byte[] first = moveTo(1);
    Client forwarder = new Client();
    send(first, forwarder);
    assertThat(send(first, forwarder)).isEqualTo(Rcode.NOERROR);
    send(moveTo(2), forwarder);
    assertThat(send(first, new Client())).isEqualTo(Rcode.SERVFAIL);
    assertThat(send(first, forwarder)).isEqualTo(Rcode.SERVFAIL);
    assertThat(printer()).containsExactly(address(2));
  }

  @Test
  void aRepeatDoesNotConfirmAPrerequisiteThatAnotherUpdateEnded() throws IOException {
    byte[] test = signed(update -> update.absent(PRINTER.toDnsjava()));
    byte[] guarded =
        signed(
            update -> {
              update.absent(PRINTER.toDnsjava());
              update.add(record("a.earth. 1 TXT x"));
            });
    for (int round = 0; round < 2; round++) {
      assertThat(List.of(send(test, udp()), send(guarded, udp()))).containsOnly(Rcode.NOERROR);
    }
    send(moveTo(1), udp());
    assertThat(List.of(send(test, udp()), send(guarded, udp()))).containsOnly(Rcode.SERVFAIL);
  }

  @Test
  void aRepeatThatOutwaitsItsReceiptIsNotApplied() throws IOException {
    byte[] first = moveTo(1);
    send(first, udp());
    send(moveTo(2), udp());
    var paused =
        rig.updater.update(
            new Message(first),
            new Updater.Arrival(CLIENT, Updater.NO_CONNECTION, 0, Editor.UNKNOWN),
            () -> {
              rig.now = Duration.ofMinutes(16).toMillis();
              unsignedUpdate();
              return true;
            },
            () -> {});
    assertThatThrownBy(() -> rig.replica.await(paused)).hasMessageContaining("too long");
    var expired =
        rig.updater.update(
            new Message(first),
            new Updater.Arrival(CLIENT, Updater.NO_CONNECTION, 0, Editor.UNKNOWN),
            () -> false,
            () -> {});
    assertThatThrownBy(() -> rig.replica.await(expired)).hasMessageContaining("too long");
    assertThat(printer()).containsExactly(address(2));
  }

  @Test
  void afterAPauseOnlyAFreshlySignedUpdateIsApplied() throws IOException {
    byte[] acknowledged = moveTo(1);
    byte[] abandoned = moveTo(2);
    send(acknowledged, udp());
    rig.wasPaused = true;
    rig.wallTime = new Message(abandoned).getTSIG().getTimeSigned().plusSeconds(5);
    assertThat(send(abandoned, udp())).isEqualTo(Rcode.SERVFAIL);
    assertThat(send(acknowledged, udp())).isEqualTo(Rcode.NOERROR);
    assertThat(printer()).containsExactly(address(1));

    byte[] fresh = moveTo(3);
    rig.wallTime = new Message(fresh).getTSIG().getTimeSigned();
    assertThat(send(fresh, udp())).isEqualTo(Rcode.NOERROR);
    assertThat(printer()).containsExactly(address(3));
  }

  @Test
  void receiptsOutlastTheirSignaturesAndThenGo(@TempDir Path folder) throws IOException {
    send(moveTo(1), udp());
    rig.replica.restart(folder);
    rig.now = Duration.ofMinutes(11).toMillis();
    unsignedUpdate();
    assertThat(rows()).as("a receipt and a time of signing, each with its minute").hasSize(4);
    rig.now = Duration.ofMinutes(16).toMillis();
    unsignedUpdate();
    assertThat(rows()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {-200, -61, 0, 59, 200})
  void aDelayedUpdateDoesNotUndoItsClientsLaterOne(int skewS, @TempDir Path folder)
      throws IOException {
    assertThat(send(at(skewS + 2, update -> update.delete(PRINTER.toDnsjava())), udp())).isZero();
    rig.replica.restart(folder);

    assertThat(send(moveAt(skewS, 1), udp())).isEqualTo(Rcode.SERVFAIL);
    assertThat(send(moveAt(skewS - 70, 1), new Client())).isEqualTo(Rcode.SERVFAIL);
    assertThat(printer()).isEmpty();
    assertThat(send(at(skewS, update -> update.add(record("b.earth. 60 TXT b"))), udp())).isZero();
    assertThat(send(moveAt(skewS + 1, 2), udp())).as("sent together").isZero();
    assertThat(send(moveAt(skewS, 1), udp())).isEqualTo(Rcode.SERVFAIL);
  }

  @Test
  void aHostWithASlowClockSharesANameOnceItsLagHasPassed() throws IOException {
    Client slow = udp();
    slow.address = OTHER;

    assertThat(send(moveAt(0, 1), udp())).isZero();
    assertThat(send(moveAt(-40, 2), slow)).isEqualTo(Rcode.SERVFAIL);
    assertThat(send(at(-40, update -> update.add(record("b.earth. 60 TXT b"))), slow)).isZero();
    pass(41);
    assertThat(send(moveAt(-40, 2), slow)).isZero();
    assertThat(send(moveAt(-40, 3), connectionOf(slow))).isZero();
    assertThat(printer()).containsExactly(address(3));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateUpdateUndoesNoOtherHostsChangeHoweverNewItsConnection(boolean tcp) throws IOException {
    byte[] delayed = moveAt(0, 1);
    pass(3);
    deleteByHttp(OTHER);
    pass(3);

    assertThat(send(delayed, tcp ? new Client() : udp())).isEqualTo(Rcode.SERVFAIL);
    assertThat(printer()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void norWhatItsHostSignedWithinASecond(int laterS) throws IOException {
    byte[] delayed = moveAt(0, 1);
    pass(laterS);
    assertThat(send(moveAt(0, 2), udp())).isZero();
    pass(10);

    assertThat(send(delayed, udp())).isEqualTo(Rcode.SERVFAIL);
    assertThat(printer()).containsExactly(address(2));
  }

  @Test
  void butAConnectionKeepsItsOwnUpdatesInOrder() throws IOException {
    Client client = new Client();
    byte[] second = moveAt(0, 2);
    assertThat(send(moveAt(0, 1), client)).isZero();
    pass(10);

    assertThat(send(second, client)).isZero();
  }

  @Test
  void allThatLayInAConnectionThroughItsSilenceFails() throws IOException {
    Client stalled = new Client();
    deleteByHttp(OTHER);
    stalled.silenceMs = 10_000;

    for (int signedS = -9; signedS <= -3; signedS += 3) {
      assertThat(send(moveAt(signedS, 1), stalled)).isEqualTo(Rcode.SERVFAIL);
    }
    assertThat(printer()).isEmpty();
    assertThat(send(moveAt(0, 2), stalled)).as("signed after the silence").isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {-40, 40})
  void aWrongClockThatWritesAfterASilenceIsTaken(int skewS) throws IOException {
    Client client = new Client();
    assertThat(send(moveAt(skewS, 1), client)).isZero();
    pass(5);
    client.silenceMs = 5000;

    assertThat(send(moveAt(skewS, 2), client)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {-40, 40})
  void butNotWhatLayInItsUsedConnection(int skewS) throws IOException {
    Client client = new Client();
    assertThat(send(moveAt(skewS, 1), client)).isZero();
    for (int stall = 0; stall < 2; stall++) {
      byte[] held = moveAt(skewS, 1);
      pass(3);
      deleteByHttp(OTHER);
      pass(2);
      client.silenceMs = 5000;

      assertThat(send(held, client)).isEqualTo(Rcode.SERVFAIL);
      assertThat(printer()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-200, 0, 200})
  void aDelayedDatagramDoesNotUndoItsHostsLaterUpdateByAnotherKey(int skewS) throws IOException {
    byte[] delayed = moveAt(skewS, 1);
    keyName = "other.";
    assertThat(send(at(skewS + 2, update -> update.delete(PRINTER.toDnsjava())), udp())).isZero();

    assertThat(send(delayed, udp())).isEqualTo(Rcode.SERVFAIL);
    assertThat(printer()).isEmpty();
  }

  @Test
  void norItsLaterOneByHttp() throws IOException {
    byte[] delayed = moveAt(0, 1);
    byte[] otherName = at(0, update -> update.add(record("b.earth. 60 TXT b")));
    pass(3);
    deleteByHttp(CLIENT);
    pass(3);

    assertThat(send(delayed, udp())).isEqualTo(Rcode.SERVFAIL);
    assertThat(printer()).isEmpty();
    assertThat(send(otherName, udp())).isZero();
    assertThat(send(moveAt(0, 2), udp())).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {-100, 100, 900})
  void norAChangeInTheSecondOfItsSigning(int afterMs) throws IOException {
    byte[] delayed = moveAt(0, 1);
    pass(1);
    rig.now += afterMs - 1000;
    deleteByHttp(OTHER);
    rig.now -= afterMs - 1000;
    pass(3);

    assertThat(send(delayed, udp())).isEqualTo(afterMs < 0 ? Rcode.NOERROR : Rcode.SERVFAIL);
  }

  @ParameterizedTest
  @CsvSource({"6, 600", "200, 600", "6, 7200", "200, 7200"})
  void aFastClockThatHasShownItsLeadIsDatedByThat(int leadS, int quietS) throws IOException {
    assertThat(send(moveAt(leadS, 2), udp())).isZero();
    pass(quietS);
    List<byte[]> burst = List.of(moveAt(leadS, 1), moveAt(leadS, 1), moveAt(leadS, 1));
    pass(3);
    deleteByHttp(CLIENT);
    pass(3);

    for (byte[] delayed : burst) {
      assertThat(send(delayed, udp())).isEqualTo(Rcode.SERVFAIL);
    }
    assertThat(send(moveAt(leadS, 3), udp())).isZero();
  }

  @ParameterizedTest
  @CsvSource({"120, 0, 0, 0", "20, 0, 0, 2", "120, 60, 3600, 2"})
  void aClockThatIsSetBackIsBelievedAtItsSecondUpdate(int leadS, int nextS, int quietS, int apartS)
      throws IOException {
    assertThat(send(at(leadS, update -> update.add(record("b.earth. 60 TXT b"))), udp())).isZero();
    pass(quietS);
    deleteByHttp(OTHER);
    pass(4);

    assertThat(send(moveAt(nextS, 1), udp())).isEqualTo(Rcode.SERVFAIL);
    pass(apartS);
    assertThat(send(moveAt(nextS, 1), udp())).isZero();
  }

  @Test
  @KnownBug("fast-clock-datagram")
  void thoughItsClockIsFast() throws IOException {
    byte[] delayed = moveAt(6, 1);
    pass(3);
    deleteByHttp(CLIENT);
    pass(3);

    assertThat(send(delayed, udp())).as("fast-clock-datagram").isEqualTo(Rcode.SERVFAIL);
  }

  @ParameterizedTest
  @ValueSource(ints = {-40, 0, 40})
  void whatLayInANewConnectionUndoesNothingThoughItStallsTwice(int skewS) throws IOException {
    Client stalled = new Client();
    byte[] first = moveAt(skewS, 1);
    pass(5);
    deleteByHttp(OTHER);
    stalled.silenceMs = 5000;
    assertThat(send(first, stalled)).isEqualTo(Rcode.SERVFAIL);
    byte[] second = moveAt(skewS, 2);
    pass(5);
    deleteByHttp(OTHER);
    stalled.silenceMs = 5000;

    assertThat(send(second, stalled)).isEqualTo(Rcode.SERVFAIL);
    assertThat(printer()).isEmpty();
    pass(Math.max(0, -skewS));
    assertThat(send(moveAt(skewS, 3), new Client())).as("on a new connection").isZero();
  }

  @Test
  void aStallThatHidesAClocksLeadIsSeenOnItsConnection() throws IOException {
    Client stalled = new Client();
    byte[] held = moveAt(5, 1);
    pass(3);
    deleteByHttp(OTHER);
    pass(2);
    stalled.silenceMs = 5000;

    assertThat(send(held, stalled)).isEqualTo(Rcode.SERVFAIL);
    assertThat(printer()).isEmpty();
  }

  /** As a DHCP server on the gateway's machine does, after an operator has deleted its record. */
  @Test
  void aTimelyDatagramFollowsItsHostsChangeByHttp() throws IOException {
    assertThat(send(moveAt(0, 1), udp())).isZero();
    deleteByHttp(CLIENT);
    pass(60);

    assertThat(send(moveAt(0, 2), udp())).isZero();
  }

  private void pass(int seconds) {
    rig.scheduler.runFor(seconds * 1000L);
    rig.now += seconds * 1000L;
    rig.wallTime = rig.wallTime.plusSeconds(seconds);
  }

  private void deleteByHttp(InetAddress from) {
    var deletion = new Transaction(ExchangeRig.EARTH, List.of(address(1)), List.of());
    var sender = new Sender(1, Sender.hostOf(from), () -> Sender.Heard.ALWAYS);
    var updater = new Updater(subject, rig.replica);
    assertThat(rig.replica.await(updater.apply(List.of(deletion), () -> {}, sender)).count())
        .isOne();
  }

  private static Client connectionOf(Client other) {
    Client client = new Client();
    client.address = other.address;
    return client;
  }

  private byte[] moveAt(int seconds, int host) {
    return at(seconds, update -> update.replace(address(host).toDnsjava()));
  }

  /** Signs by a clock that is so far ahead of the gateway's, which stands still. */
  private byte[] at(int seconds, Consumer<Update> filling) {
    if (rig.wallTime == null) {
      rig.wallTime = Instant.now().truncatedTo(ChronoUnit.MINUTES);
    }
    Update update = new Update(ExchangeRig.EARTH.toDnsjava());
    update.getHeader().setID(++ids);
    filling.accept(update);
    update.setTSIG(
        new TSIG(
            TSIG.HMAC_SHA256,
            Name.of(keyName).toDnsjava(),
            new SecretKeySpec(ExchangeRig.SECRET, "HmacSHA256"),
            Clock.fixed(rig.wallTime.plusSeconds(seconds), ZoneOffset.UTC)));
    return update.toWire(Message.MAXLENGTH);
  }

  private void unsignedUpdate() {
    rig.replica.await(
        rig.updater.update(
            new Update(ExchangeRig.EARTH.toDnsjava()),
            new Updater.Arrival(CLIENT, Updater.NO_CONNECTION, 0, Editor.UNKNOWN),
            () -> true,
            () -> {}));
  }

  private List<Page.Row> rows() {
    List<Page.Row> rows = new ArrayList<>();
    Page.walk(state.store(), new byte[] {(byte) Keyspace.UPDATE.code()}, rows::add);
    rows.removeIf(row -> row.key()[1] == 7 || row.key()[1] == 8); // LastChangesTest sees to these
    return rows;
  }

  private byte[] moveTo(int host) {
    return signed(update -> update.replace(address(host).toDnsjava()));
  }

  private byte[] signed(Consumer<Update> filling) {
    Update update = new Update(ExchangeRig.EARTH.toDnsjava());
    update.getHeader().setID(++ids);
    filling.accept(update);
    update.setTSIG(ExchangeRig.KEY);
    return update.toWire(Message.MAXLENGTH);
  }

  private int send(byte[] request, Client client) throws IOException {
    rig.replica.await(rig.exchange.handle(request, client));
    return new Message(client.received.getLast()).getRcode();
  }

  private static Client udp() {
    Client client = new Client();
    client.tcp = false;
    return client;
  }

  private static Rr address(int host) {
    return RecordText.parse(PRINTER + " 60 A 10.0.0." + host);
  }

  private static org.xbill.DNS.Record record(String text) {
    return RecordText.parse(text).toDnsjava();
  }

  private List<Rr> printer() {
    return rig.replica.latest().zones().get(ExchangeRig.EARTH).at(PRINTER);
  }

  private int serial() {
    return Serials.of(rig.replica.latest().zones().get(ExchangeRig.EARTH).soa());
  }
}
