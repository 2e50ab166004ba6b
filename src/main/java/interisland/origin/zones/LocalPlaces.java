package interisland.origin.zones;

import interisland.dns.Name;

/**
 * Prepares the apex of a zone that stays on the island: a local or a hidden one. The state loop
 * calls it.
 */
public interface LocalPlaces {
  /** Refuses if what is at the apex is still needed. It changes nothing. */
  void requireFree(Name apex);

  /** Whether a zone that has moved here may take the place of the replica at its apex. */
  boolean mayReplaceReplica(Name apex);

  /** Gives up any replica at the apex, and makes the zone that is installed next a local one. */
  void take(Name apex);

  /** Gives the step that hides a zone which is about to be installed, or refuses now. */
  Runnable hiding(Name apex);
}
