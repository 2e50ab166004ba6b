package interisland.external.xfr;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import java.util.List;

/**
 * An ordinary server that is sent NOTIFY when one of these zones changes.
 *
 * @param noKey whether its address may transfer these zones without TSIG. It is stored only if so
 */
public record Secondary(
    Server server,
    List<ZonePattern> zones,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean noKey) {
  public Secondary {
    if (server.second() != null) {
      throw Refusal.invalid("a secondary has one address; add the other as a secondary of its own");
    }
    if (noKey && server.key() != null) {
      throw Refusal.invalid("a secondary has a key or is admitted without one, not both");
    }
  }

  boolean takes(Name apex) {
    return ZonePattern.anyMatches(zones, apex);
  }
}
