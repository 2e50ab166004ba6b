package interisland.replication.partial.ask;

/** Why a missing name deserves another look. The order is part of the disk format. */
public enum Arrival {
  /** The origin's reply has taken effect. */
  REPLY,
  /** The origin replied that it has no zone for the name. */
  NO_ZONE,
  OTHER,
  /** One of an apex's two zones has answered. The name is still outstanding. */
  HALF,
  /** A hub's reply has taken effect. It may be older than the request, so it confirms nothing. */
  RELAYED
}
