package interisland.node.site;

import interisland.cluster.log.Member;
import interisland.node.config.Addresses;
import interisland.node.config.ZoneSource;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.tomlj.MutableTomlTable;

/** Builds the text of a node's config, with a comment on each key. */
public final class NodeFile {
  private final MutableTomlTable top = MutableTomlTable.create();

  /** Paths are written as given, so relative ones count from the config's folder. */
  public NodeFile(String party, String node, Path federation, Path secrets, Path data) {
    top.set("party", party).set("node", node);
    put(
        "federation",
        federation.toString(),
        "The parties and the contact plan; the same at every site.");
    put("secrets", secrets.toString(), "The same on every node of this party.");
    put("data", data.toString(), "This node's state. Give every node its own.");
  }

  public NodeFile link(InetSocketAddress address) {
    return put("link", Addresses.format(address), "Bundles arrive here, over UDP.");
  }

  public NodeFile http(InetSocketAddress address) {
    return put("http", Addresses.format(address), "The HTTP interface.");
  }

  public NodeFile dns(InetSocketAddress address) {
    return put("dns", Addresses.format(address), "DNS, over UDP and TCP.");
  }

  public NodeFile peer(InetSocketAddress address) {
    return put("peer", Addresses.format(address), "Where it listens for the island's other nodes.");
  }

  public NodeFile httpTls(Path certificate, Path key) {
    top.getOrCreateTable("http_tls")
        .set("certificate", certificate.toString())
        .set("key", key.toString());
    return this;
  }

  public NodeFile zones(List<ZoneSource> zones, List<String> replicate) {
    put(
        "zones",
        zones.stream().map(NodeFile::zone).toList(),
        "Zone files, or folders of *.zone. Read when the island is formed.");
    return put(
        "replicate", replicate, "Remote zones to hold whole; others are fetched name by name.");
  }

  public NodeFile askHubs(List<String> hubs) {
    return hubs.isEmpty()
        ? this
        : put("ask_hubs", hubs, "Hubs that may answer misses, and so could forge them.");
  }

  public NodeFile labClock(Path file) {
    return put("lab_clock", file.toString(), "Mission time, in place of the system's clock.");
  }

  public NodeFile members(List<Member> members) {
    MutableTomlTable table = top.getOrCreateTable("members");
    members.forEach(member -> table.set(List.of(member.name()), member.address()));
    top.setCommentAbove(
        "members", "The island's gateways, and where they reach each other on TCP and UDP.");
    return this;
  }

  /** Takes the addresses by party, or by {@code PARTY/LINK}. */
  public NodeFile neighbours(Map<String, List<InetSocketAddress>> neighbours) {
    MutableTomlTable table = top.getOrCreateTable("neighbours");
    neighbours.forEach(
        (name, addresses) -> table.set(List.of(name.split("/", 2)), Addresses.format(addresses)));
    top.setCommentAbove(
        "neighbours",
        "For each party that this one has contacts with, every address to send its bundles to.");
    return this;
  }

  /** Adds or replaces any keys. */
  public NodeFile with(Map<String, Object> settings) {
    settings.forEach((key, value) -> top.set(List.of(key), value));
    return this;
  }

  public String toToml() {
    return top.toToml();
  }

  private NodeFile put(String key, Object value, String comment) {
    top.set(key, value).setCommentAbove(key, comment);
    return this;
  }

  private static Object zone(ZoneSource source) {
    return source.staleAfterMs() == ZoneSource.DEFAULT_STALE_AFTER_MS
        ? source.path().toString()
        : MutableTomlTable.createInline()
            .set("path", source.path().toString())
            .set("stale_after_s", source.staleAfterMs() / 1000.0);
  }
}
