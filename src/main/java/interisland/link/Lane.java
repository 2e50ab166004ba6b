package interisland.link;

import java.util.Comparator;

/**
 * One queue of parcels in custody. Its parcels are numbered in order of arrival.
 *
 * @param previous the custodian that they came from, or this party for its own
 */
public record Lane(int priority, String destination, String previous) implements Comparable<Lane> {
  private static final Comparator<Lane> ORDER =
      Comparator.comparingInt(Lane::priority)
          .thenComparing(Lane::destination)
          .thenComparing(Lane::previous);

  @Override
  public int compareTo(Lane other) {
    return ORDER.compare(this, other);
  }
}
