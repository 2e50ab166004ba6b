package interisland.replication.feed;

import interisland.dns.Name;
import interisland.zone.Zone;
import java.util.function.Supplier;

/**
 * A zone of a seeded lab.
 *
 * @param built called only if this island holds the zone whole
 */
public record SeedZone(String origin, Name apex, long staleAfterMs, Supplier<Zone> built) {}
