package interisland.post;

import interisland.link.NeighbourStatus;
import java.util.List;

/**
 * The post as one node sees it. A piece is about 1,300 bytes of a letter.
 *
 * @param heldParcels in this island's custody: its own, and others' that pass through
 */
public record PostStatus(
    List<Destination> destinations, List<NeighbourStatus> neighbours, long heldParcels) {
  /**
   * The letters to and from one island.
   *
   * @param queuedPieces waiting to leave; known only on the leader
   * @param sentPieces written since either island's epoch began
   * @param undeliveredPieces received, and waiting for a gap to fill or for their turn
   * @param heardAt the mission time of its last parcel, or 0
   */
  public record Destination(
      String island,
      long queuedPieces,
      long unacknowledgedPieces,
      long sentPieces,
      long receivedPieces,
      long undeliveredPieces,
      long heardAt) {}
}
