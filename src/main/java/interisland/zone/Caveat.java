package interisland.zone;

import interisland.dns.Name;

/**
 * An island's word that the zone around a name may lack names at or below it. The zone goes on
 * answering what it has there, and a name that it lacks misses. Zones below the name are not
 * concerned.
 */
public record Caveat(Name name, String island) {}
