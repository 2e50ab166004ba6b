package interisland.replication.feed.model;

import interisland.dns.Name;

/** What the feeds ask about partial replicas. The state loop owns it. */
public interface FetchedNames {
  /** Whether the origin may have gone back, and has yet to confirm a partial replica's head. */
  boolean isSuspect(String origin, Name apex);

  /** Whether this island keeps names of its zone current at that one. */
  boolean servesNames(String island, Name apex);
}
