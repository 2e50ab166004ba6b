package interisland.zone;

import interisland.dns.Name;

/**
 * An island's authority over a suffix.
 *
 * @param listed whether we follow that island's zone list, so that a name in no known zone is in
 *     none
 */
public record Claim(Name suffix, String island, boolean listed) {}
