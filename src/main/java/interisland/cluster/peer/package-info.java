/** Messages between the nodes of one island, over mutual TLS. */
package interisland.cluster.peer;
