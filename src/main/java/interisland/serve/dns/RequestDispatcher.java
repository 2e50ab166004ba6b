package interisland.serve.dns;

import static java.util.Objects.requireNonNull;

import interisland.base.heap.HeapBudget;
import interisland.base.time.Loop;
import interisland.base.time.MissionClock;
import interisland.cluster.fence.Fence;
import interisland.cluster.state.View;
import interisland.dns.access.Access;
import interisland.dns.access.SignedRequests;
import interisland.serve.dnstap.QueryLog;
import interisland.ticket.Host;
import interisland.zone.lookup.Query;
import interisland.zone.lookup.ReplyStyle;
import interisland.zone.lookup.Uses;
import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes a DNS message from a client and gives its reply, for every transport. It owns no socket.
 * Any thread may call, and replies are written on the fence's loop.
 */
public final class RequestDispatcher {
  private static final byte[] NO_REPLY = {};

  final Fence fence;
  final Access access;
  final MissionClock clock;
  final Misses misses;
  final CostlyLookups costly;
  final Forwarding forwarding;
  private final Loop loop;
  private final SignedRequests exchange;
  private final Uses used;
  private final SearchLists searchLists;
  private final Counters counters = new Counters();
  private final ReplyStyle style = new ReplyStyle();
  private final QueryLog queryLog = new QueryLog();
  private final QueryProcessor respondent;
  private final MissGuesser guesser;

  /** {@code used} hears the hash of each name that is answered from a partial replica. */
  public RequestDispatcher(
      Fence fence,
      Loop loop,
      Access access,
      HeldMisses desk,
      SignedRequests exchange,
      MissionClock clock,
      Uses used) {
    this.fence = fence;
    this.loop = loop;
    this.access = access;
    this.exchange = exchange;
    this.clock = clock;
    this.used = used;
    this.searchLists = new SearchLists(loop::nanos);
    this.respondent = newRespondent();
    this.guesser = new MissGuesser(fence, clock);
    this.misses = new Misses(desk, counters, fence, clock, loop, searchLists, newRespondent());
    this.costly =
        new CostlyLookups(
            CostlyLookups.ownThread(loop),
            newRespondent(),
            CostlyLookups.roomIn(HeapBudget.PROCESS.heapBytes()),
            System::nanoTime);
    this.forwarding =
        new Forwarding(fence, loop, clock, misses, costly, searchLists, counters, respondent);
  }

  public ReplyStyle style() {
    return style;
  }

  public QueryLog queryLog() {
    return queryLog;
  }

  public Counters counters() {
    return counters;
  }

  /**
   * Gives the one reply to a message, or an empty array if it deserves none. A transfer needs
   * {@link #handle}.
   *
   * @param tcp whether the reply may be as large as 65,535 bytes
   */
  public CompletableFuture<byte[]> answer(byte[] message, InetAddress client, boolean tcp) {
    OneReply replies = new OneReply(client, tcp);
    return handle(message, replies).thenApply(_ -> replies.reply);
  }

  /** Sends a message's replies, and ends after the last. */
  public CompletableFuture<?> handle(byte[] message, SignedRequests.Replies replies) {
    Query query = new Query();
    return switch (query.parse(message, 0, message.length, replies.overTcp())) {
      case PLAIN -> lookUp(message, query, replies).thenCompose(replies::send);
      case SIGNED -> exchange.handleSigned(message, replies, () -> lookUp(message, query, replies));
      case EXCHANGE -> {
        counters.add(Counters.Event.EXCHANGE, 1);
        yield exchange.handle(message, replies);
      }
      case IGNORE -> {
        counters.add(Counters.Event.IGNORED, 1);
        yield CompletableFuture.completedFuture(NO_REPLY);
      }
    };
  }

  QueryProcessor newRespondent() {
    QueryProcessor made = new QueryProcessor(used, searchLists, counters);
    made.responder.use(style);
    return made;
  }

  private CompletableFuture<byte[]> lookUp(
      byte[] message, Query query, SignedRequests.Replies replies) {
    InetAddress client = replies.client();
    if (!access.mayLookUp(client)) {
      return CompletableFuture.supplyAsync(
          () -> {
            respondent.prohibited(query);
            return respondent.take();
          },
          loop);
    }
    return orFailure(
        query,
        client,
        fence
            .readPromptly()
            .thenComposeAsync(
                view ->
                    view.isPresent()
                        ? respond(query, client, view.get(), respondent)
                        : pass(message, query, replies),
                loop));
  }

  /** Answers from a view, or refuses if there is none, with the calling thread's respondent. */
  CompletableFuture<byte[]> respond(
      Query query, InetAddress client, @Nullable View view, QueryProcessor caller) {
    long now = clock.now();
    if (!caller.respond(query, view, now, () -> Host.of(client))) {
      if (caller.wasCostly()) {
        return costly.answer(query, requireNonNull(view), now, client, caller);
      }
      CompletableFuture<byte[]> reply = misses.answer(query, client, caller);
      if (reply != null) {
        return reply;
      }
    }
    return CompletableFuture.completedFuture(caller.take());
  }

  private CompletableFuture<byte[]> waitAndRespond(Query query, InetAddress client) {
    return fence.read().thenComposeAsync(view -> respond(query, client, view, respondent), loop);
  }

  /** If no peer answers, a UDP client is refused, to try another node; a TCP client waits. */
  private CompletableFuture<byte[]> pass(
      byte[] message, Query query, SignedRequests.Replies replies) {
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    var passed = List.of(forwarding.wrap(message, query, replies.client(), answer::complete));
    if (guesser.misses(query)) {
      fence.pass(List.of(), passed);
    } else {
      fence.pass(passed, List.of());
    }
    return answer.thenCompose(
        reply ->
            reply.length == 0 && replies.overTcp()
                ? waitAndRespond(query, replies.client())
                : CompletableFuture.completedFuture(
                    reply.length == 0 ? forwarding.refusal(message, replies.client()) : reply));
  }

  private CompletableFuture<byte[]> orFailure(
      Query query, InetAddress client, CompletableFuture<byte[]> reply) {
    return reply.exceptionallyAsync(
        failure -> {
          searchLists.failed(query, Host.of(client));
          respondent.failed(query, failure);
          return respondent.take();
        },
        loop);
  }

  private static final class OneReply implements SignedRequests.Replies {
    private final InetAddress client;
    private final boolean tcp;
    private volatile byte[] reply = NO_REPLY;

    OneReply(InetAddress client, boolean tcp) {
      this.client = client;
      this.tcp = tcp;
    }

    @Override
    public InetAddress client() {
      return client;
    }

    @Override
    public boolean overTcp() {
      return tcp;
    }

    @Override
    public boolean streams() {
      return false;
    }

    @Override
    public CompletableFuture<?> send(byte[] message) {
      reply = message;
      return CompletableFuture.completedFuture(message);
    }
  }
}
