package interisland.origin.zones;

import interisland.dns.Name;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a zone from a primary needs of the feeds, while names are lacking and after it has moved
 * away. The state loop owns it.
 */
public interface FollowedPlaces {
  /** The test for the digest of the version that a deed handed over, or null if none is awaited. */
  @Nullable Predicate<byte[]> promise(Name apex);

  /**
   * Sets the names that a zone's or a catalog's primary has and this island lacks. No island denies
   * a name at or below them. Only in a command.
   */
  void setLacking(Name apex, List<Name> names);

  /** Whether {@link #setLacking} last gave any names for it. */
  boolean isLacking(Name apex);

  /** Whether a zone that is not here needs {@link #reserve}, and there is room for that. */
  boolean mayReserve(Name apex);

  /** Whether a zone that has moved here may take the place of the replica at its apex. */
  boolean mayReplaceReplica(Name apex);

  /** Drops such a replica, which would otherwise pass for the zone's first copy. */
  void dropReplica(Name apex);

  /** Makes the zone's names miss on every island until it is here. Only in a command. */
  void reserve(Name apex);

  /** Undoes {@link #reserve}, if that was called. Only in a command. */
  void release(Name apex);

  /**
   * The listener hears, in a command, of each outdated zone whose very version a later holder has.
   */
  void onReceived(Consumer<Name> listener);
}
