package interisland.federation;

import interisland.dns.Name;
import java.util.List;

/**
 * An island or a relay, as the others know it.
 *
 * @param number its node number in bundle addresses ({@code ipn:NUMBER.1})
 * @param suffixes those that the authority wants it to have; none for a relay. {@link
 *     Federation#deeds} says who holds each now
 * @param keys its public keys in text form, oldest first; none for another implementation's agent
 * @param authority whether all parties take its word on parties, keys and the plan
 */
public record Party(
    String name,
    long number,
    Kind kind,
    List<Name> suffixes,
    List<String> keys,
    boolean authority) {
  public static final long MAX_NUMBER = 0xffff_fffeL;

  /** A party that is no authority. */
  public Party(String name, long number, Kind kind, List<Name> suffixes, List<String> keys) {
    this(name, number, kind, suffixes, keys, false);
  }

  public Party withKeys(List<String> others) {
    return new Party(name, number, kind, suffixes, others, authority);
  }

  /** What runs there. */
  public enum Kind {
    ISLAND,
    RELAY,
    /** Another implementation's bundle agent, which only forwards. */
    AGENT
  }
}
