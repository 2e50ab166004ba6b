/**
 * The sending side of the feeds. It keeps this island's own zone list, leaves hidden zones out of
 * it, and chooses what each subscriber is sent next.
 */
package interisland.replication.feed.publish;
