package interisland.serve.dns;

import interisland.base.time.Loop;
import interisland.base.time.MissionClock;
import interisland.cluster.state.Views;
import interisland.ticket.Host;
import interisland.ticket.Requester;
import interisland.ticket.TicketIssuer;
import interisland.zone.lookup.Query;
import java.net.InetAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Replies to the DNS port's misses. A refusal or a repeat is dealt with on the caller's thread, so
 * only a miss that needs the log costs more than a lookup. Any thread may call.
 */
final class Misses {

  private final TicketIssuer desk;
  private final Views views;
  private final MissionClock clock;
  private final Loop loop;
  private final QueryProcessor late;
  private final Floods floods;
  private final WaitingMisses waiting = new WaitingMisses();

  /** The respondent is its own, for the replies that had to wait. */
  Misses(TicketIssuer desk, Views views, MissionClock clock, Loop loop, QueryProcessor late) {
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
    Host host = Host.of(client);
    long now = loop.nanos();
    if (!floods.admits(host, now)) {
      caller.noTicket(query, "this address misses too fast; ask again more slowly");
      return null;
    }
    if (!waiting.hasRoom(host, now)) {
      caller.overloaded(query);
      return null;
    }
    CompletableFuture<TicketIssuer.Pending> ticket =
        desk.issue(new Requester(client, null), query.name(), query.type(), false);
    if (ticket.state() == Future.State.SUCCESS && !ticket.resultNow().spent()) {
      caller.pending(query, ticket.resultNow());
      return null;
    }
    return await(ticket, query.copy(), host);
  }

  private CompletableFuture<byte[]> await(
      CompletableFuture<TicketIssuer.Pending> ticket, Query query, Host client) {
    waiting.began(client);
    return ticket
        .whenComplete((_, _) -> waiting.ended(client, loop.nanos()))
        .thenCompose(
            pending ->
                pending.spent()
                    ? lookAgain(query)
                    : CompletableFuture.completedFuture(write(() -> late.pending(query, pending))))
        .exceptionally(failure -> write(() -> late.failed(query, failure)));
  }

  private CompletableFuture<byte[]> lookAgain(Query query) {
    return views
        .read()
        .thenApplyAsync(
            view ->
                write(
                    () -> {
                      if (!late.respond(query, view, clock.now())) {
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
