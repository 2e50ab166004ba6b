package interisland.dtn.stream;

import com.fasterxml.jackson.annotation.JsonProperty;
import interisland.dtn.link.NeighbourStatus;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The transport as one node sees it. A fragment is about 1,300 bytes of a message.
 *
 * @param heldPackets in this island's custody: its own, and others' that pass through
 */
public record TransportStatus(
    List<Destination> destinations,
    List<NeighbourStatus> neighbours,
    @JsonProperty("held_parcels") long heldPackets) {
  /** The later of a party's last message and its last sign of life on a link, or 0. */
  public long heardAt(String party) {
    return LongStream.concat(
            destinations.stream()
                .filter(each -> each.island.equals(party))
                .mapToLong(Destination::heardAt),
            neighbours.stream()
                .filter(each -> each.neighbour().equals(party))
                .mapToLong(NeighbourStatus::heardAt))
        .max()
        .orElse(0);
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
