package interisland.link;

import java.util.ArrayList;
import java.util.List;

/**
 * What a sender has done since it last said. Custody keeps it, so that whoever runs the link next
 * carries on from there.
 *
 * @param ended flights of which every parcel was confirmed or given up
 * @param released parcels that the next custodian now answers for
 */
public record Progress(List<Flight> begun, List<Flight> ended, List<Release> released) {
  /** The parcels of a lane from one index up to, and not including, another. */
  public record Release(Lane lane, long from, long to) {}

  static Progress none() {
    return new Progress(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
  }

  public Progress withoutBegun() {
    return new Progress(List.of(), ended, released);
  }

  boolean isEmpty() {
    return begun.isEmpty() && ended.isEmpty() && released.isEmpty();
  }
}
