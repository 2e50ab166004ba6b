package interisland.node.config;

import interisland.base.health.Refusal;
import interisland.cluster.log.Member;
import interisland.cluster.peer.PeerCredentials;
import interisland.cluster.state.Command;
import interisland.dns.ZonePattern;
import interisland.dns.access.Access;
import interisland.dns.access.Network;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.partial.ask.Holdings;
import interisland.replication.partial.wire.Related;
import interisland.serve.dnstap.Dnstap;
import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a gateway has beyond what a relay has. Members, zones and subscriptions are read only at
 * founding; afterwards the island's log holds them.
 *
 * @param dnsTls where DNS is served over TLS, with the certificate of {@code httpTls}
 * @param peer where this node listens for its peers, on TCP and UDP
 * @param replicate patterns of the remote zones that are pushed here whole
 * @param orders what it says of hidden zones, primaries, secondaries and resolvers
 * @param workers the number of threads that answer lookups over UDP
 * @param xdpInterface where plain UDP queries are taken by AF_XDP, which serves about half as many
 *     lookups again. It is off by default, since it needs privileges and goes round the host's
 *     firewall. Turn it on if lookups fill a gateway's processors. See journal/af-xdp.md.
 * @param ticketsPerAddress the most tickets that one address may have open, if not the default
 * @param waitForReply how long a DNS miss may be held if its reply is due by then, so that a new
 *     name resolves at the first try. It is zero by default, since a held miss does not get its
 *     ticket at once. Set it where a round trip takes under two seconds. See
 *     journal/waiting-for-replies.md
 * @param relatedNames how many names one miss may bring along
 * @param keepUnusedDays for how long a fetched name stays without being used
 * @param dnstap where lookups are logged, which shows what each host was told. It is off by
 *     default, since it costs processor time and records what people look up. Turn it on to audit
 *     or to troubleshoot. See journal/dnstap.md
 * @param rotateAnswers whether a set's first record varies, which spreads the clients that take the
 *     first address. It is off by default, so that equal lookups get equal replies. Turn it on if a
 *     name's addresses are to share a load. See journal/dnstap.md
 * @param askHubs the hubs that may answer this island's misses, besides an authority. A hub saves
 *     the trip to the origin, but could forge names, so none is listed unless the operator trusts
 *     it. See journal/hubs-answer.md
 * @param islandSecret the root of the keys of the read fence and of tickets
 * @param peerTls the TLS key and certificate with which the island's nodes know each other
 */
