package interisland.origin.zones;

import interisland.dns.Name;

/** Gives a local zone its apex, where another island's zone may be. The state loop calls it. */
public interface LocalPlaces {
  /** Refuses if what is at the apex is still needed. It changes nothing. */
  void requireFree(Name apex);

  /** Gives up any replica at the apex, and makes the zone that is installed next a local one. */
  void take(Name apex);
}
