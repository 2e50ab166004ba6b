package interisland.ticket;

import interisland.cluster.state.Command;
import interisland.cluster.state.StateContext;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Which tickets in the store can no longer be lost. One that this node alone has applied is lost if
 * its log entry fails on the others. The state loop owns it.
 */
final class Standing {
  private static final int RETRY_MS = 500;

  private final StateContext replica;
  private final LongSupplier issued;
  private volatile long through;
  private boolean asking;

  /** The supplier gives the number of the newest ticket in the store. */
  Standing(StateContext replica, LongSupplier issued) {
    this.replica = replica;
    this.issued = issued;
  }

  /** Whether the ticket can no longer be lost. Any thread may call. */
  boolean covers(Ticket ticket) {
    return ticket.number() <= through;
  }

  /** Proposes a command, and gives its result once that stands. Any thread may call. */
  <T> CompletableFuture<T> propose(Command<T> command) {
    // On the loop, so that the result is met before the state has moved on or gone back.
    return CompletableFuture.completedFuture(command)
        .thenComposeAsync(
            due -> replica.propose(due).thenCompose(this::onceWitnessed), replica.loop());
  }

  private <T> CompletableFuture<T> onceWitnessed(T result) {
    return replica.log().witnessed(replica.position()).thenApply(_ -> result);
  }

  void reloaded() {
    through = 0;
  }

  /** Call it when there may be new tickets. */
  void follow() {
    long newest = issued.getAsLong();
    if (asking || newest == through) {
      return;
    }
    asking = true;
    var _ =
        replica
            .log()
            .witnessed(replica.position())
            .whenComplete(
                (_, failure) -> {
                  asking = false;
                  if (failure == null) {
                    through = newest;
                    follow();
                  } else {
                    replica.loop().schedule(RETRY_MS, this::follow);
                  }
                });
  }
}
