package interisland.replication.feed.model;

import interisland.dns.Name;
import interisland.replication.feed.wire.Lineage;
import interisland.zone.Zone;
import java.util.List;

/** What the feeds know of the way to each origin. Ages and lineages need a command. */
public interface Ways {
  /** For an island that has no feeds, and so no hubs. */
  Ways DIRECT = new Ways() {};

  /** The next island towards the origin, which may be the origin. */
  default String upstream(String origin) {
    return origin;
  }

  default boolean isAuthority(String island) {
    return false;
  }

  /** Whether the plan has a way to the origin and back that avoids the hub. */
  default boolean hasWayRound(String origin, String hub) {
    return false;
  }

  /**
   * Whether this island has no doubt of the origin's history: no fork, no new epoch that has yet to
   * come, adopted or not, and no restore of its own that the origin has yet to confirm.
   */
  default boolean isSettled(String origin) {
    return true;
  }

  /** When this island was restored, if it may since show no older data of the origin. Else 0. */
  default long restoredAt(String origin) {
    return 0;
  }

  /** The epoch of the origin's zone list, or -1 if none has come. */
  default long epoch(String origin) {
    return -1;
  }

  /** How long ago the origin's last heartbeat was made, even if the clocks were set back since. */
  default long heartbeatAgeMs(String origin) {
    return Long.MAX_VALUE;
  }

  /** A number that rises with the origin's heartbeats while it lists a caveat, and else is 0. */
  default long heartbeatUnderCaveats(String origin) {
    return 0;
  }

  /** Whether a local zone takes the place of any of the origin's names here. */
  default boolean isCovered(String origin) {
    return false;
  }

  /** The zones that this island subscribes to by name, and that cannot be held whole. */
  default List<Name> subscribedInPart() {
    return List.of();
  }

  /**
   * Keeps the names of a partial replica that a hub is about to move on, until the origin has said
   * that they are of its history. Only in a command.
   */
  default void keepUntilCompared(Zone replica) {}

  /** The lineage of a replica as it is shown. */
  default Lineage lineage(Zone replica) {
    return Lineage.start(replica.head().epoch());
  }
}
