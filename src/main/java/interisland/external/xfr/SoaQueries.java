package interisland.external.xfr;

import interisland.base.health.Failures;
import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.Rr;
import java.io.EOFException;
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
  private static final String NO_AUTHORITY = "it is not authoritative for the zone";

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
   * Asks one address for its SOA. If it declines that query, the SOA is the one that opens an IXFR
   * from ours, or else an AXFR. If all fail, it ends as the IXFR did.
   */
  CompletableFuture<Rr> ask(Server primary, Name apex, @Nullable Rr held) {
    CompletableFuture<Rr> queried =
        query(primary, client.newQuery(apex, Type.SOA))
            .thenApply(reply -> soaIn(requireAuthoritative(reply), apex));
    return held == null
        ? queried
        : queried.exceptionallyCompose(
            failure -> isDeclined(failure) ? askByTransfer(primary, held) : queried);
  }

  private CompletableFuture<Rr> askByTransfer(Server primary, Rr held) {
    CompletableFuture<Rr> incremental = opening(primary, ixfr(client, held), held.owner());
    return incremental.exceptionallyCompose(
        failure ->
            isDeclined(failure)
                ? opening(primary, client.newQuery(held.owner(), Type.AXFR), held.owner())
                    .exceptionallyCompose(_ -> incremental)
                : incremental);
  }

  /** No cache gives a transfer, so this needs no AA flag. Knot sets none before 3.4.11. */
  private CompletableFuture<Rr> opening(Server primary, Message transfer, Name apex) {
    return client.askOverTcp(primary, transfer).thenApply(reply -> soaIn(reply, apex));
  }

  /** Whether the server is there, and may give its SOA in another way. */
  private static boolean isDeclined(Throwable failure) {
    Throwable cause = Failures.cause(failure);
    return cause instanceof Refusal || cause instanceof EOFException;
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

  private static Message requireAuthoritative(Message reply) {
    if (!reply.getHeader().getFlag(Flags.AA)) {
      throw DnsClient.unsound(NO_AUTHORITY);
    }
    return reply;
  }

  private static Rr soaIn(Message reply, Name apex) {
    for (org.xbill.DNS.Record record : reply.getSection(Section.ANSWER)) {
      if (record instanceof SOARecord soa && Name.of(soa.getName()).equals(apex)) {
        return Rr.of(soa);
      }
    }
    throw DnsClient.unsound(NO_AUTHORITY);
  }
}
