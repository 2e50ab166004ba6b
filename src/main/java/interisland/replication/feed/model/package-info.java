/**
 * What an island keeps about one origin: its {@link interisland.replication.feed.model.Feed}, with
 * the zone list, the copies, the subscribers and the messages planned for them. The commands of the
 * feeds are here too.
 */
package interisland.replication.feed.model;
