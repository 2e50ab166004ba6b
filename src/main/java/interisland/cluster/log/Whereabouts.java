package interisland.cluster.log;

/**
 * Where a node takes a peer to be.
 *
 * @param refilling whether the node has agreed to a refill of the machine there, and has not heard
 *     a folder's name from it since
 */
public record Whereabouts(String address, boolean refilling) {}
