package interisland.origin.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.time.Scheduler;
import interisland.cluster.state.LocalReplica;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.dns.ZonePattern;
import interisland.dns.access.Access;
import interisland.dns.access.Grant;
import interisland.dns.access.Notifications;
import interisland.dns.access.Right;
import interisland.dns.access.SignedRequests;
import interisland.dns.access.TsigKey;
import interisland.origin.serial.OwnSerials;
import interisland.zone.Zone;
import interisland.zone.ZoneBuilder;
import interisland.zone.ZoneInfo;
import interisland.zone.ZoneTables;
import interisland.zone.journal.Draft;
import interisland.zone.journal.StoredLedger;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.TSIG;
import org.xbill.DNS.Type;

/** An exchange over a one-node island that holds {@code earth.}, and a client of it. */
final class ExchangeRig {
  static final Name EARTH = Name.of("earth.");
  static final byte[] SECRET = new byte[32];
  static final TSIG KEY = key("ops.");

  long now;
  boolean wasPaused;

  /** Null for the real time. */
  Instant wallTime;

  final Scheduler scheduler = new Scheduler();
  final Scheduler.Host loop = scheduler.newHost();
  final LocalReplica replica =
      new LocalReplica("earth", new ZoneTables(), scheduler, () -> this.now);
  final StoredLedger ledger = new StoredLedger(replica.state.store(), replica.state.zones());
  KeyedExchange.Updates updater = (_, _, _, _) -> CompletableFuture.completedFuture(Rcode.NOERROR);
  final Transfers transfers =
      new Transfers(
          replica,
          ledger,
          new OwnSerials(replica.state, ledger)::isReused,
          replica.state.loop(),
          replica.state.background());
  final KeyedExchange exchange =
      new KeyedExchange(
          new Access(
              List.of(),
              List.of(
                  key("ops.", Grant.everything("ops.")),
                  key("other.", Grant.everything("other.")),
                  key(
                      "mars.",
                      new Grant(
                          "mars.", EnumSet.allOf(Right.class), List.of(ZonePattern.of("mars.")))),
                  key(
                      "reader.",
                      new Grant("reader.", Set.of(Right.TRANSFER), List.of(ZonePattern.ALL)))),
              List.of()),
          (_, _) -> false,
          (message, arrival, inTime, permit) -> updater.update(message, arrival, inTime, permit),
          transfers,
          Notifications.NONE,
          loop,
          () -> this.wallTime == null ? Instant.now() : this.wallTime,
          () -> this.wasPaused,
          new Random(1));

  /** Collects replies. */
  static class Client implements SignedRequests.Replies {
    final List<byte[]> received = new ArrayList<>();
    boolean tcp = true;
    InetAddress address = InetAddress.getLoopbackAddress();
    long silenceMs;

    @Override
    public long silenceMs() {
      return silenceMs;
    }

    @Override
    public InetAddress client() {
      return address;
    }

    @Override
    public boolean overTcp() {
      return tcp;
    }

    @Override
    public CompletableFuture<?> send(byte[] message) {
      received.add(message);
      return CompletableFuture.completedFuture(message);
    }
  }

  static TSIG key(String name) {
    return new TSIG(TSIG.HMAC_SHA256, Name.of(name).toDnsjava(), SECRET);
  }

  private static TsigKey key(String name, Grant grant) {
    return new TsigKey(Name.of(name), Name.of("hmac-sha256"), SECRET, grant);
  }

  static Rr record(String owner, int type, String data) {
    try {
      return Rr.of(
          org.xbill.DNS.Record.fromString(
              Name.of(owner).toDnsjava(), type, DClass.IN, 60, data, org.xbill.DNS.Name.root));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static Rr soa(int serial) {
    return Serials.with(record("earth.", Type.SOA, "ns.earth. ops.earth. 0 1 1 1 1"), serial);
  }

  static Zone zone(int serial, List<Rr> records) {
    ZoneBuilder builder = new ZoneBuilder(EARTH);
    builder.add(soa(serial));
    builder.add(record("earth.", Type.NS, "ns.earth."));
    records.forEach(builder::add);
    return builder.finish();
  }

  void create(int serial, List<Rr> records) {
    replica.entry(() -> ledger.create(zone(serial, records), new ZoneInfo("earth", 1000, 0), 1));
  }

  void change(int serial, List<Rr> deletes, List<Rr> adds) {
    replica.entry(
        () -> {
          Draft draft = ledger.draft(EARTH);
          draft.apply(new Delta(soa(serial), deletes, adds));
          ledger.commit(draft);
        });
  }

  static Message query(String name, int type) {
    return Message.newQuery(
        org.xbill.DNS.Record.newRecord(Name.of(name).toDnsjava(), type, DClass.IN));
  }

  static Message ixfr(int serial) {
    Message query = query("earth.", Type.IXFR);
    query.addRecord(soa(serial).toDnsjava(), Section.AUTHORITY);
    return query;
  }

  /** Sends a request as it is, and gives the first reply. */
  Message ask(byte[] request) throws IOException {
    Client client = new Client();
    replica.await(exchange.handle(request, client));
    return new Message(client.received.getFirst());
  }

  /** Signs a request, and gives its replies once each one's signature is verified. */
  List<Message> ask(Message request, TSIG key, Client client) throws IOException {
    key.apply(request, null);
    replica.await(exchange.handle(request.toWire(), client));
    TSIG.StreamVerifier verifier = new TSIG.StreamVerifier(key, request.getTSIG());
    List<Message> replies = new ArrayList<>();
    for (byte[] bytes : client.received) {
      Message reply = new Message(bytes);
      assertThat(reply.getTSIG()).isNotNull();
      assertThat(verifier.verify(reply, bytes)).isEqualTo(Rcode.NOERROR);
      replies.add(reply);
    }
    return replies;
  }

  int rcode(Message request, TSIG key) throws IOException {
    return ask(request, key, new Client()).getLast().getRcode();
  }

  List<Rr> transfer(Message request, Client client) throws IOException {
    return ask(request, KEY, client).stream()
        .flatMap(reply -> reply.getSection(Section.ANSWER).stream())
        .map(Rr::of)
        .toList();
  }

  List<Rr> transfer(Message request) throws IOException {
    return transfer(request, new Client());
  }
}
