package interisland.zone;

import interisland.dns.Name;

/**
 * An island's word that the zone around a name may lack names at or below it. The zone goes on
 * answering what it has there. A name that it lacks misses, even if a wildcard above the caveat
 * would stand for it. Zones below the name are not concerned.
 *
 * <p>The name may be a {@link TypeMark}, which says that only a type is lacking.
 */
public record Caveat(Name name, String island) {}
