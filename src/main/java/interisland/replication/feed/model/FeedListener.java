package interisland.replication.feed.model;

import interisland.dns.Name;
import interisland.zone.Zones;
import java.util.List;

/**
 * Hears, while a command is applied, of changes to other islands' zones that are no transactions.
 */
public interface FeedListener {
  /** The zone was added, removed or emptied, became whole or partial, or may be shown again. */
  default void zoneChanged(Name apex) {}

  /** These whole replicas are about to turn partial together, and may keep names. */
  default void turningPartial(String origin, List<Name> apexes) {}

  /** A replica that was whole in these zones is now partial and empty, and may keep their names. */
  default void turnedPartial(Zones before, Name apex) {}

  /** Whether the origin may have gone back, and has yet to confirm a partial replica's head. */
  default boolean isSuspect(String origin, Name apex) {
    return false;
  }

  /** Whether this island keeps names of its zone current at that one. */
  default boolean servesNames(String island, Name apex) {
    return false;
  }

  /** Suffixes have changed hands, and the replicas have followed. */
  default void suffixesMoved() {}

  /** A later holder has the very version that we keep of a zone from a primary. */
  default void received(Name apex) {}

  /** One of our own zones was hidden or published. */
  default void hidingChanged(Name apex) {}

  /** The origin's first zone list has come, and the claims now reflect it. */
  default void listed(String origin) {}

  /** The island has found out that it ran before it was formed, and has forgotten its serials. */
  default void formedAgain() {}

  /** An operator has adopted the origin's side of its forks, or its new epoch. */
  default void adopted(String origin) {}

  /**
   * An operator has ordered the origin's zones shown as they are held, as if confirmed at this
   * time.
   */
  default void servedStale(String origin, long time) {}
}
