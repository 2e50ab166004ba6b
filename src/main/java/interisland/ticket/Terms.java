package interisland.ticket;

/**
 * What the ticket loop needs of the replicated state, as of the end of one command.
 *
 * @param names held or awaited on demand
 * @param ids for the ticket loop alone; they are right for the era and the tickets counted here
 */
record Terms(
    Era era,
    TicketIds ids,
    long issued,
    long open,
    long names,
    long limitPerAddress,
    long nameLimit) {}
