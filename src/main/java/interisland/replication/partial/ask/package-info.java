/** The asking side of partial replication: it requests names and holds the replies. */
package interisland.replication.partial.ask;
