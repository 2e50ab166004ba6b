package interisland.external.xfr;

import interisland.dns.Name;
import org.jspecify.annotations.Nullable;

/**
 * Where one zone is copied from.
 *
 * @param catalog whether it is a catalog (RFC 9432), which is not served, and whose members are
 *     followed with the same primary and bound
 * @param member null unless a catalog added it
 */
public record Source(
    Name apex, Server primary, long staleAfterMs, boolean catalog, @Nullable Membership member) {
  /** A zone's entry in a catalog. */
  public record Membership(Name catalog, Name entry) {}

  boolean isMemberOf(Name apexOfCatalog) {
    return member != null && member.catalog.equals(apexOfCatalog);
  }
}
