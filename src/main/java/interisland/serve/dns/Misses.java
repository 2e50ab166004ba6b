package interisland.serve.dns;

import interisland.base.time.Loop;
import interisland.base.time.MissionClock;
import interisland.cluster.state.Views;
import interisland.ticket.Host;
import interisland.ticket.TicketIssuer;
import interisland.zone.lookup.Query;
import java.net.InetAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Rcode;

/**
 * Replies to the DNS port's misses. A refusal or a repeat is dealt with on the caller's thread, so
 * only a miss that needs the log costs more than a lookup. Any thread may call.
 */
final class Misses {
  /** Issues tickets. See {@link HeldMisses}. */
  interface Desk {
    CompletableFuture<TicketIssuer.Pending> issue(Query query, InetAddress client, boolean mayHold);
  }

  private final Desk desk;
  private final Views views;
  private final MissionClock clock;
  private final Loop loop;
  private final QueryProcessor late;
  private final SearchLists searchLists;
  private final Floods floods;
  private final WaitingMisses waiting = new WaitingMisses();

  /** The respondent is its own, for the replies that had to wait. */
  Misses(
      Desk desk,
      Views views,
      MissionClock clock,
      Loop loop,
      SearchLists searchLists,
      QueryProcessor late) {
    this.searchLists = searchLists;
    this.views = views;
    this.clock = clock;
    this.desk = desk;
    this.loop = loop;
    this.late = late;
    floods = new Floods(loop.nanos());
  }

  /** Gives the reply that is to come, or null if the caller's respondent has written it. */
  @Nullable CompletableFuture<byte[]> answer(
      Query query, InetAddress client, QueryProcessor caller) {
    return refuses(query, Host.of(client), caller) ? null : admit(query, client, caller);
  }

  /** As {@link #answer}, for a peer, which does not wait as long as a miss may be held. */
  @Nullable CompletableFuture<byte[]> answerPassed(
      Query query, InetAddress client, QueryProcessor caller) {
    return refuses(query, Host.of(client), caller) ? null : admit(query, client, caller, false);
  }

  /** Whether the caller's respondent has written a refusal. If not, it must call {@link #admit}. */
  boolean refuses(Query query, Host host, QueryProcessor caller) {
    long now = loop.nanos();
    if (!floods.admits(host, now)) {
      caller.noTicket(query, "this address misses too fast; ask again more slowly");
    } else if (!waiting.hasRoom(host, now)) {
      caller.overloaded(query);
    } else {
      return false;
    }
    searchLists.failed(query, host);
    return true;
  }

  /** As {@link #answer}, for a miss that was not refused. */
  @Nullable CompletableFuture<byte[]> admit(
      Query query, InetAddress client, QueryProcessor caller) {
    // A wait could outlast the memory of the failure, and end in a wildcard's answer.
    return admit(query, client, caller, !searchLists.followsFailure(query, Host.of(client)));
  }

  private @Nullable CompletableFuture<byte[]> admit(
      Query query, InetAddress client, QueryProcessor caller, boolean mayHold) {
    CompletableFuture<TicketIssuer.Pending> ticket = desk.issue(query, client, mayHold);
    if (ticket.state() == Future.State.SUCCESS && !ticket.resultNow().spent()) {
      caller.pending(query, ticket.resultNow());
      searchLists.failed(query, Host.of(client));
      return null;
    }
    return await(ticket, query.copy(), Host.of(client));
  }

  private CompletableFuture<byte[]> await(
      CompletableFuture<TicketIssuer.Pending> ticket, Query query, Host client) {
    waiting.began(client);
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    var _ =
        ticket.whenComplete(
            (pending, failure) -> {
              waiting.ended(client, loop.nanos());
              if (failure != null) {
                reply.complete(failure(query, failure));
              } else if (pending.spent()) {
                var _ =
                    lookAgain(query, client)
                        .exceptionally(cause -> failure(query, cause))
                        .thenAccept(reply::complete);
              } else {
                reply.complete(write(() -> late.pending(query, pending)));
              }
            });
    return reply.thenApply(
        bytes -> {
          int rcode = QueryProcessor.rcode(bytes);
          if (rcode == Rcode.SERVFAIL || rcode == Rcode.REFUSED) {
            searchLists.failed(query, client);
          }
          return bytes;
        });
  }

  private byte[] failure(Query query, Throwable cause) {
    return write(() -> late.failed(query, cause));
  }

  private CompletableFuture<byte[]> lookAgain(Query query, Host client) {
    return views
        .read()
        .thenApplyAsync(
            view ->
                write(
                    () -> {
                      if (!late.respond(query, view, clock.now(), () -> client)) {
                        late.failed(query, TicketIssuer.stillMissing());
                      }
                    }),
            loop);
  }

  private byte[] write(Runnable reply) {
    synchronized (late) {
      reply.run();
      return late.take();
    }
  }
}
