package interisland.federation;

import interisland.dns.Name;
import java.util.List;

/**
 * Marks a federation as the part that one site of a fleet knows. It lacks the other sites that this
 * one has had nothing to do with.
 *
 * @param areas the names directly below which such sites may have suffixes that nothing else shows
 */
public record Excerpt(String site, List<Name> areas) {}
