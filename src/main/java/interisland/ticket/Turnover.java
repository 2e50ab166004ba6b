package interisland.ticket;

import interisland.base.health.Refusal;
import interisland.cluster.log.Member;
import interisland.cluster.state.LeaderTask;
import interisland.cluster.state.StateContext;
import interisland.cluster.state.View;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks for the {@link Era} to end, and waits for the next. The state loop owns it. */
final class Turnover {
  private static final long PATIENCE_MS = 10_000;

  private record Waiter(Era era, CompletableFuture<Boolean> over) {}

  private final Tickets tickets;
  private final StateContext replica;
  private final LeaderTask following;
  private final List<Waiter> waiters = new ArrayList<>();
  private Supplier<List<Member>> voters = List::of;

  Turnover(Tickets tickets) {
    this.tickets = tickets;
    replica = tickets.replica;
    following = new LeaderTask(replica, () -> isOutdated() ? closing() : null);
  }

  void watch(Supplier<View> built) {
    voters = () -> built.get().voters();
  }

  /** Has the era follow the island's epoch and voters. */
  void lead() {
    following.lead();
  }

  private boolean isOutdated() {
    Era era = tickets.terms().era();
    return (era.epoch() != replica.epoch() || !era.hasVoters(voters.get()));
  }

  /** The command that closes the era, or null if it is closed already. */
  TicketCommand.@Nullable Close closing() {
    Era era = tickets.terms().era();
    return era.closing() != null && era.epoch() == replica.epoch()
        ? null
        : new TicketCommand.Close(era.number(), voters.get(), tickets.unusedSecret());
  }

  /** Ends once the present era is over. */
  CompletableFuture<?> drain() {
    Waiter waiter = new Waiter(tickets.terms().era(), new CompletableFuture<>());
    waiters.add(waiter);
    replica
        .loop()
        .schedule(
            PATIENCE_MS,
            () -> {
              waiters.remove(waiter);
              waiter.over.completeExceptionally(
                  new Refusal(
                      Refusal.Reason.UNAVAILABLE, "too few nodes have folded their new tickets"));
            });
    TicketCommand.Close close = closing();
    return close == null ? waiter.over : replica.propose(close).thenCompose(_ -> waiter.over);
  }

  void changed() {
    long number = tickets.terms().era().number();
    List<Waiter> ended = waiters.stream().filter(each -> each.era.number() < number).toList();
    waiters.removeAll(ended);
    ended.forEach(each -> replica.loop().execute(() -> each.over.complete(true)));
  }
}
