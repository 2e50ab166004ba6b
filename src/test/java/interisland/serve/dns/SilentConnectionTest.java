package interisland.serve.dns;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.time.Scheduler;
import interisland.cluster.state.LocalReplica;
import interisland.dns.Rr;
import interisland.origin.update.Sender;
import interisland.origin.update.Transaction;
import interisland.origin.update.UpdateSubject;
import interisland.origin.update.Updater;
import interisland.ticket.Island;
import interisland.zone.ZoneInfo;
import interisland.zone.ZoneTables;
import interisland.zone.file.RecordText;
import interisland.zone.journal.StoredLedger;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Clock;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.TSIG;
import org.xbill.DNS.Update;

/** A signed update that comes on a TCP connection after a silence. */
@Timeout(60)
class SilentConnectionTest {
  private static final Rr RECORD = RecordText.parse("a.earth. 60 A 192.0.2.1");

  private final LocalReplica replica =
      new LocalReplica("earth", new ZoneTables(), new Scheduler(), System::currentTimeMillis);

  @ParameterizedTest
  @ValueSource(ints = {0, 4, 40})
  void oneThatLayThereUndoesNothingThoughItsClockIsFastAndANewOneIsTaken(int leadS)
      throws Exception {
    Updater updater = updater();
    try (SocketIsland island = new SocketIsland(1);
        Socket stalled = DnsClient.tcp(island.nodes.getFirst().address())) {
      InetSocketAddress gateway = island.nodes.getFirst().address();
      island.updates =
          (message, arrival, inTime, permit) ->
              finished(() -> updater.update(message, arrival, inTime, permit));
      byte[] signed = signed(leadS);
      Thread.sleep(1500);
      var deletion = new Transaction(SocketIsland.EARTH, List.of(RECORD), List.of());
      var sender = new Sender(1, 1, () -> Sender.Heard.ALWAYS);
      finished(() -> updater.apply(List.of(deletion), () -> {}, sender)).join();
      Thread.sleep(2500);
      DnsClient.send(stalled, signed);

      assertThat(DnsClient.receive(stalled).getRcode()).isEqualTo(Rcode.SERVFAIL);
      assertThat(records()).isEmpty();
      assertThat(DnsClient.overTcp(gateway, signed(leadS)).getRcode()).isEqualTo(Rcode.NOERROR);
      assertThat(records()).containsExactly(RECORD);
    }
  }

  private Updater updater() {
    var ledger = new StoredLedger(replica.state.store(), replica.state.zones());
    var subject = replica.state.add(new UpdateSubject(replica.state, ledger, _ -> false));
    var info = new ZoneInfo("earth", 1000, ZoneInfo.WITH_ORIGIN);
    replica.entry(() -> ledger.create(Island.build("earth.", 1), info, LocalReplica.EPOCH));
    return new Updater(subject, replica);
  }

  /** The replica has no thread of its own, so each caller runs it. */
  private synchronized <T> CompletableFuture<T> finished(Supplier<CompletableFuture<T>> work) {
    CompletableFuture<T> result = work.get();
    replica.await(result.handle((_, _) -> true));
    return result;
  }

  private synchronized List<Rr> records() {
    return replica.latest().zones().get(SocketIsland.EARTH).at(RECORD.owner());
  }

  private static byte[] signed(int leadS) {
    Update update = new Update(SocketIsland.EARTH.toDnsjava());
    update.add(RECORD.toDnsjava());
    String[] key = SocketIsland.KEY.split(":", -1);
    var secret = new SecretKeySpec(Base64.getDecoder().decode(key[2]), "HmacSHA256");
    Clock clock = Clock.offset(Clock.systemUTC(), Duration.ofSeconds(leadS));
    update.setTSIG(new TSIG(TSIG.HMAC_SHA256, Name.fromConstantString(key[1]), secret, clock));
    return update.toWire(Message.MAXLENGTH);
  }
}
