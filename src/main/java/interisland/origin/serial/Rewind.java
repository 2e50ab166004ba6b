package interisland.origin.serial;

import interisland.cluster.state.Command;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import java.util.List;

/** An operator's leave to show these replicas at their older serials. It gives those it frees. */
public record Rewind(List<ZonePattern> zones) implements Command<List<Name>> {}
