package interisland.ticket;

import java.util.concurrent.CompletableFuture;

/** An application that waits on this node for its ticket, with its {@link TicketRequest#key}. */
record Miss(
    Host host,
    TicketRequest application,
    String key,
    CompletableFuture<TicketIssuer.Pending> result) {}
