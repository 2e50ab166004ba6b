package interisland.dtn.stream;

import com.fasterxml.jackson.annotation.JsonProperty;
import interisland.dtn.link.NeighbourStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The transport as one node sees it. A fragment is about 1,300 bytes of a message.
 *
 * @param heldPackets in this island's custody: its own, and others' that pass through
 */
public record TransportStatus(
    List<Destination> destinations,
    List<NeighbourStatus> neighbours,
    @JsonProperty("held_parcels") long heldPackets) {
  /** By party, the later of its last message and its last sign of life on a link. */
  public Map<String, Long> lastHeard() {
    Map<String, Long> heard = new HashMap<>();
    destinations.forEach(each -> heard.put(each.island, each.heardAt));
    neighbours.forEach(each -> heard.merge(each.neighbour(), each.heardAt(), Math::max));
    return heard;
  }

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
