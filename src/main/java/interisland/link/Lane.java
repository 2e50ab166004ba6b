package interisland.link;

import java.util.Comparator;

/**
 * One queue of parcels in custody. Its parcels are numbered in order of arrival.
 *
 * @param previous the custodian that they came from, this party for its own, or the destination for
 *     those that must go straight there
 */
public record Lane(int priority, String destination, String previous) implements Comparable<Lane> {
  private static final Comparator<Lane> ORDER =
      Comparator.comparingInt(Lane::priority)
          .thenComparing(Lane::destination)
          .thenComparing(Lane::previous);

  /** A queue that waits for the contact with its destination, though a detour may look sooner. */
  static Lane straight(int priority, String destination) {
    return new Lane(priority, destination, destination);
  }

  @Override
  public int compareTo(Lane other) {
    return ORDER.compare(this, other);
  }
}
