package interisland.replication.feed.state;

import interisland.zone.Head;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * What is known of the way that a carried replica's zone has taken.
 *
 * @param maker the origin that gave the replica its last transaction or copy
 * @param head the replica's head there, from which that origin goes on if the zone comes back
 * @param reached when the replica was first parked at that head. A row of 0.7 gives the start of
 *     time
 * @param holders the islands that were seen to hold the zone afterwards, in order
 * @param generation of the deed that was last seen
 * @param asked the islands that have been asked, under that deed, for what follows
 */
public record Carried(
    String maker,
    Head head,
    Moment reached,
    List<String> holders,
    long generation,
    List<String> asked) {
  public Carried {
    reached = Objects.requireNonNullElse(reached, new Moment(0, 0));
  }

  public Carried(String maker, Head head, Moment reached) {
    this(maker, head, reached, List.of(), 0, List.of());
  }

  /** After another deed, any island may have more to give. */
  public Carried heldBy(String holder, long since) {
    return new Carried(
        maker,
        head,
        reached,
        with(holders, holder),
        since,
        since == generation ? asked : List.of());
  }

  public Carried asking(String island) {
    return new Carried(maker, head, reached, holders, generation, with(asked, island));
  }

  private static List<String> with(List<String> islands, String island) {
    return Stream.concat(islands.stream(), Stream.of(island)).distinct().toList();
  }
}
