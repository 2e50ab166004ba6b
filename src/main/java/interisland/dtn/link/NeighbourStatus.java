package interisland.dtn.link;

import com.fasterxml.jackson.annotation.JsonProperty;
import interisland.dtn.link.frame.Packet;

/**
 * The hop to one neighbouring custodian, as this node has seen it since it started. Only the node
 * that runs the link sends.
 *
 * @param queuedPackets waiting to leave; a packet is at most {@link Packet#MAX_BYTES}
 * @param unconfirmedPackets sent, and not yet reported as durable
 * @param resentPackets given up as lost and queued again
 * @param spareBytes the part of those sent that was spare repair
 * @param loss the share of datagrams that repair is now sized for
 * @param bitsPerSecond the rate that the link was found to carry, up to the plan's
 * @param datagramBytes the largest datagram that is sent, without its IP and UDP headers
 * @param heardAt the mission time of its last bundle, or 0
 * @param silent whether it is taken for dead, and routed round
 */
public record NeighbourStatus(
    String neighbour,
    @JsonProperty("queued_parcels") long queuedPackets,
    @JsonProperty("unconfirmed_parcels") long unconfirmedPackets,
    @JsonProperty("resent_parcels") long resentPackets,
    long sentBytes,
    long spareBytes,
    long receivedBytes,
    double loss,
    @JsonProperty("bits_per_s") long bitsPerSecond,
    int datagramBytes,
    long heardAt,
    boolean silent) {}
