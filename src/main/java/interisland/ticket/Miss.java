package interisland.ticket;

import java.util.concurrent.CompletableFuture;

/** An application that waits on this node for its ticket, with its {@link Application#key}. */
record Miss(
    Host host, Application application, String key, CompletableFuture<TicketDesk.Pending> result) {}
