package interisland.cluster.log;

/**
 * Where a node takes a peer to be.
 *
 * @param refilling whether the node has agreed to a refill of the machine there, and has not heard
 *     from a trusted folder since
 */
public record Whereabouts(String address, boolean refilling) {}
