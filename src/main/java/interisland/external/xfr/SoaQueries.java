package interisland.external.xfr;

import interisland.base.health.Failures;
import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.Rr;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.SOARecord;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/**
 * Learns a primary's SOA with only what a transfer needs, so it works without UDP and without
 * permission to query. Any thread may call.
 */
final class SoaQueries {
  final DnsClient client;
  final Failover failover;

  /** The addresses that were silent over UDP and replied over TCP, until they fail there too. */
  private final Set<String> tcpOnly = ConcurrentHashMap.newKeySet();

  SoaQueries(DnsClient client) {
    this.client = client;
    failover = new Failover(client.clock());
  }

  static Message ixfr(DnsClient client, Rr held) {
    Message query = client.newQuery(held.owner(), Type.IXFR);
    query.addRecord(held.toDnsjava(), Section.AUTHORITY);
    return query;
  }

  /**
   * Asks one address for its SOA. If the query is refused, it takes the SOA that opens an IXFR from
   * ours.
   */
  CompletableFuture<Rr> ask(Server primary, Name apex, @Nullable Rr held) {
    return query(primary, client.newQuery(apex, Type.SOA))
        .exceptionallyCompose(
            failure ->
                held != null && Failures.cause(failure) instanceof Refusal
                    ? client.askOverTcp(primary, ixfr(client, held))
                    : CompletableFuture.failedFuture(failure))
        .thenApply(reply -> soaIn(reply, apex));
  }

  private CompletableFuture<Message> query(Server primary, Message query) {
    return tcpOnly.contains(primary.toString())
        ? overTcp(primary, query)
        : client
            .ask(primary, query)
            .exceptionallyCompose(
                failure ->
                    isSilence(failure)
                        ? overTcp(primary, query)
                        : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Message> overTcp(Server primary, Message query) {
    return client
        .askOverTcp(primary, query)
        .whenComplete(
            (_, failure) -> {
              if (failure != null && isSilence(failure)) {
                tcpOnly.remove(primary.toString());
              } else {
                tcpOnly.add(primary.toString());
              }
            });
  }

  static boolean isSilence(Throwable failure) {
    return Failures.cause(failure) instanceof IOException;
  }

  private static Rr soaIn(Message reply, Name apex) {
    for (org.xbill.DNS.Record record : reply.getSection(Section.ANSWER)) {
      if (record instanceof SOARecord soa
          && Name.of(soa.getName()).equals(apex)
          && reply.getHeader().getFlag(Flags.AA)) {
        return Rr.of(soa);
      }
    }
    throw DnsClient.unsound("it is not authoritative for the zone");
  }
}
