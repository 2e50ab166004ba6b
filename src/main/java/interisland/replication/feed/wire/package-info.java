/** The messages of a feed, and the stored forms of what they carry. */
package interisland.replication.feed.wire;
