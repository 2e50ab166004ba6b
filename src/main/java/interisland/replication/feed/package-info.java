/**
 * Whole zones between islands: signed zone lists and heartbeats, full copies and transactions, sent
 * hop by hop along a tree that follows the contact plan. {@link interisland.replication.feed.Feeds}
 * is the entry point.
 */
package interisland.replication.feed;
