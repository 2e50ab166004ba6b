package interisland.replication.partial.serve;

import interisland.dns.Name;
import interisland.replication.feed.wire.Lineage;
import interisland.replication.partial.wire.Comparison;
import interisland.replication.partial.wire.NameRequest;
import interisland.replication.partial.wire.Reply;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The zones from which a subscriber is answered: this island's own, or at a hub its replicas of one
 * origin. The state loop owns it.
 */
sealed interface Offer permits OwnOffer, HubOffer {
  /** What becomes of a request for a name. */
  enum Step {
    SERVE,
    /** It comes back later. Meanwhile the zones that have a verdict may tell it. */
    WAIT,
    REFUSE,
    /** Nothing is to be done for it. */
    SKIP
  }

  /** The island whose zones they are. */
  String origin();

  long epoch();

  /** Whether the subscriber may know of the zone. */
  boolean has(Zone zone);

  /** Whether requests for the zone's names must wait. */
  boolean isHeldBack(Zone zone);

  /** Whether requests about the name must be parked. */
  boolean isClosed(Name name);

  /** A number that changes whenever a parked request may go on. */
  long closedVersion();

  /** Whether the name's suffix is another island's, and the subscriber may not know that. */
  boolean isElsewhere(Name name);

  /** What the subscriber may be told of a name, or null if that is not known. */
  @Nullable Verdict verdictToTell(Zone zone, Name name);

  /** Whether {@link #verdictToTell} gives what a partial zone holds of the name. */
  default boolean isToldAsHeld(Zone zone, Name name) {
    return !isHeldBack(zone);
  }

  Lineage lineage(Zone zone);

  /**
   * The time of confirmation that a seal states.
   *
   * @param last whether no later reply will vouch for the zone
   */
  long confirmedAt(Zone zone, boolean last);

  /** What brings the names that a partial zone lacks. */
  NameResolver resolver();

  /** The answer to a comparison. The zone is null if it is not offered. */
  Comparison.Result compare(Name apex, @Nullable Zone zone, Comparison comparison);

  /** Decides on a request to ask for or follow a name, whose zones these are. */
  default Step screen(NameRequest request, List<Zone> homes) {
    return Step.SERVE;
  }

  /** Whether a request to send this zone again must be parked. */
  default boolean delaysResend(Name apex) {
    return isClosed(apex);
  }

  /** The subscriber has begun to watch a name. */
  default void watched(Zone zone, Name name) {}

  /** Whether a reply may vouch for the zones that have no news. */
  default boolean canVouch() {
    return true;
  }

  default Reply.Relay relay() {
    return Reply.Relay.NONE;
  }

  /** See {@link Reply.Extras#lastList}. */
  long lastList();

  /** Whether a request has shown that the subscriber must ask the origin itself. */
  default boolean hasGivenUp() {
    return false;
  }
}
