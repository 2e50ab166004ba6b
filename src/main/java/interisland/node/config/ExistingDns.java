package interisland.node.config;

import interisland.cluster.state.Command;
import interisland.dns.Name;
import interisland.dns.access.TsigKey;
import interisland.external.resolver.OutsideCommand;
import interisland.external.resolver.WayOut;
import interisland.external.xfr.Secondary;
import interisland.external.xfr.Server;
import interisland.external.xfr.Source;
import interisland.external.xfr.UpstreamCommand;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
    Set<String> addresses = new HashSet<>();
    top.list("secondaries", item -> item.table(secondary -> secondary(secondary, keys, addresses)))
        .forEach(secondary -> orders.add(new UpstreamCommand.AddSecondary(secondary)));
    Set<Name> outside = new HashSet<>();
    top.list(
            "resolvers",
            item -> item.table(resolver -> item.checked(wayOut(resolver, bound, outside))))
        .forEach(way -> orders.add(new OutsideCommand.Open(way)));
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
                Name apex = once(item, item.parsed(Name::of), seen);
                return new Source(apex, primary, bound, kind.equals("catalogs"), null);
              }));
    }
    if (sources.isEmpty()) {
      throw section.fault("a primary needs 'zones' or 'catalogs'");
    }
    return sources;
  }

  private static Supplier<WayOut> wayOut(Section section, long usualBound, Set<Name> seen) {
    Section.Value zone = section.key("zone");
    Name apex = once(zone, zone.parsed(Name::of), seen);
    Server resolver = server(section.key("address"), null);
    long bound = ZoneSource.staleAfter(section, usualBound);
    int minTtlS =
        section
            .optional("min_ttl_s")
            .map(value -> value.count(1, WayOut.MAX_TTL_S))
            .orElse(WayOut.DEFAULT_MIN_TTL_S);
    int maxNames =
        section
            .optional("max_names")
            .map(value -> value.count(1, WayOut.MOST_NAMES))
            .orElse(WayOut.DEFAULT_MAX_NAMES);
    List<Integer> types =
        section
            .optional("types")
            .map(value -> value.list(item -> item.parsed(WayOut::type)))
            .orElse(WayOut.DEFAULT_TYPES);
    boolean trustsAd = section.flag("trust_ad", false);
    int queriesAtOnce =
        section
            .optional("queries_at_once")
            .map(value -> value.count(1, WayOut.MOST_QUERIES_AT_ONCE))
            .orElse(WayOut.DEFAULT_QUERIES_AT_ONCE);
    boolean share = section.flag("share", false);
    return () ->
        new WayOut(apex, resolver, bound, minTtlS, maxNames, types, queriesAtOnce, trustsAd, share);
  }

  private static Secondary secondary(Section section, List<TsigKey> keys, Set<String> seen) {
    boolean noKey = section.optional("no_key").map(Section.Value::flag).orElse(false);
    if (noKey && (section.optional("zones").isEmpty() || section.optional("key").isPresent())) {
      throw section.fault("a secondary with 'no_key' needs 'zones', and takes no 'key'");
    }
    Server server = server(section, keys);
    var _ = once(section.key("address"), server.toString(), seen);
    var zones = Secrets.zones(section);
    return section.key("address").checked(() -> new Secondary(server, zones, noKey));
  }

  /** A second order about one thing would replace the first. */
  private static <T> T once(Section.Value value, T named, Set<T> seen) {
    if (!seen.add(named)) {
      throw value.fault("names " + named + " a second time");
    }
    return named;
  }

  private static Server server(Section section, List<TsigKey> keys) {
    return server(
        section.key("address"),
        section.optional("key").map(value -> key(value, keys)).orElse(null));
  }

  private static Server server(Section.Value address, @Nullable TsigKey key) {
    return address.parsed(
        text ->
            Server.of(
                Stream.of(text.split(",", -1)).map(each -> Addresses.parse(each.strip())).toList(),
                key));
  }

  private static TsigKey key(Section.Value value, List<TsigKey> keys) {
    Name name = value.parsed(Name::of);
    return keys.stream()
        .filter(key -> key.name().equals(name))
        .findFirst()
        .orElseThrow(() -> value.fault("must be the name of a [[tsig]] key in the secrets file"));
  }
}
