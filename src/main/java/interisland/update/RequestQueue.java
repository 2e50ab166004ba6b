package interisland.update;

import interisland.health.Refusal;
import interisland.state.Replica;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gathers requests into commands, with few in the log at once, so that updates share the cost of a
 * commit and never crowd out other commands. Any thread may call.
 */
final class RequestQueue {
  /** About 2,000 edits, which hold the state loop for some milliseconds. */
  static final int COMMAND_BYTES = 96 << 10;

  static final int MAX_WAITING = 100_000;
  private static final int MAX_IN_FLIGHT = 2;

  private record Waiting(byte[] request, CompletableFuture<Object> result) {}

  private final Replica replica;
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private int inFlight;

  RequestQueue(Replica replica) {
    this.replica = replica;
  }

  CompletableFuture<Object> submit(byte[] request) {
    if (replica.log().diskNearlyFull()) {
      return CompletableFuture.failedFuture(
          new Refusal(
              Refusal.Reason.DISK_FULL,
              "the disk is nearly full, so updates are refused until space is freed"));
    }
    CompletableFuture<Object> result = new CompletableFuture<>();
    synchronized (this) {
      if (waiting.size() >= MAX_WAITING) {
        return CompletableFuture.failedFuture(
            new Refusal(Refusal.Reason.TOO_MANY, MAX_WAITING + " updates are waiting already"));
      }
      waiting.add(new Waiting(request, result));
    }
    proposeMore();
    return result;
  }

  private void proposeMore() {
    List<Waiting> batch = new ArrayList<>();
    CompletableFuture<List<Object>> proposal;
    // Proposing under the lock keeps a client's pipelined updates in order.
    synchronized (this) {
      if (inFlight == MAX_IN_FLIGHT || waiting.isEmpty()) {
        return;
      }
      for (long bytes = 0; bytes < COMMAND_BYTES && !waiting.isEmpty(); ) {
        batch.add(waiting.remove());
        bytes += batch.getLast().request().length;
      }
      inFlight++;
      proposal =
          replica.propose(
              new UpdateCommand.Requests(batch.stream().map(Waiting::request).toList()));
    }
    // Always by way of the loop, so that a run of instant refusals does not recurse.
    var _ =
        proposal.whenCompleteAsync(
            (results, failure) -> end(batch, results, failure), replica.loop());
  }

  private void end(List<Waiting> batch, List<Object> results, @Nullable Throwable failure) {
    synchronized (this) {
      inFlight--;
    }
    proposeMore();
    for (int i = 0; i < batch.size(); i++) {
      if (failure == null) {
        batch.get(i).result().complete(results.get(i));
      } else {
        batch.get(i).result().completeExceptionally(failure);
      }
    }
  }
}
