package interisland.origin.serial;

import interisland.dns.ZonePattern;
import java.util.List;

/**
 * An operator's permission to show these replicas at their older serials. Gives the apexes that it
 * frees.
 */
public record Rewind(List<ZonePattern> zones) implements ShownCommand {}
