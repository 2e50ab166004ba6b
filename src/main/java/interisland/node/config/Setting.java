package interisland.node.config;

import interisland.base.codec.Cbor;
import interisland.base.codec.Sha256;
import interisland.cluster.log.Member;
import interisland.cluster.state.Command;
import interisland.dns.ZonePattern;
import interisland.external.resolver.OutsideCommand;
import interisland.external.resolver.WayOut;
import interisland.external.xfr.Secondary;
import interisland.external.xfr.Source;
import interisland.external.xfr.UpstreamCommand;
import interisland.federation.Federation;
import interisland.federation.plan.Contact;
import interisland.replication.feed.model.FeedCommand;
import interisland.ticket.Tickets;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * One item of a config that is read when an island is formed, and is the island's own from then on.
 *
 * @param key the config's key
 * @param subject which of the key's items it is, in words that hold no secret
 * @param digest stands for all its details
 */
public record Setting(String key, String subject, String digest) {
  public static final String HIDE = "hide";
  public static final String ZONES = "zones";
  public static final String FEDERATION = "federation";

  /** It is no key, but the config's folder. That tells a moved site from an edited path. */
  public static final String SITE = "site";

  /** The keys whose lines are rightly left as they are when orders change the island. */
  private static final Set<String> MAY_LAG =
      Set.of(ZONES, "members", FEDERATION, "party_keys", SITE);

  /** A setting that is read from a damaged file may lack a field. */
  public Setting {
    Objects.requireNonNull(key);
    Objects.requireNonNull(subject);
    Objects.requireNonNull(digest);
  }

  public static Set<Setting> allOf(NodeConfig config) {
    GatewayConfig gateway = config.gateway().orElseThrow();
    Set<Setting> all = new LinkedHashSet<>();
    all.add(site(config));
    gateway.replicate().forEach(pattern -> all.add(replicate(pattern)));
    all.add(
        ticketLimit(
            gateway
                .ticketsPerAddress()
                .map(Long::valueOf)
                .orElse(Tickets.DEFAULT_LIMIT_PER_ADDRESS)));
    for (Command<?> order : gateway.orders()) {
      switch (order) {
        case FeedCommand.Hide hide -> hide.patterns().forEach(pattern -> all.add(hide(pattern)));
        case UpstreamCommand.Follow follow -> all.add(primary(follow.source()));
        case UpstreamCommand.AddSecondary add -> all.add(secondary(add.secondary()));
        case OutsideCommand.Open open -> all.add(resolver(open.way()));
        default -> throw new IllegalStateException("no setting stands for " + order);
      }
    }
    gateway.zones().forEach(zone -> all.add(of(ZONES, zone.subject(), zone.staleAfterMs())));
    gateway.members().forEach(member -> all.add(member(member)));
    itemsOf(config.federation()).forEach((subject, item) -> all.add(of(FEDERATION, subject, item)));
    config.partyKeys().forEach(key -> all.add(partyKey(key.publicKey().text())));
    return all;
  }

  /** By subject, each party's entry and each link's contacts, whatever their order in the file. */
  public static Map<String, ?> itemsOf(Federation federation) {
    Map<String, Object> items = new TreeMap<>();
    federation
        .withAuthority()
        .parties()
        .forEach(party -> items.put("party " + party.name(), party));
    items.putAll(
        federation.contacts().stream()
            .distinct()
            .sorted(
                Comparator.comparing(Contact::from)
                    .thenComparing(Contact::to)
                    .thenComparingLong(Contact::startMs)
                    .thenComparingLong(Contact::endMs)
                    .thenComparing(Contact::toString))
            .collect(
                Collectors.groupingBy(
                    each -> "contacts from " + each.from() + " to " + each.to())));
    return items;
  }

  public static Setting site(NodeConfig config) {
    return of(SITE, config.file().resolveSibling("").normalize(), "");
  }

  public static Setting member(Member member) {
    return of("members", member.name(), member);
  }

  public static Setting partyKey(String publicKey) {
    return of("party_keys", publicKey, "");
  }

  public static Setting hide(ZonePattern pattern) {
    return of(HIDE, pattern, "");
  }

  public static Setting replicate(ZonePattern pattern) {
    return of("replicate", pattern, "");
  }

  public static Setting ticketLimit(long limit) {
    return of("tickets_per_address", limit, "");
  }

  public static Setting primary(Source source) {
    return of("primaries", source.apex(), source);
  }

  public static Setting secondary(Secondary secondary) {
    return of("secondaries", secondary.server(), secondary);
  }

  public static Setting resolver(WayOut way) {
    return of("resolvers", way.apex(), way);
  }

  private static Setting of(String key, Object subject, Object details) {
    return new Setting(
        key, subject.toString(), HexFormat.of().formatHex(Sha256.of(Cbor.encode(details))));
  }

  /** Whether a difference from the island is usual, so that only a record can show an edit. */
  public boolean mayLag() {
    return MAY_LAG.contains(key);
  }

  /** Says that an edit of it has no effect, and which orders have. */
  public String ignored() {
    String orders =
        switch (key) {
          case HIDE -> "hide` or `publish";
          case "replicate" -> "subscribe` or `unsubscribe";
          case "tickets_per_address" -> "ticket-limit";
          case "primaries" -> "primary";
          case "secondaries" -> "secondary";
          case "resolvers" -> "resolver";
          case ZONES -> "zone";
          case "members" -> "member";
          case FEDERATION -> "party` or `plan replace`, or write the file anew with `party export";
          default -> "keys";
        };
    return "%s (%s) counts only when the island is formed; use `interisland %s`"
        .formatted(key, subject, orders);
  }
}
