package interisland.zone;

import interisland.dns.Rr;
import java.util.List;

/**
 * All that one zone says about one name, for every type. A partial replica holds these.
 *
 * @param glue the addresses that a delegation needs
 */
public record Verdict(Kind kind, List<Rr> records, List<Rr> glue) {
  /** What the records are. */
  public enum Kind {
    /** The name's own, or a wildcard's under its name. None, for an empty non-terminal. */
    EXISTS,
    /** There are none: the name does not exist. */
    ABSENT,
    /** The NS and DS sets of the cut at or above the name. */
    DELEGATED,
    /** The DNAME above the name. */
    REDIRECTED
  }
}
