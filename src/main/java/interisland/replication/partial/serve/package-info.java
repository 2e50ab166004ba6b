/** The origin's side of partial replication: it answers requests and keeps their names current. */
package interisland.replication.partial.serve;
