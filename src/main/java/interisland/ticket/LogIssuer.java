package interisland.ticket;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteWriter;
import interisland.base.health.Refusal;
import interisland.base.time.Loop;
import interisland.cluster.state.StateContext;
import interisland.replication.partial.ask.Fetch;
import interisland.zone.lookup.Expectation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Issues through the log the tickets that need its order: a second one for a question, one near a
 * limit, and any while no era is open. The ticket loop owns it.
 */
final class LogIssuer {
  /**
   * About 3 ms of the state loop, which is all that one address can put ahead of another's miss.
   */
  private static final int MAX_PROPOSED_PER_ADDRESS = 256;

  /**
   * Full disks may have stopped the log, and then only waiting would tell. The log could only find
   * an earlier ticket, so the refusal comes within a lookup's 50 ms.
   */
  private static final int FULL_DISK_PATIENCE_MS = 25;

  private final Tickets tickets;
  private final StateContext replica;
  private final Journal journal;
  private final Loop loop;
  private final Consumer<Miss> ended;
  private final Turns<Miss> turns;
  private boolean inFlight;
  private boolean nearLimit;

  /** The consumer hears of each miss just before its result. */
  LogIssuer(Tickets tickets, Journal journal, Consumer<Miss> ended) {
    this.tickets = tickets;
    this.journal = journal;
    this.ended = ended;
    replica = tickets.replica;
    loop = journal.loop;
    turns = new Turns<>(MAX_PROPOSED_PER_ADDRESS, loop.nanos());
  }

  /** Near a limit, the journals are folded first, so that the log counts their tickets too. */
  void add(Miss miss, boolean nearLimit) {
    this.nearLimit |= nearLimit;
    turns.add(miss.host(), miss);
    if (replica.log().diskNearlyFull()) {
      loop.schedule(FULL_DISK_PATIENCE_MS, () -> miss.result().completeExceptionally(diskFull()));
    } else if (replica.log().isStopped()) {
      loop.schedule(FULL_DISK_PATIENCE_MS, () -> miss.result().completeExceptionally(stopped()));
    }
  }

  private static Refusal stopped() {
    return new Refusal(
        Refusal.Reason.UNAVAILABLE, "no tickets: the gateway's disk has stopped it; try again");
  }

  static Refusal diskFull() {
    return new Refusal(Refusal.Reason.DISK_FULL, "no tickets: the gateway's disk is nearly full");
  }

  @SuppressWarnings("FutureReturnValueIgnored") // finish() passes on every outcome
  void propose() {
    if (inFlight || !turns.hasNext()) {
      return;
    }
    List<Miss> batch = new ArrayList<>();
    ByteWriter out = new ByteWriter();
    while (batch.size() < JournalBatch.MAX_COUNT && turns.hasNext()) {
      batch.add(turns.take());
      batch.getLast().application().write(out);
    }
    inFlight = true;
    CompletableFuture<?> counted =
        nearLimit ? journal.hurry() : CompletableFuture.completedFuture(true);
    nearLimit &= turns.hasNext();
    counted
        .thenComposeAsync(_ -> tickets.issue(out.finish()), replica.loop())
        .whenCompleteAsync((results, failure) -> finish(batch, results, failure), replica.loop());
  }

  /** On the state loop, which knows when a fetch is expected. */
  private void finish(
      List<Miss> batch, @Nullable List<TicketCommand.Issued> results, @Nullable Throwable failure) {
    batch.forEach(ended);
    loop.execute(
        () -> {
          inFlight = false;
          batch.forEach(miss -> turns.done(miss.host()));
          propose();
        });
    Map<Fetch, Expectation> times = new HashMap<>();
    for (int i = 0; i < batch.size(); i++) {
      CompletableFuture<TicketIssuer.Pending> result = batch.get(i).result();
      switch (results == null ? null : results.get(i)) {
        case null ->
            result.completeExceptionally(
                replica.log().diskNearlyFull() ? diskFull() : requireNonNull(failure));
        case TicketCommand.Denied denied -> result.completeExceptionally(denied.refusal());
        case TicketCommand.Granted granted -> {
          Fetch fetch = granted.fetch();
          Expectation expectedAt =
              fetch == null
                  ? Expectation.of(replica.clock().now())
                  : times.computeIfAbsent(fetch, tickets.partials::expectedAt);
          result.complete(new TicketIssuer.Pending(granted.id(), expectedAt, granted.spent()));
        }
      }
    }
  }
}
