package interisland.replication.partial.wire;

/** Why an island changes the source of an origin's names. */
public enum SwitchCause {
  /** A hub is willing. */
  JOINED,
  /** The plan or the config no longer has that hub. */
  PLAN,
  /** The hub cannot serve, or does not know how. */
  DECLINED,
  /** The hub takes nothing in, and there is a way round it. */
  SILENT,
  /** There was a restore or a fork, or a reply was lost, and only the origin can settle that. */
  DOUBT
}
