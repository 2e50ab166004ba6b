/**
 * The steps by which a suffix changes hands: one island signs it over, another takes it, and alarms
 * tell each operator what is due.
 */
package interisland.replication.feed.move;
