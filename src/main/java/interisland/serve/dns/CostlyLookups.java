package interisland.serve.dns;

import static java.util.Objects.requireNonNull;

import interisland.cluster.state.View;
import interisland.ticket.Host;
import interisland.zone.lookup.Query;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Answers the lookups whose NSEC3 proofs take long to hash, on a thread that no other lookup waits
 * for. The addresses take turns. A lookup is refused once it has waited too long, so the cheaper
 * the hashes, the longer a burst is answered. Any thread may call.
 */
final class CostlyLookups {
  /** By then a client has asked again, or given up. */
  private static final Duration UDP_PATIENCE = Duration.ofSeconds(2);

  private static final Duration TCP_PATIENCE = Duration.ofSeconds(30);

  /** What a lookup with the longest name holds. */
  private static final int LOOKUP_BYTES = 1 << 10;

  /** So many lookups of one address keep the thread busy. */
  private static final int CROWD = 128;

  /** So many equal shares are kept for addresses that have yet to ask. */
  private static final int SPARE_SHARES = 3;

  private static final long KEPT_S = 10;

  private record Waiting(
      Query query,
      Host host,
      View view,
      long now,
      long deadline,
      CompletableFuture<byte[]> reply) {}

  private final Executor thread;
  private final QueryProcessor respondent;
  private final int maxWaiting;
  private final LongSupplier nanos;

  // Its lock guards these.
  private final SequencedMap<Host, Queue<Waiting>> turns = new LinkedHashMap<>();
  private int waiting;

  /** The executor runs one task at a time, and the respondent is for those alone. */
  CostlyLookups(Executor thread, QueryProcessor respondent, int maxWaiting, LongSupplier nanos) {
    this.thread = thread;
    this.respondent = respondent;
    this.maxWaiting = maxWaiting;
    this.nanos = nanos;
  }

  /** How many lookups may wait in a heap of this size. */
  static int roomIn(long heapBytes) {
    return Math.clamp(heapBytes / 16 / LOOKUP_BYTES, 1 << 10, 1 << 16);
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
    long deadline = nanos.getAsLong() + (query.overTcp() ? TCP_PATIENCE : UDP_PATIENCE).toNanos();
    Waiting lookup =
        new Waiting(query.copy(), Host.of(client), view, now, deadline, new CompletableFuture<>());
    if (admit(lookup.host, lookup)) {
      thread.execute(this::answerNext);
    } else {
      caller.tooCostly(query, lookup.host);
      lookup.reply.complete(caller.take());
    }
    return lookup.reply;
  }

  /** Whether a client that can be made to wait should now be, so that it need not be refused. */
  synchronized boolean isCrowded(InetAddress client) {
    Queue<Waiting> own = turns.get(Host.of(client));
    return own != null && own.size() >= Math.min(CROWD, share() / 2);
  }

  private int share() {
    return maxWaiting / (turns.size() + SPARE_SHARES);
  }

  private synchronized boolean admit(Host client, Waiting lookup) {
    Queue<Waiting> own = turns.get(client);
    if (waiting == maxWaiting || (own != null && own.size() >= share())) {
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
    if (nanos.getAsLong() - lookup.deadline > 0) {
      respondent.tooCostly(lookup.query, lookup.host);
    } else {
      respondent.respondAtAnyCost(lookup.query, lookup.view, lookup.now);
    }
    lookup.reply.complete(respondent.take());
  }
}
