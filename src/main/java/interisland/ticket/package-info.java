/** Tickets: the durable promise that a miss will be answered, and the inboxes where answers go. */
package interisland.ticket;
