/**
 * The receiving side of the feeds. It opens a session with the upstream, checks and applies the
 * messages that arrive, and reports what this island holds.
 */
package interisland.replication.feed.subscribe;
