package interisland.link;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Recognises a parcel that a neighbour sends again while it is still held here. Otherwise each hop
 * that misses a report doubles it, and the copies crowd out new parcels. One that has come round
 * again has more hops, so it is never taken for a copy. This is kept in memory, so it cannot decide
 * for a gateway's replicated custody. The custody's loop owns it.
 */
public final class Duplicates {
  private static final int MAX_REMEMBERED = 16_384;

  private record Sighting(String neighbour, int hash) {
    static Sighting of(Arrival arrival) {
      return new Sighting(arrival.neighbour(), Arrays.hashCode(arrival.parcel()));
    }
  }

  private record Place(Lane lane, long index) {}

  private final Custody custody;
  private final SequencedMap<Sighting, Place> places = new LinkedHashMap<>();

  public Duplicates(Custody custody) {
    this.custody = custody;
  }

  public boolean isHeld(Arrival arrival) {
    Place place = places.get(Sighting.of(arrival));
    return place != null
        && Arrays.equals(
            custody.read(place.lane, place.index),
            Parcel.read(arrival.parcel()).passedOn().toBytes());
  }

  public void taken(Arrival arrival, Lane lane, long index) {
    places.putLast(Sighting.of(arrival), new Place(lane, index));
    if (places.size() > MAX_REMEMBERED) {
      places.pollFirstEntry();
    }
  }
}
