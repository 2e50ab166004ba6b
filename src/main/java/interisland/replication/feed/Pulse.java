package interisland.replication.feed;

/** An origin, the island that its feed comes from, and the time in its last heartbeat. */
public record Pulse(String origin, String upstream, long time) {}
