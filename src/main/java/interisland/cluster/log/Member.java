package interisland.cluster.log;

/**
 * One gateway of an island.
 *
 * @param address {@code host:port} of its peer port: TCP for the log, UDP for the read fence
 */
public record Member(String name, String address) {}
