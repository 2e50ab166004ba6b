package interisland.dtn.stream;

import com.fasterxml.jackson.annotation.JsonProperty;
import interisland.dtn.link.NeighbourStatus;
import java.util.List;

/**
 * The transport as one node sees it. A fragment is about 1,300 bytes of a message.
 *
 * @param heldPackets in this island's custody: its own, and others' that pass through
 */
public record TransportStatus(
    List<Destination> destinations,
    List<NeighbourStatus> neighbours,
    @JsonProperty("held_parcels") long heldPackets) {
  /**
   * The messages to and from one island.
   *
   * @param queuedFragments waiting to leave; known only on the leader
   * @param sentFragments written since either island's epoch began
   * @param undeliveredFragments received, and waiting for a gap to fill or for their turn
   * @param heardAt the mission time of its last packet, or 0
   */
  public record Destination(
      String island,
      @JsonProperty("queued_pieces") long queuedFragments,
      long unacknowledgedPieces,
      @JsonProperty("sent_pieces") long sentFragments,
      @JsonProperty("received_pieces") long receivedFragments,
      @JsonProperty("undelivered_pieces") long undeliveredFragments,
      long heardAt) {}
}
