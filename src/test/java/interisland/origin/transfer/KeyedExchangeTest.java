package interisland.origin.transfer;

import static interisland.origin.transfer.ExchangeRig.EARTH;
import static interisland.origin.transfer.ExchangeRig.KEY;
import static interisland.origin.transfer.ExchangeRig.SECRET;
import static interisland.origin.transfer.ExchangeRig.key;
import static interisland.origin.transfer.ExchangeRig.query;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.origin.transfer.ExchangeRig.Client;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Header;
import org.xbill.DNS.Message;
import org.xbill.DNS.OPTRecord;
import org.xbill.DNS.Opcode;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.TSIG;
import org.xbill.DNS.TSIGRecord;
import org.xbill.DNS.Type;
import org.xbill.DNS.Update;

class KeyedExchangeTest {
  private final ExchangeRig rig = new ExchangeRig();
  private final List<Message> applied = new ArrayList<>();

  KeyedExchangeTest() {
    rig.create(1, List.of());
    rig.updater =
        (message, _, _, _) -> {
          applied.add(message);
          return CompletableFuture.completedFuture(Rcode.NOERROR);
        };
  }

  private static Update update() {
    Update update = new Update(EARTH.toDnsjava());
    update.add(ExchangeRig.record("a.earth.", Type.A, "10.0.0.1").toDnsjava());
    return update;
  }

  private static byte[] signed(TSIG key) {
    Message update = update();
    key.apply(update, null);
    return update.toWire();
  }

  private static byte[] withMacOf(int length) {
    Message update = update();
    TSIGRecord full = KEY.generate(update, update.toWire(), 0, null);
    update.addRecord(
        new TSIGRecord(
            full.getName(),
            DClass.ANY,
            0,
            full.getAlgorithm(),
            full.getTimeSigned(),
            full.getFudge(),
            Arrays.copyOf(full.getSignature(), length),
            full.getOriginalID(),
            0,
            null),
        Section.ADDITIONAL);
    return update.toWire();
  }

  private TSIGRecord assertRejected(byte[] request, int error, int macBytes) throws IOException {
    Message reply = rig.ask(request);
    assertThat(reply.getRcode()).isEqualTo(Rcode.NOTAUTH);
    assertThat(reply.getTSIG().getError()).isEqualTo(error);
    assertThat(reply.getTSIG().getSignature()).hasSize(macBytes);
    assertThat(applied).isEmpty();
    return reply.getTSIG();
  }

  @Test
  void aKeyNeedsTheRightForTheZone() throws IOException {
    assertThat(rig.ask(update().toWire()).getRcode()).isEqualTo(Rcode.REFUSED);
    assertThat(rig.ask(query("earth.", Type.AXFR).toWire()).getRcode()).isEqualTo(Rcode.REFUSED);
    assertThat(rig.rcode(update(), key("mars."))).isEqualTo(Rcode.REFUSED);
    assertThat(rig.rcode(query("earth.", Type.AXFR), key("mars."))).isEqualTo(Rcode.REFUSED);
    assertThat(rig.rcode(update(), key("reader."))).isEqualTo(Rcode.REFUSED);
    assertThat(applied).isEmpty();
    assertThat(rig.rcode(query("earth.", Type.AXFR), key("reader."))).isEqualTo(Rcode.NOERROR);
    assertThat(rig.rcode(update(), KEY)).isEqualTo(Rcode.NOERROR);
    assertThat(applied).hasSize(1);
  }

  @Test
  void anUnknownKeyOrAWrongMacGetsAnUnsignedError() throws IOException {
    org.xbill.DNS.Name ops = Name.of("ops.").toDnsjava();
    assertRejected(signed(key("nobody.")), Rcode.BADKEY, 0);
    assertRejected(signed(new TSIG(TSIG.HMAC_SHA1, ops, SECRET)), Rcode.BADKEY, 0);
    assertRejected(signed(new TSIG(TSIG.HMAC_SHA256, ops, new byte[] {1})), Rcode.BADSIG, 0);
  }

