package interisland.simulation;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.external.xfr.Dialer;
import interisland.external.xfr.ScriptedDialer;
import interisland.external.xfr.Server;
import interisland.zone.file.RecordText;
import java.net.InetAddress;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/**
 * The ordinary DNS servers beside each island: a primary, a resolver that passes every query to the
 * island's own gateways, and one that has an address for every name. Their addresses only tell them
 * apart, and no socket is opened.
 */
final class Servers {
  static final Server PRIMARY = new Server("10.0.0.53", 53, null);
  static final Server RESOLVER = new Server("10.0.0.54", 53, null);
  static final Server INTERNET = new Server("10.0.0.55", 53, null);

  private static final long TIMEOUT_MS = 500;

  /** The primary's zones, each with its SOA first. */
  final Map<Name, List<Rr>> primary = new HashMap<>();

  private final SideZones zones;

  Servers(SideZones zones) {
    this.zones = zones;
  }

  Dialer dialer(Site site) {
    return new Dialer() {
      @Override
      public int newId() {
        return zones.random.nextInt(1 << 16);
      }

      @Override
      public CompletableFuture<byte[]> overUdp(Server server, byte[] request, boolean asServer) {
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        zones.world.outside.schedule(
            TIMEOUT_MS, () -> reply.completeExceptionally(new SocketTimeoutException("no reply")));
        zones.world.outside.schedule(
            zones.random.nextInt(20),
            () -> {
              if (server.equals(PRIMARY)) {
                reply.complete(transfer(Reply.parse(request)).toWire());
              } else if (server.equals(INTERNET)) {
                reply.complete(address(Reply.parse(request), "192.0.2.1").toWire());
              } else {
                resolve(site, request, reply);
              }
            });
        return reply;
      }

      @Override
      public CompletableFuture<?> overTcp(Server server, byte[] request, Predicate<byte[]> reader) {
        return overUdp(server, request, false).thenApply(reader::test);
      }
    };
  }

  /** The reply of a resolver to which every name has this address, and nothing else. */
  static Message address(Message request, String address) {
    var question = request.getQuestion();
    List<Rr> records =
        question.getType() == Type.A
            ? List.of(RecordText.parse(question.getName() + " 86400 IN A " + address))
            : List.of();
    Message reply = ScriptedDialer.reply(request, Rcode.NOERROR, records);
    reply.getHeader().setFlag(Flags.RA);
    return reply;
  }

  /** An IXFR is answered with the whole zone. */
  private Message transfer(Message request) {
    List<Rr> zone = primary.get(Name.of(request.getQuestion().getName()));
    if (zone == null) {
      return ScriptedDialer.reply(request, Rcode.REFUSED, List.of());
    }
    List<Rr> answer =
        new ArrayList<>(request.getQuestion().getType() == Type.SOA ? List.of() : zone);
    answer.add(zone.getFirst());
    return ScriptedDialer.reply(request, Rcode.NOERROR, answer);
  }

  private void resolve(Site site, byte[] request, CompletableFuture<byte[]> reply) {
    zones
        .desk(site)
        .ifPresent(
            machine ->
                zones.referee.expect(
                    machine,
                    machine
                        .gateway()
                        .answerer()
                        .answer(request, InetAddress.ofLiteral(RESOLVER.host()), true),
                    wire -> reply.complete(recursed(Reply.parse(wire)).toWire())));
  }

  /** What the island does not have itself is nowhere. */
  private static Message recursed(Message local) {
    Message reply =
        local.getRcode() == Rcode.NOERROR
            ? local
            : ScriptedDialer.reply(local, Rcode.NXDOMAIN, List.of());
    reply.getHeader().setFlag(Flags.RA);
    return reply;
  }
}
