package interisland.external.xfr;

import interisland.dns.Name;
import interisland.dns.ZonePattern;
import java.util.List;

/** An ordinary server that is sent NOTIFY when one of these zones changes. */
public record Secondary(Server server, List<ZonePattern> zones) {
  boolean takes(Name apex) {
    return ZonePattern.anyMatches(zones, apex);
  }
}
