package interisland.serve.dns;

import static java.util.Objects.requireNonNull;

import interisland.cluster.state.View;
import interisland.ticket.Host;
import interisland.zone.lookup.Query;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Answers the lookups whose NSEC3 proofs take long to hash, on a thread that no other lookup waits
 * for. The addresses take turns. Any thread may call.
 */
final class CostlyLookups {
  private static final int MAX_WAITING = 1024;

  /** So many equal shares are kept for addresses that have yet to ask. */
  private static final int SPARE_SHARES = 3;

  private static final long KEPT_S = 10;

  private record Waiting(Query query, View view, long now, CompletableFuture<byte[]> reply) {}

  private final Executor thread;
  private final QueryProcessor respondent;

  // Its lock guards these.
  private final SequencedMap<Host, Queue<Waiting>> turns = new LinkedHashMap<>();
  private int waiting;

  /** The executor runs one task at a time, and the respondent is for those alone. */
  CostlyLookups(Executor thread, QueryProcessor respondent) {
    this.thread = thread;
    this.respondent = respondent;
  }

  /**
   * A thread that lives while it has work. {@code starter} starts it, since it would otherwise
   * inherit a worker's core.
   */
  static Executor ownThread(Executor starter) {
    Executor pool =
        new ThreadPoolExecutor(
            0,
            1,
            KEPT_S,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("dns-costly").daemon().factory());
    return task -> starter.execute(() -> pool.execute(task));
  }

  /** Gives the reply from this view, or a refusal that the caller's respondent writes at once. */
  CompletableFuture<byte[]> answer(
      Query query, View view, long now, InetAddress client, QueryProcessor caller) {
    Waiting lookup = new Waiting(query.copy(), view, now, new CompletableFuture<>());
    if (admit(Host.of(client), lookup)) {
      thread.execute(this::answerNext);
    } else {
      caller.tooCostly(query);
      lookup.reply.complete(caller.take());
    }
    return lookup.reply;
  }

  private synchronized boolean admit(Host client, Waiting lookup) {
    Queue<Waiting> own = turns.get(client);
    if (waiting == MAX_WAITING
        || (own != null && own.size() >= MAX_WAITING / (turns.size() + SPARE_SHARES))) {
      return false;
    }
    turns.computeIfAbsent(client, _ -> new ArrayDeque<>()).add(lookup);
    waiting++;
    return true;
  }

  private synchronized Waiting next() {
    var first = requireNonNull(turns.pollFirstEntry());
    if (first.getValue().size() > 1) {
      turns.put(first.getKey(), first.getValue());
    }
    waiting--;
    return first.getValue().remove();
  }

  private void answerNext() {
    Waiting lookup = next();
    respondent.respondAtAnyCost(lookup.query, lookup.view, lookup.now);
    lookup.reply.complete(respondent.take());
  }
}
