package interisland.config;

import interisland.access.TsigKey;
import interisland.dns.Name;
import interisland.state.Command;
import interisland.upstream.Secondary;
import interisland.upstream.Server;
import interisland.upstream.Source;
import interisland.upstream.UpstreamCommand;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Reads the keys that name ordinary DNS servers, as the orders that an operator could give later.
 */
final class ExistingDns {
  private ExistingDns() {}

  static List<Command<?>> read(Section top, List<TsigKey> keys) {
    List<Command<?>> orders = new ArrayList<>();
    long bound = ZoneSource.staleAfter(top, ZoneSource.DEFAULT_STALE_AFTER_MS);
    Set<Name> seen = new HashSet<>();
    top.list("primaries", item -> item.table(primary -> sources(primary, keys, bound, seen)))
        .forEach(
            sources -> sources.forEach(source -> orders.add(new UpstreamCommand.Follow(source))));
    top.list("secondaries", item -> item.table(secondary -> secondary(secondary, keys)))
        .forEach(secondary -> orders.add(new UpstreamCommand.AddSecondary(secondary)));
    return orders;
  }

  private static List<Source> sources(
      Section section, List<TsigKey> keys, long usualBound, Set<Name> seen) {
    Server primary = server(section, keys);
    long bound = ZoneSource.staleAfter(section, usualBound);
    List<Source> sources = new ArrayList<>();
    for (String kind : List.of("zones", "catalogs")) {
      sources.addAll(
          section.list(
              kind,
              item -> {
                Name apex = item.parsed(Name::of);
                if (!seen.add(apex)) {
                  throw item.fault("names " + apex + " a second time");
                }
                return new Source(apex, primary, bound, kind.equals("catalogs"), null);
              }));
    }
    if (sources.isEmpty()) {
      throw section.fault("a primary needs 'zones' or 'catalogs'");
    }
    return sources;
  }

  private static Secondary secondary(Section section, List<TsigKey> keys) {
    return new Secondary(server(section, keys), Secrets.zones(section));
  }

  private static Server server(Section section, List<TsigKey> keys) {
    return Server.of(
        section.key("address").address(),
        section.optional("key").map(value -> key(value, keys)).orElse(null));
  }

  private static TsigKey key(Section.Value value, List<TsigKey> keys) {
    Name name = value.parsed(Name::of);
    return keys.stream()
        .filter(key -> key.name().equals(name))
        .findFirst()
        .orElseThrow(() -> value.fault("must be the name of a [[tsig]] key in the secrets file"));
  }
}
