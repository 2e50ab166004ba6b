package interisland.link;

/**
 * The hop to one neighbouring custodian, as this node has seen it since it started. Only the node
 * that runs the link sends.
 *
 * @param queuedParcels waiting to leave; a parcel is at most {@link Parcel#MAX_BYTES}
 * @param unconfirmedParcels sent, and not yet reported as durable
 * @param resentParcels given up as lost and queued again
 * @param spareBytes the part of those sent that was spare repair
 * @param loss the share of datagrams that repair is now sized for
 * @param heardAt the mission time of its last bundle, or 0
 * @param silent whether it is taken for dead, and routed round
 */
public record NeighbourStatus(
    String neighbour,
    long queuedParcels,
    long unconfirmedParcels,
    long resentParcels,
    long sentBytes,
    long spareBytes,
    long receivedBytes,
    double loss,
    long heardAt,
    boolean silent) {}
