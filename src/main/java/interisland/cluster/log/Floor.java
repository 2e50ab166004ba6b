package interisland.cluster.log;

/**
 * What a node that has started again needs to count in the read fence.
 *
 * @param epoch the island's, from which the fence's key is made
 * @param position that of a view, and no lower than any that was shown before the node started
 */
public record Floor(long epoch, long position) {}
