package interisland.ticket;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.zone.lookup.Expectation;
import java.util.concurrent.CompletableFuture;

/** Turns a miss into a ticket. Any thread may call. */
public interface TicketIssuer {
  /**
   * A ticket that is durable.
   *
   * @param spent it was answered before, and the name has come since the lookup. The requester may
   *     have read it long ago, so it must be given the answer and not this ticket
   */
  record Pending(String id, Expectation expectedAt, boolean spent) {
    public Pending(String id, Expectation expectedAt) {
      this(id, expectedAt, false);
    }
  }

  /** For a lookup that was given a spent ticket, and then missed once more. */
  static Refusal stillMissing() {
    return new Refusal(Refusal.Reason.UNAVAILABLE, "the name is just arriving; ask again");
  }

  /**
   * Gives the requester's ticket for a question, making one if there is none. Fails with a refusal.
   *
   * @param confirm whether absence from a whole remote replica must be confirmed by its origin
   */
  CompletableFuture<Pending> issue(Requester requester, Name name, int type, boolean confirm);
}
