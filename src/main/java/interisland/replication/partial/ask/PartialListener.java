package interisland.replication.partial.ask;

import interisland.dns.Name;

/** Hears, while a command is applied, of what may end a miss. */
public interface PartialListener {
  void arrived(Name name, Arrival arrival);

  /** Anything at or below this name may have changed. */
  void zoneChanged(Name apex);

  /** A command has taken in many replies, and has nothing more to do. */
  default void released() {}
}
