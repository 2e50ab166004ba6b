package interisland.ticket;

import interisland.dns.Name;
import interisland.zone.lookup.Expectation;
import java.util.concurrent.CompletableFuture;

/** Turns a miss into a ticket. Any thread may call. */
public interface TicketIssuer {
  /** A ticket that is durable. */
  record Pending(String id, Expectation expectedAt) {}

  /**
   * Gives the requester's ticket for a question, making one if there is none. Fails with a refusal.
   *
   * @param confirm whether absence from a whole remote replica must be confirmed by its origin
   */
  CompletableFuture<Pending> issue(Requester requester, Name name, int type, boolean confirm);
}
