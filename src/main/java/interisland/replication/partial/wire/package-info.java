/** The requests and replies of partial replication, and the tables that both sides use. */
package interisland.replication.partial.wire;
