package interisland.ticket;

import static java.util.Objects.requireNonNull;

import interisland.codec.ByteWriter;
import interisland.dns.Name;
import interisland.health.Refusal;
import interisland.partial.Partials;
import interisland.state.Replica;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Gathers this node's misses into commands. The first leaves at once, and those that come while it
 * commits share the next, so batches grow with the load. Addresses take turns, so one that asks
 * much waits for its own misses alone. Any thread may call.
 */
public final class BatchingDesk implements TicketDesk {
  /** Misses that await a command. Past this, the node turns them away rather than answer late. */
  static final int MAX_QUEUED = 16_384;

  private static final int MAX_BATCH = 1024;

  /**
   * About 3 ms of the state loop, which is all that one address can put ahead of another's miss. An
   * address gets at most this many tickets in the time of one commit.
   */
  private static final int MAX_PROPOSED_PER_ADDRESS = 256;

  /** As many as the log sends at once. More would only wait there, out of turn. */
  private static final int MAX_IN_FLIGHT = 2;

  /** Full disks may have stopped the log, and then only waiting would tell. */
  private static final int FULL_DISK_PATIENCE_MS = 1000;

  private record Waiting(
      Host address, Application application, String key, CompletableFuture<Pending> result) {}

  private final Tickets tickets;
  private final Replica replica;
  private final Repeats repeats;
  private final Partials partials;
  private final Queue<Waiting> arrived = new ConcurrentLinkedQueue<>();

  /** The misses that are queued or proposed. A client's retries join them, as in an election. */
  private final Map<String, CompletableFuture<Pending>> underWay = new ConcurrentHashMap<>();

  private final AtomicInteger queued = new AtomicInteger();
  private final AtomicBoolean scheduled = new AtomicBoolean();

  // The state loop owns these.
  private final Turns<Host, Waiting> turns = new Turns<>(MAX_PROPOSED_PER_ADDRESS);
  private final Pace pace;
  private int inFlight;
  private boolean pausing;

  public BatchingDesk(Tickets tickets) {
    this.tickets = tickets;
    replica = tickets.replica;
    repeats = tickets.repeats;
    partials = tickets.partials;
    pace = new Pace(replica.loop().nanos());
  }

  @Override
  public CompletableFuture<Pending> issue(
      Requester requester, Name name, int type, boolean confirm) {
    Question question = new Question(name, type, confirm);
    Application application =
        new Application(requester.inbox(), requester.address().getAddress(), question);
    String key = application.key();
    Pending known = repeats.find(key);
    if (known != null) {
      return CompletableFuture.completedFuture(known);
    }
    if (queued.incrementAndGet() > MAX_QUEUED) {
      queued.decrementAndGet();
      return CompletableFuture.failedFuture(
          new Refusal(Refusal.Reason.UNAVAILABLE, "too many misses await a ticket on this node"));
    }
    CompletableFuture<Pending> result = new CompletableFuture<>();
    CompletableFuture<Pending> earlier = confirm ? null : underWay.putIfAbsent(key, result);
    if (earlier != null) {
      queued.decrementAndGet();
      return earlier;
    }
    arrived.add(new Waiting(Host.of(requester.address()), application, key, result));
    if (scheduled.compareAndSet(false, true)) {
      replica.loop().execute(this::propose);
    }
    if (replica.log().diskNearlyFull()) {
      replica
          .loop()
          .schedule(
              FULL_DISK_PATIENCE_MS,
              () ->
                  result.completeExceptionally(
                      new Refusal(
                          Refusal.Reason.DISK_FULL,
                          "no tickets: the gateway's disk is nearly full")));
    }
    return result;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // finish() passes on every outcome
  private void propose() {
    // Meanwhile the flag stays set, and the end of the pause or of a command calls again.
    while (!pausing && inFlight < MAX_IN_FLIGHT) {
      scheduled.set(false);
      for (Waiting next; (next = arrived.poll()) != null; ) {
        turns.add(next.address, next);
      }
      List<Waiting> batch = nextBatch();
      if (batch.isEmpty()) {
        return;
      }
      ByteWriter out = new ByteWriter();
      batch.forEach(waiting -> waiting.application.write(out));
      inFlight++;
      int pauseMs = pace.pauseMs(batch.size(), replica.loop().nanos());
      if (pauseMs > 0 && !turns.hasNext()) {
        pause(pauseMs);
      }
      replica
          .propose(tickets.commandToIssue(out.toBytes()))
          .whenComplete((results, failure) -> finish(batch, results, failure));
    }
  }

  /** A crowd's repeats may have become known while they waited. */
  private List<Waiting> nextBatch() {
    List<Waiting> batch = new ArrayList<>();
    while (batch.size() < MAX_BATCH && turns.hasNext()) {
      Waiting next = turns.take();
      queued.decrementAndGet();
      Pending known = repeats.find(next.key);
      if (known == null) {
        batch.add(next);
      } else {
        release(next);
        next.result.complete(known);
      }
    }
    return batch;
  }

  private void release(Waiting waiting) {
    underWay.remove(waiting.key);
    turns.done(waiting.address);
  }

  private void pause(int millis) {
    pausing = true;
    scheduled.set(true);
    replica
        .loop()
        .schedule(
            millis,
            () -> {
              pausing = false;
              propose();
            });
  }

  private void finish(
      List<Waiting> batch,
      @Nullable List<TicketCommand.Issued> results,
      @Nullable Throwable failure) {
    inFlight--;
    batch.forEach(this::release);
    propose();
    Map<Partials.Fetch, OptionalLong> times = new HashMap<>();
    for (int i = 0; i < batch.size(); i++) {
      CompletableFuture<Pending> result = batch.get(i).result;
      switch (results == null ? null : results.get(i)) {
        case null -> result.completeExceptionally(requireNonNull(failure));
        case TicketCommand.Denied denied -> result.completeExceptionally(denied.refusal());
        case TicketCommand.Granted granted -> {
          Partials.Fetch fetch = granted.fetch();
          OptionalLong expectedAt =
              fetch == null
                  ? OptionalLong.of(replica.clock().now())
                  : times.computeIfAbsent(fetch, partials::expectedAt);
          result.complete(new Pending(granted.id(), expectedAt));
        }
      }
    }
  }
}
