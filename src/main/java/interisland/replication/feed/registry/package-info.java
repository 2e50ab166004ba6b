/**
 * All of an island's feeds together, and the replicated rules that both publishing and subscribing
 * use: which origin speaks for a name, which replicas are shown, and what history must stay.
 */
package interisland.replication.feed.registry;
