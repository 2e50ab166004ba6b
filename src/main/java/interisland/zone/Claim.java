package interisland.zone;

import com.fasterxml.jackson.annotation.JsonIgnore;
import interisland.dns.Name;

/**
 * An island's authority over a suffix.
 *
 * @param listed whether we follow that island's zone list, so that a name in no known zone is in
 *     none
 * @param awaited whether a zone here is on its way from another origin, so that such a name misses
 */
public record Claim(Name suffix, String island, boolean listed, @JsonIgnore boolean awaited) {
  /** The island of an awaited zone that is under no suffix. */
  public static final String NOBODY = "";

  public Claim(Name suffix, String island, boolean listed) {
    this(suffix, island, listed, false);
  }
}
