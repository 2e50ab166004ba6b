package interisland.node.config;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Refusal;
import interisland.base.time.LabClock;
import interisland.base.time.MissionClock;
import interisland.base.time.SystemClock;
import interisland.dtn.tcp.TcpLinks;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.plan.Channel;
import interisland.federation.plan.Contact;
import interisland.federation.trust.PartyKey;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * One process's file, with the secrets and the federation that it names.
 *
 * @param sources this file, those two, and for a gateway the plans that the federation file names
 * @param data the folder of its state, which may not exist yet
 * @param link where it listens for bundles
 * @param neighbours for each link by UDP, under its {@link Channel#key}, its addresses, of which
 *     one at a time is sent to
 * @param spareShare the most of a contact's rate that spare repair may take
 * @param http where it serves HTTP, which a relay need not do
 * @param partyKeys the party's private keys, oldest first
 * @param gateway absent for a relay
 */
public record NodeConfig(
    Path file,
    List<Path> sources,
    Party party,
    String node,
    Path data,
    InetSocketAddress link,
    Map<String, List<InetSocketAddress>> neighbours,
    TcpLinks tcp,
    double spareShare,
    Optional<InetSocketAddress> http,
    Federation federation,
    List<PartyKey> partyKeys,
    MissionClock clock,
    Optional<GatewayConfig> gateway) {

  public static NodeConfig read(Path file) {
    return read(file, FederationFile::contents);
  }

  /**
   * Reads a node's file, for a caller that reads many nodes' files and keeps the federation that
   * they share.
   */
  public static NodeConfig read(Path file, Function<Path, FederationFile.Contents> federations) {
    return Section.read(file, top -> read(top, federations));
  }

  /** The sources begin with the node's file, the federation file and this. */
  Path secretsFile() {
    return sources.get(2);
  }

  /** The sources, without the plans that the federation file names. */
  List<Path> ownFiles() {
    return sources.subList(0, 3);
  }

  private static NodeConfig read(Section top, Function<Path, FederationFile.Contents> federations) {
    FederationFile.Contents contents = federations.apply(top.key("federation").path());
    Federation federation = contents.federation();
    Map<String, Party> parties = new TreeMap<>();
    federation.parties().forEach(party -> parties.put(party.name(), party));
    Party party =
        requireNonNull(
            parties.get(
                Labels.among(top.key("party"), parties.keySet(), "in the federation file")));
    if (party.kind() == Party.Kind.AGENT) {
      throw top.key("party").fault(party.name() + " is another implementation's agent");
    }
    String node = top.key("node").parsed(Labels::check);
    Secrets secrets = Secrets.read(top.key("secrets").path());
    // An island keeps its keys in its state, where a rotation may have replaced these.
    if (party.kind() != Party.Kind.ISLAND && !isAnyListed(secrets.partyKeys(), party)) {
      throw top.key("secrets").fault(noKeyListed(party));
    }
    List<Path> sources =
        new ArrayList<>(
            List.of(top.file(), top.key("federation").path(), top.key("secrets").path()));
    Optional<GatewayConfig> gateway = Optional.empty();
    if (party.kind() == Party.Kind.ISLAND) {
      Secrets.Island island =
          secrets.island().orElseThrow(() -> top.key("secrets").fault("has no island_secret"));
      gateway = Optional.of(GatewayConfig.read(top, node, island));
    }
    sources.addAll(contents.plans());
    LinkAddresses addresses =
        LinkAddresses.read(
            top,
            federation.contacts().stream()
                .filter(contact -> contact.from().equals(party.name()))
                .toList());
    return new NodeConfig(
        top.file().toAbsolutePath(),
        List.copyOf(sources),
        party,
        node,
        top.key("data").path(),
        top.key("link").address(),
        addresses.udp(),
        addresses.tcp(),
        top.optional("spare_share").map(value -> value.number(0, 1)).orElse(1.0),
        top.optional("http").map(Section.Value::address),
        federation,
        secrets.partyKeys(),
        top.optional("lab_clock").map(NodeConfig::labClock).orElse(new SystemClock()),
        gateway);
  }

  private static boolean isAnyListed(List<PartyKey> keys, Party party) {
    return keys.stream().anyMatch(key -> party.keys().contains(key.publicKey().text()));
  }

  private static String noKeyListed(Party party) {
    return "none of its party_keys is listed for " + party.name() + " in the federation file";
  }

  /**
   * Why no island can be formed with these keys. One that has rotated its key needs none of them.
   */
  public Optional<String> foundingFault() {
    return isAnyListed(partyKeys, party)
        ? Optional.empty()
        : Optional.of("secrets: " + noKeyListed(party));
  }

  /** Refuses a config that has a {@link #foundingFault}. */
  public void requireFoundingKey() {
    Optional<String> fault = foundingFault();
    if (fault.isPresent()) {
      throw Refusal.invalid(file + ": " + fault.get());
    }
  }

  private static MissionClock labClock(Section.Value value) {
    try {
      return LabClock.open(value.path());
    } catch (IOException e) {
      throw value.fault("cannot be opened: " + e);
    }
  }

  /** The parties that the plan has this one send to, but that it has no address for. */
  public List<String> unaddressedNeighbours() {
    Set<String> addressed = new HashSet<>(tcp.neighbours().keySet());
    neighbours.entrySet().stream()
        .filter(each -> !each.getValue().isEmpty())
        .forEach(each -> addressed.add(Channel.partyOf(each.getKey())));
    return federation.contacts().stream()
        .filter(contact -> contact.from().equals(party.name()))
        .map(Contact::to)
        .distinct()
        .filter(name -> !addressed.contains(name))
        .toList();
  }

  @Override
  public String toString() {
    return "the config of " + node;
  }
}