  @Test
  void aWrongClockGetsASignedErrorWithBothTimes() throws IOException {
    Clock slow = Clock.offset(Clock.systemUTC(), Duration.ofMinutes(-6));
    byte[] request =
        signed(
            new TSIG(
                TSIG.HMAC_SHA256,
                Name.of("ops.").toDnsjava(),
                new SecretKeySpec(SECRET, "HmacSHA256"),
                slow));
    TSIGRecord error = assertRejected(request, Rcode.BADTIME, 32);
    assertThat(error.getTimeSigned()).isEqualTo(new Message(request).getTSIG().getTimeSigned());
    assertThat(error.getOther()).hasSize(6);
    Client client = new Client();
    rig.replica.await(rig.exchange.handle(request, client));
    byte[] reply = client.received.getFirst();
    TSIG asClient =
        new TSIG(
            TSIG.HMAC_SHA256,
            Name.of("ops.").toDnsjava(),
            new SecretKeySpec(SECRET, "HmacSHA256"),
            slow);
    assertThat(asClient.verify(new Message(reply), reply, new Message(request).getTSIG()))
        .isEqualTo(Rcode.NOERROR);
  }

  @Test
  void aShortenedMacIsNotAccepted() throws IOException {
    assertRejected(withMacOf(16), Rcode.BADTRUNC, 32);
    for (int length : List.of(0, 15, 33)) {
      assertThat(rig.ask(withMacOf(length)).getRcode()).isEqualTo(Rcode.FORMERR);
    }
    assertThat(applied).isEmpty();
  }

  @Test
  void aTsigMustBeLastAndAlone() throws IOException {
    Message early = update();
    KEY.apply(early, null);
    early.addRecord(new OPTRecord(1232, 0, 0), Section.ADDITIONAL);
    Message twice = update();
    KEY.apply(twice, null);
    KEY.apply(twice, null);
    for (Message request : List.of(early, twice)) {
      assertThat(rig.ask(request.toWire()).getRcode()).isEqualTo(Rcode.FORMERR);
    }
    assertThat(applied).isEmpty();
  }

  @Test
  void aForwarderMayChangeTheId() throws IOException {
    byte[] request = signed(KEY);
    request[0] ^= 1;
    Client client = new Client();
    rig.replica.await(rig.exchange.handle(request, client));
    Message reply = new Message(client.received.getFirst());
    assertThat(KEY.verify(reply, client.received.getFirst(), new Message(request).getTSIG()))
        .isEqualTo(Rcode.NOERROR);
    assertThat(reply.getRcode()).isEqualTo(Rcode.NOERROR);
    assertThat(reply.getHeader().getID()).isEqualTo(new Message(request).getHeader().getID());
  }

  @Test
  void anUpdateWhoseFateIsUnknownIsNotRefused() throws IOException {
    rig.updater =
        (_, _, _, _) ->
            CompletableFuture.failedFuture(new Refusal(Refusal.Reason.UNAVAILABLE, "no leader"));
    assertThat(rig.rcode(update(), KEY)).isEqualTo(Rcode.SERVFAIL);
  }

  @Test
  void aNotifyOfAZoneThatFollowsNoPrimaryIsNotAuthoritative() throws IOException {
    Message notify = query("earth.", Type.SOA);
    notify.getHeader().setOpcode(Opcode.NOTIFY);
    assertThat(rig.ask(notify.toWire()).getRcode()).isEqualTo(Rcode.NOTAUTH);
  }

  @Test
  void anAnswerThatItsSignatureWouldOverflowIsTruncated() throws IOException {
    Message request = query("earth.", Type.TXT);
    KEY.apply(request, null);
    Client udp = new Client();
    udp.tcp = false;
    rig.replica.await(
        rig.exchange.handleSigned(
            request.toWire(), udp, () -> CompletableFuture.completedFuture(new byte[500])));
    Message reply = new Message(udp.received.getFirst());
    assertThat(reply.getHeader().getFlag(Flags.TC)).isTrue();
    assertThat(KEY.verify(reply, udp.received.getFirst(), request.getTSIG()))
        .isEqualTo(Rcode.NOERROR);
  }

  @Test
  void aRefusedUpdateKeepsItsCodeWhenItsReasonDoesNotFit() throws IOException {
    rig.updater =
        (_, _, _, _) ->
            CompletableFuture.failedFuture(new Refusal(Refusal.Reason.INVALID, "é".repeat(500)));
    Message update = update();
    update.addRecord(new OPTRecord(512, 0, 0), Section.ADDITIONAL);
    Client udp = new Client();
    udp.tcp = false;
    Message reply = rig.ask(update, KEY, udp).getFirst();
    assertThat(reply.getHeader().getFlag(Flags.TC)).isTrue();
    assertThat(reply.getRcode()).isEqualTo(Rcode.FORMERR);
  }

