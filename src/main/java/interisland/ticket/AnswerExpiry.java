package interisland.ticket;

import interisland.cluster.log.ReplicatedLog;
import interisland.cluster.state.StateContext;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Drops the oldest answers when they crowd a gateway's disk, or that is short of room. Nothing
 * tells whether an answer has been read, so age alone drops none. Only a gateway knows its own
 * disk, so each may propose the command, which then drops the same answers on all. The state loop
 * owns it.
 */
final class AnswerExpiry {
  /** So many may stay on any disk that is not short. They take about 2 GB. */
  private static final long FEW_ANSWERS = 10_000_000;

  /** More may stay while they take under a quarter as much as is free. */
  private static final long FREE_BYTES_AN_ANSWER = 4 * 200;

  /** Well above the point at which a gateway refuses updates. */
  static final long WANTED_FREE_BYTES = 1L << 30;

  private static final long CHECK_MS = Duration.ofSeconds(1).toMillis();
  private static final int AT_ONCE = 256;

  private final Tickets tickets;
  private final StateContext replica;
  private LongSupplier freeBytes = () -> Long.MAX_VALUE;
  private boolean inFlight;
  long fewAnswers = FEW_ANSWERS;
  long freeBytesAnAnswer = FREE_BYTES_AN_ANSWER;

  AnswerExpiry(Tickets tickets) {
    this.tickets = tickets;
    replica = tickets.replica;
  }

  /** Any thread may call. */
  void start(LongSupplier ofOwnDisk) {
    replica
        .loop()
        .execute(
            () -> {
              freeBytes = ofOwnDisk;
              replica.loop().repeat(CHECK_MS, this::step);
            });
  }

  private void step() {
    TicketCommand command = inFlight ? null : due();
    if (command != null) {
      long kept = tickets.ticketStore().keptAnswers();
      inFlight = true;
      var _ =
          replica
              .propose(command)
              .whenCompleteAsync(
                  (_, _) -> {
                    inFlight = false;
                    if (tickets.ticketStore().keptAnswers() < kept) {
                      step();
                    }
                  },
                  replica.loop());
    }
  }

  private @Nullable TicketCommand due() {
    boolean leads = replica.leads();
    if (tickets.issued() == 0
        || (leads
            ? !replica.log().majorityKeepsUp()
            : replica.log().role() != ReplicatedLog.Role.FOLLOWER)) {
      return null;
    }
    long keep =
        isShortOfRoom() ? 0 : Math.max(fewAnswers, freeBytes.getAsLong() / freeBytesAnAnswer);
    long now = replica.clock().elapsed();
    TicketStore store = tickets.ticketStore();
    if (store.keptAnswers() <= keep || !store.keepsAnswerBefore(now - Tickets.KEEP_ANSWERED_MS)) {
      return null;
    }
    return store.keepsAnswerBefore(mayGoBefore(now))
        ? new TicketCommand.Expire(keep)
        : tickets.turnover.closing();
  }

  private boolean isShortOfRoom() {
    return replica.log().diskNearlyFull() || freeBytes.getAsLong() < WANTED_FREE_BYTES;
  }

  void apply(TicketCommand.Expire expire) {
    TicketStore store = tickets.ticketStore();
    long before = mayGoBefore(replica.elapsed());
    long most = Math.min(AT_ONCE, store.keptAnswers() - expire.keep());
    for (int i = 0; i < most && store.keepsAnswerBefore(before); i++) {
      store.discardOldestAnswer();
    }
  }

  /** A ticket outlasts its era, or the next for its question would have the same ID. */
  private long mayGoBefore(long elapsed) {
    Era era = tickets.terms().era();
    return Math.min(
        elapsed - Tickets.KEEP_ANSWERED_MS, era.number() == 0 ? elapsed : era.openedAt());
  }
}
