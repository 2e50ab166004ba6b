package interisland.link;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Comparator;

/**
 * One queue of parcels in custody. Its parcels are numbered in order of arrival.
 *
 * @param previous the custodian that they came from, this party for its own, the destination for
 *     those that must go straight there, or nothing for those that must keep to the plan
 * @param shared whether it holds {@link Crate}s for several islands. Its destination is then their
 *     next custodian.
 */
public record Lane(
    int priority,
    String destination,
    String previous,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean shared)
    implements Comparable<Lane> {
  private static final Comparator<Lane> ORDER =
      Comparator.comparingInt(Lane::priority)
          .thenComparing(Lane::destination)
          .thenComparing(Lane::previous)
          .thenComparing(Lane::shared);

  public Lane(int priority, String destination, String previous) {
    this(priority, destination, previous, false);
  }

  /** A queue that takes the plan's way, though that is silent. */
  static Lane planned(int priority, String destination) {
    return new Lane(priority, destination, "");
  }

  static Lane shared(int priority, String custodian, String previous) {
    return new Lane(priority, custodian, previous, true);
  }

  /** A queue that waits for the contact with its destination, though a detour may look sooner. */
  static Lane straight(int priority, String destination) {
    return new Lane(priority, destination, destination);
  }

  @Override
  public int compareTo(Lane other) {
    return ORDER.compare(this, other);
  }
}