  /** A client that takes no reply. */
  private static final class Deaf extends Client {
    @Override
    public CompletableFuture<?> send(byte[] message) {
      return new CompletableFuture<>();
    }
  }

  private static byte[] large(TSIG key, int type, byte[] data) {
    Message update = update();
    update.addRecord(
        org.xbill.DNS.Record.newRecord(EARTH.toDnsjava(), 65_280, DClass.IN, 60, data),
        Section.UPDATE);
    key.apply(update, null);
    byte[] bytes = update.toWire();
    int typeAt =
        bytes.length - update.getTSIG().toWire(Section.ADDITIONAL).length - data.length - 10;
    ByteBuffer.wrap(bytes).putChar(typeAt, (char) type);
    return bytes;
  }

  @Test
  void strangersTakeNothingFromThoseWhoHaveAKey() throws IOException {
    TSIG guessed = new TSIG(TSIG.HMAC_SHA256, Name.of("ops.").toDnsjava(), new byte[] {1});
    for (byte[] junk : List.of(update().toWire(), signed(key("nobody.")), signed(guessed))) {
      for (int i = 0; i < 20_000; i++) {
        var _ = rig.exchange.handle(junk, new Deaf());
      }
      assertThat(rig.rcode(update(), KEY)).isEqualTo(Rcode.NOERROR);
    }
  }

  @Test
  void aStrangerIsRefusedWithoutATurnOfTheLoop() throws IOException {
    byte[] rootNames = Arrays.copyOf(new byte[] {1, 2, 0, 1, 'A', 'B'}, 64_000);
    Client stranger = new Client();
    assertThat(rig.exchange.handle(large(KEY, Type.HIP, rootNames), stranger)).isDone();
    assertThat(new Header(stranger.received.getFirst()).getRcode()).isEqualTo(Rcode.NOTAUTH);
  }

  @Test
  void aKeyHolderWhoTakesNoReplyShutsOutNobody() throws IOException {
    byte[] request = large(KEY, 65_280, new byte[64_000]);
    for (int i = 0; i < 600; i++) {
      var _ = rig.exchange.handle(request, new Deaf());
      assertThat(rig.rcode(update(), KEY)).isEqualTo(Rcode.NOERROR);
    }
    assertThat(applied).hasSize(1200);
  }

  @Test
  void requestsThatAwaitTheirRepliesAreBounded() throws IOException {
    rig.updater = (_, _, _, _) -> new CompletableFuture<>();
    byte[] request = large(KEY, 65_280, new byte[64_000]);
    for (int i = 0; i < 600; i++) {
      var _ = rig.exchange.handle(request, new Client());
    }
    assertThat(rig.ask(signed(KEY)).getRcode()).isEqualTo(Rcode.REFUSED);
    Client udp = new Client();
    udp.tcp = false;
    var _ = rig.exchange.handle(signed(KEY), udp);
    assertThat(new Message(udp.received.getFirst()).getRcode())
        .as("it may be a repeat")
        .isEqualTo(Rcode.SERVFAIL);
  }

  @Test
  void aKeysNameMayPointIntoTheRecordsBeforeIt() throws IOException {
    Update update = update();
    update.add(ExchangeRig.record("ops.", Type.A, "10.0.0.2").toDnsjava());
    update.addRecord(new OPTRecord(1232, 0, 0), Section.ADDITIONAL);
    update.setTSIG(KEY);
    Message reply = rig.ask(update.toWire(Message.MAXLENGTH));
    assertThat(reply.getRcode()).isEqualTo(Rcode.NOERROR);
    assertThat(reply.getOPT()).isNotNull();
  }

  @Test
  void damagedRequestsGetOneReplyAndChangeNothing() throws IOException {
    Random random = new Random(1);
    Rr intended = Rr.of(update().getSection(Section.UPDATE).getFirst());
    for (int i = 0; i < 5000; i++) {
      byte[] request = signed(KEY);
      request[random.nextInt(request.length)] = (byte) random.nextInt();
      int length = random.nextBoolean() ? request.length : random.nextInt(12, request.length);
      assertThat(rig.ask(Arrays.copyOf(request, length)).getHeader().getFlag(Flags.QR)).isTrue();
    }
    assertThat(applied)
        .allMatch(message -> Rr.of(message.getSection(Section.UPDATE).getFirst()).equals(intended));
  }
}
