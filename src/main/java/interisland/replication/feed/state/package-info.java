/**
 * The small replicated facts about one feed. They are stored together as a {@link
 * interisland.replication.feed.state.FeedRow}, and each is read and changed through the one class
 * that owns it. No owner sends a message or touches a zone. All belong to the state loop.
 */
package interisland.replication.feed.state;
