package interisland.shown;

import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.state.Command;
import java.util.List;

/** An operator's leave to show these replicas at their older serials. It gives those it frees. */
public record Rewind(List<ZonePattern> zones) implements Command<List<Name>> {}
