package interisland.origin.serial;

import interisland.cluster.state.Command;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import java.util.List;

/**
 * An operator's permission to show these replicas at their older serials. Gives the apexes that it
 * frees.
 */
public record Rewind(List<ZonePattern> zones) implements Command<List<Name>> {}
