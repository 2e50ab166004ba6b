package interisland.replication.partial.serve;

import interisland.dns.Name;
import interisland.replication.partial.wire.Turn;
import interisland.zone.Zone;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a hub needs of its own side that asks. The state loop owns it. */
public interface OwnRequests {
  /** The island that is asked for the origin's names. */
  String sourceOf(String origin);

  /** How long ago replies last confirmed the origin's replicas, even if clocks were set back. */
  long replyAgeMs(String origin);

  /**
   * Makes a name outstanding, and returns false if there is no room for another.
   *
   * @param confirm whether only the origin's own word will do
   */
  boolean ask(String origin, Name name, Turn turn, boolean confirm);

  /** Has the origin send a name unless it has done so. No reply is owed. */
  void follow(String origin, Name name);

  boolean isOutstanding(String origin, Name name);

  /** Whether the name is outstanding, and its request has left. */
  boolean isRequested(String origin, Name name);

  /** Whether this island itself has nobody to ask for the name yet. */
  boolean isAwaited(Name name);

  /** Whether a lookup of the name misses here, before any alias. */
  boolean isMissed(Name name);

  /** Keeps a replica's name, even if its zone turns partial. */
  void keep(Zone zone, Name name);

  /** Visits some of a partial zone's names from a key on. Returns where to go on, or null. */
  byte @Nullable [] visitHeld(Name apex, byte[] from, int limit, Consumer<Name> visitor);

  /** Counts as a use of the name here. It changes no state. */
  void used(Name name);

  /** Tells the origin that a held name was preloaded. */
  void ordered(String origin, Name name);
}
