package interisland.zone;

import interisland.dns.Name;
import java.util.List;

/**
 * An island's authority over a suffix. No zone above the suffix denies the names under it.
 *
 * @param privateNames the names that no built-in zone answers, as that island's root or {@code
 *     arpa} zone has records at or below them
 * @param newLocalZones the local zones under the suffix that have never known the cuts below them
 */
public record Claim(
    Name suffix, String island, State state, List<Name> privateNames, List<Name> newLocalZones) {
  /** The island of awaited names whose holder was removed. */
  public static final String NOBODY = "";

  /** What becomes of a name that no known zone under the suffix has. */
  public enum State {
    /** We do not have that island's zone list, so the name misses and is asked of it. */
    UNLISTED,
    /** We have the list, so the name is in no zone. */
    LISTED,
    /** The name's zone is between two origins. It misses, and there is nobody to ask yet. */
    AWAITED,
    /** As {@link #LISTED}, but that island's root or {@code arpa} zone may have the name. */
    MERGED,
    /**
     * A site that is not known here may hold the name. It misses, and the directory is asked. The
     * suffix itself is under no claim.
     */
    AREA,
    /** The name is in an area, but is known to be under no claim. */
    VACANT,
    /** As {@link #LISTED}, but there may be zones below the suffix that are not known here. */
    UNCHARTED,
    /** As {@link #UNLISTED}, but the suffix has a new holder, and its cuts were known before. */
    MOVED,
    /**
     * As {@link #UNCHARTED}, but the operator says that there are none. Wildcards, DNAMEs and
     * delegations answer, and only denials wait.
     */
    VOUCHED
  }

  public Claim(Name suffix, String island, State state) {
    this(suffix, island, state, List.of(), List.of());
  }

  public Claim(Name suffix, String island, boolean listed) {
    this(suffix, island, listed ? State.LISTED : State.UNLISTED);
  }

  public static Claim awaited(Name suffix, String island) {
    return new Claim(suffix, island, State.AWAITED);
  }

  public boolean listed() {
    return state == State.LISTED || state == State.MERGED || uncharted();
  }

  /** Whether the list is here, but may lack zones below the suffix. */
  public boolean uncharted() {
    return state == State.UNCHARTED || state == State.VOUCHED;
  }

  public boolean awaited() {
    return state == State.AWAITED || state == State.AREA;
  }

  /** Whether a zone above the suffix ends here. Only a local zone can be above an area. */
  boolean cuts() {
    return state != State.AREA && state != State.VACANT;
  }

  /** The suffix whose deed would settle an awaited name. */
  public Name suffixToSettle(Name name) {
    Name child = name;
    while (state == State.AREA && !child.parent().equals(suffix)) {
      child = child.parent();
    }
    return state == State.AREA ? child : suffix;
  }
}
