/** What an island's log is made of: its entries, its members, and what it asks of a state. */
package interisland.cluster.log;