public record GatewayConfig(
    InetSocketAddress dns,
    Optional<InetSocketAddress> dnsTls,
    InetSocketAddress http,
    Optional<Tls> httpTls,
    InetSocketAddress peer,
    List<Member> members,
    List<ZoneSource> zones,
    List<ZonePattern> replicate,
    List<Command<?>> orders,
    Access access,
    int workers,
    Optional<String> xdpInterface,
    Optional<Integer> ticketsPerAddress,
    Duration waitForReply,
    boolean keepCopies,
    int relatedNames,
    int keepUnusedDays,
    Optional<Dnstap> dnstap,
    boolean rotateAnswers,
    Set<String> askHubs,
    byte[] islandSecret,
    PeerCredentials peerTls) {
  public static final int MAX_WORKERS = 256;

  private static final String UNIX = "unix:";

  /** Hosts give up on a server after five seconds. */
  public static final int MAX_WAIT_FOR_REPLY_S = 4;

  private static final int MAX_UNUSED_DAYS = 36_500;

  /** The PEM files of the HTTP server's certificate chain and private key. */
  public record Tls(Path certificate, Path key) {}

  static GatewayConfig read(Section top, String node, Secrets.Island secrets) {
    Set<InetSocketAddress> addresses = new HashSet<>();
    List<Member> members =
        top.entries(
            "members",
            entry -> {
              if (!addresses.add(entry.parsed(Addresses::parseMember))) {
                throw entry.fault("has the same address as another member");
              }
              return new Member(Labels.ofEntry(entry), entry.text());
            });
    Labels.among(top.key("node"), members.stream().map(Member::name).toList(), "in [members]");
    Member self = named(members, node);
    InetSocketAddress peer =
        top.optional("peer").map(Section.Value::address).orElse(peerPort(self));
    List<Network> networks =
        top.optional("lookup_networks")
            .map(value -> value.list(item -> item.parsed(Network::of)))
            .orElse(Access.PRIVATE_NETWORKS);
    Optional<Tls> tls = top.optional("http_tls").map(value -> value.table(GatewayConfig::tls));
    return new GatewayConfig(
        top.key("dns").parsed(GatewayConfig::dnsAddress),
        top.optional("dns_tls").map(value -> dnsTls(value, tls)),
        top.key("http").address(),
        tls,
        peer,
        members,
        ZoneSource.readAll(top),
        readReplicate(top).stream().map(ZonePattern::of).toList(),
        orders(top, secrets),
        top.key("secrets")
            .checked(() -> new Access(secrets.tokens(), secrets.tsigKeys(), networks)),
        top.optional("workers").map(v -> v.count(1, MAX_WORKERS)).orElse(defaultWorkers()),
        top.optional("xdp_interface").map(Section.Value::text),
        top.optional("tickets_per_address").map(v -> v.count(1, Integer.MAX_VALUE)),
        top.optional("wait_for_reply_s")
            .map(v -> Duration.ofMillis(Math.round(1000 * v.number(0, MAX_WAIT_FOR_REPLY_S))))
            .orElse(Duration.ZERO),
        top.flag("keep_copies", true),
        top.optional("related_names")
            .map(v -> v.count(0, Related.MOST_ALLOWANCE))
            .orElse(Related.DEFAULT_ALLOWANCE),
        top.optional("keep_unused_days")
            .map(v -> v.count(Holdings.IDLE_DAYS, MAX_UNUSED_DAYS))
            .orElse(Holdings.IDLE_DAYS),
        dnstap(top, node),
        top.flag("rotate_answers", false),
        Set.copyOf(top.list("ask_hubs", item -> item.parsed(Labels::check))),
        secrets.secret(),
        secrets.peerTls().among(namesAndHosts(members)));
  }

  /** The entry of a name that is under {@code [members]}. */
  public Member member(String name) {
    return named(members, name);
  }

  private static Member named(List<Member> members, String name) {
    return members.stream().filter(each -> each.name().equals(name)).findFirst().orElseThrow();
  }

  /** Why the other members may refuse this gateway's certificate. */
  public Optional<String> certificateFault() {
    return members.size() > 1 ? peerTls.fault() : Optional.empty();
  }

  private static List<String> namesAndHosts(List<Member> members) {
    return members.stream()
        .flatMap(
            each -> Stream.of(each.name(), Addresses.parseMember(each.address()).getHostString()))
        .toList();
  }

  /** A host name may not resolve yet, so a gateway that has one listens on every address. */
  private static InetSocketAddress peerPort(Member self) {
    InetSocketAddress address = Addresses.parseMember(self.address());
    return address.isUnresolved() ? new InetSocketAddress(address.getPort()) : address;
  }

  private static List<Command<?>> orders(Section top, Secrets.Island secrets) {
    List<Command<?>> orders = new ArrayList<>(ExistingDns.read(top, secrets.tsigKeys()));
    List<ZonePattern> hidden = top.list("hide", item -> item.parsed(ZonePattern::of));
    if (!hidden.isEmpty()) {
      orders.addFirst(new FeedCommand.Hide(hidden));
    }
    return List.copyOf(orders);
  }

  static List<String> readReplicate(Section section) {
    return section.list("replicate", item -> item.parsed(ZonePattern::of).toString());
  }

  private static InetSocketAddress dnsTls(Section.Value value, Optional<Tls> tls) {
    if (tls.isEmpty()) {
      throw value.fault("needs the certificate and key of an [http_tls] table");
    }
    return value.address();
  }

  private static Optional<Dnstap> dnstap(Section top, String node) {
    boolean onlyMisses = !top.list("dnstap_only", GatewayConfig::kindOfLookup).isEmpty();
    long maxBytes =
        top.optional("dnstap_max_bytes")
            .map(value -> value.whole(Dnstap.LEAST_BYTES, Long.MAX_VALUE))
            .orElse(Dnstap.DEFAULT_BYTES);
    return top.optional("dnstap")
        .map(
            value -> {
              boolean socket = value.text().startsWith(UNIX);
              Path path =
                  socket
                      ? value.parsed(
                          text ->
                              top.file()
                                  .toAbsolutePath()
                                  .resolveSibling(text.substring(UNIX.length())))
                      : value.path();
              return new Dnstap(node, path, socket, onlyMisses, maxBytes);
            });
  }

  private static String kindOfLookup(Section.Value value) {
    if (!value.text().equals("misses")) {
      throw value.fault("may list only \"misses\"");
    }
    return value.text();
  }

  static Tls tls(Section section) {
    return new Tls(section.key("certificate").path(), section.key("key").path());
  }

  /** One worker for each processor; eight at most, as they share one socket. */
  private static int defaultWorkers() {
    return Math.clamp(Runtime.getRuntime().availableProcessors(), 1, 8);
  }

  @Override
  public String toString() {
    return "the gateway at " + dns;
  }

  private static InetSocketAddress dnsAddress(String text) {
    InetSocketAddress address = Addresses.parse(text);
    if (address.getAddress() instanceof Inet6Address host && host.isLinkLocalAddress()) {
      throw Refusal.invalid(
          "DNS cannot be served on a link-local IPv6 address; use another, or [::]");
    }
    return address;
  }

  /** The patterns of the key {@code hide}. */
  public List<ZonePattern> hidden() {
    return orders.stream()
        .flatMap(
            order ->
                order instanceof FeedCommand.Hide hide ? hide.patterns().stream() : Stream.empty())
        .toList();
  }
}
