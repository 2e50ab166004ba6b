package interisland.replication.feed.model;

import interisland.dns.Name;
import interisland.zone.Zones;
import java.util.List;

/** A change to zones that is no transaction. Listeners hear it while its command is applied. */
public sealed interface FeedEvent {
  /** The zone was added, removed or emptied, became whole or partial, or may be shown again. */
  record ZoneChanged(Name apex) implements FeedEvent {}

  /** The origin's list has given a replica another staleness bound. */
  record BoundChanged(Name apex) implements FeedEvent {}

  /** These whole replicas are about to turn partial together, and may keep names. */
  record TurningPartial(List<Name> apexes) implements FeedEvent {}

  /** A replica that was whole in these zones is now partial and empty, and may keep their names. */
  record TurnedPartial(Zones before, Name apex) implements FeedEvent {}

  /** Suffixes have changed hands, and the replicas have followed. */
  record SuffixesMoved() implements FeedEvent {}

  /** A later holder has the very version that we keep of a zone from a primary. */
  record Received(Name apex) implements FeedEvent {}

  /** What other islands may be told of our names at and below this one has changed. */
  record HidingChanged(Name apex) implements FeedEvent {}

  /** The origin's first zone list has come, and the claims now reflect it. */
  record Listed(String origin) implements FeedEvent {}

  /** The island has found out that it ran before it was formed, and has forgotten its serials. */
  record FormedAgain() implements FeedEvent {}

  /** An operator has ordered the origin's zones shown as they are, as if confirmed at this time. */
  record ServedStale(String origin, long time) implements FeedEvent {}
}
