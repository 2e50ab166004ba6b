package interisland.serve.dns;

import interisland.base.time.Loop;
import interisland.base.time.MissionClock;
import interisland.base.udp.ReturnAddress;
import interisland.base.udp.UdpSocket;
import interisland.cluster.fence.Fence;
import interisland.cluster.fence.PassedQuery;
import interisland.cluster.state.View;
import interisland.ticket.Host;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Lookup;
import interisland.zone.lookup.Query;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.xbill.DNS.Rcode;

/**
 * Both ends of the lookups that a node which is behind passes to a peer. This code runs seldom, so
 * uncompiled, and on a node that is short of CPU: it takes a turn of the loop for each batch.
 */
final class Forwarding {
  /** Well within the second after which a stock resolver asks again. */
  private static final long OWN_VIEW_MS = 250;

  private static final byte[] NO_ANSWER = {};

  // The flags in the first byte of a passed query.
  private static final int OVER_TCP = 1;

  /** The peer does not know what has failed for the host here. See {@link SearchLists}. */
  private static final int FOLLOWS_FAILURE = 2;

  private final Fence fence;
  private final Allowance allowance;
  private final Loop loop;
  private final MissionClock clock;
  private final Misses misses;
  private final CostlyLookups costly;
  private final SearchLists searchLists;
  private final Counters counters;

  // The fence's loop owns these.
  private final QueryProcessor respondent;
  private final Query query = new Query();

  Forwarding(
      Fence fence,
      Loop loop,
      MissionClock clock,
      Misses misses,
      CostlyLookups costly,
      SearchLists searchLists,
      Counters counters,
      QueryProcessor respondent) {
    this.fence = fence;
    this.loop = loop;
    this.allowance = new Allowance(loop.nanos());
    this.clock = clock;
    this.misses = misses;
    this.costly = costly;
    this.searchLists = searchLists;
    this.counters = counters;
    this.respondent = respondent;
    fence.answerPassed(this::answerForPeer);
  }

  /** Wraps a query for {@link Fence#pass}. Its client's address and any key have been checked. */
  PassedQuery wrap(byte[] message, Query parsed, InetAddress client, Consumer<byte[]> reply) {
    boolean tcp = parsed.overTcp();
    boolean searched = searchLists.followsFailure(parsed, Host.of(client));
    return new PassedQuery(
        pack(message, client, (tcp ? OVER_TCP : 0) | (searched ? FOLLOWS_FAILURE : 0)),
        answer -> {
          if (answer.length > 0) {
            counters.add(Counters.Event.PASSED, 1);
            noteIfFailed(message, Host.of(client), tcp, QueryProcessor.rcode(answer));
          }
          reply.accept(answer);
        });
  }

  private static byte[] pack(byte[] message, InetAddress client, int flags) {
    byte[] address = client.getAddress();
    ByteBuffer passed = ByteBuffer.allocate(2 + address.length + message.length);
    return passed.put((byte) flags).put((byte) address.length).put(address).put(message).array();
  }

  /** The host's next query comes here, and may be passed to another peer, or to none. */
  private void noteIfFailed(byte[] message, Host host, boolean tcp, int rcode) {
    if (rcode == Rcode.SERVFAIL || rcode == Rcode.REFUSED) {
      query.parse(message, 0, message.length, tcp);
      if (rcode == Rcode.SERVFAIL || !isInNoZone()) {
        var _ = searchLists.withholds(query, host); // counts the try, if it follows a failure
        searchLists.failed(query, host);
      }
    }
  }

  /** Such a refusal is the name's answer, after which the search list is right to go on. */
  private boolean isInNoZone() {
    return !fence.passesAll()
        && Lookup.answer(fence.latest().zones(), query.name(), query.type(), clock.now()).status()
            == Answer.Status.REFUSED;
  }

  /**
   * Wraps a query that came as a datagram. The replies of one turn leave together, and each runs
   * {@code back}.
   *
   * @param mayWait whether it may wait for this node's own view, should no peer answer
   */
  PassedQuery wrap(
      byte[] message,
      Query parsed,
      ReturnAddress from,
      UdpSocket outlet,
      Runnable back,
      boolean mayWait) {
    return wrap(
        message,
        parsed,
        from.remote().getAddress(),
        reply -> {
          back.run();
          if (reply.length == 0 && mayWait && admitsWaiter()) {
            awaitOwnView(message, from, outlet);
          } else {
            send(reply, message, from, outlet);
          }
        });
  }

  /** Whether one more datagram may {@link #awaitOwnView}. A node that is far behind lets none. */
  boolean admitsWaiter() {
    return fence.mayAnswer() && allowance.take(loop.nanos());
  }

  /** Answers a datagram once this node has the view, or refuses it if that takes long. */
  @SuppressWarnings("FutureReturnValueIgnored") // the timer ends whatever fails
  void awaitOwnView(byte[] message, ReturnAddress from, UdpSocket outlet) {
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    reply.thenAccept(bytes -> send(bytes, message, from, outlet));
    loop.schedule(OWN_VIEW_MS, () -> reply.complete(NO_ANSWER));
    byte[] packed = pack(message, from.remote().getAddress(), 0);
    fence
        .read()
        .thenAcceptAsync(
            view -> {
              if (!reply.isDone()) {
                answer(new PassedQuery(packed, reply::complete), view);
              }
            },
            loop);
  }

  private void send(byte[] reply, byte[] message, ReturnAddress to, UdpSocket outlet) {
    if (outlet.queue(to, reply.length == 0 ? refusal(message, to.remote().getAddress()) : reply)) {
      loop.execute(outlet::flush);
    }
  }

  /** The reply to a UDP query that no peer answered, so that the client tries another node. */
  byte[] refusal(byte[] message, InetAddress client) {
    query.parse(message, 0, message.length, false);
    searchLists.failed(query, Host.of(client));
    respondent.notCurrent(query);
    return respondent.take();
  }

  /**
   * A query is passed only once, so these wait for the view. With none, as just after a restart,
   * they get no reply: a refusal would reach the client before another peer had been tried.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // without an answer, the peer times out
  private void answerForPeer(List<PassedQuery> queries) {
    fence.read().thenAcceptAsync(view -> queries.forEach(each -> answer(each, view)), loop);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // a miss's reply never fails, and ends on the loop
  private void answer(PassedQuery passed, View view) {
    byte[] bytes = passed.bytes();
    int start = 2 + bytes[1];
    query.parse(bytes, start, bytes.length - start, (bytes[0] & OVER_TCP) != 0);
    long now = clock.now();
    CompletableFuture<byte[]> later = null;
    InetAddress client = address(Arrays.copyOfRange(bytes, 2, start));
    boolean searched = (bytes[0] & FOLLOWS_FAILURE) != 0;
    if (!respondent.respondForPeer(query, view, now, Host.of(client), searched)) {
      later =
          respondent.wasCostly()
              ? costly.answer(query, view, now, client, respondent)
              : misses.answerPassed(query, client, respondent);
    }
    if (later == null) {
      passed.reply().accept(respondent.take());
    } else {
      later.thenAcceptAsync(passed.reply(), loop);
    }
  }

  private static InetAddress address(byte[] bytes) {
    try {
      return InetAddress.getByAddress(bytes);
    } catch (UnknownHostException e) {
      throw new IllegalArgumentException(e);
    }
  }
}
