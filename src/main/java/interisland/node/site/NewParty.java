package interisland.node.site;

import interisland.base.health.Refusal;
import interisland.cluster.peer.PeerCredentials;
import interisland.dns.Name;
import interisland.dns.access.Right;
import interisland.federation.Party;
import interisland.federation.trust.Curves;
import interisland.federation.trust.PartyKey;
import interisland.federation.trust.PublicPartyKey;
import interisland.node.config.Secrets;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.tomlj.MutableTomlTable;
import org.tomlj.Toml;

/**
 * An island or relay with fresh keys.
 *
 * @param entry what the other parties need to know of it
 * @param secrets the text of its secrets file
 */
public record NewParty(Party entry, String secrets) {

  public static NewParty island(
      String name, long number, List<Name> suffixes, Credentials operator, SecureRandom random) {
    PartyKey key = PartyKey.generate(Curves.REAL, random);
    MutableTomlTable top = secrets(key);
    setPeerSecrets(top, name, random);
    List<String> rights = Arrays.stream(Right.values()).map(Right::toString).toList();
    top.getOrCreateTable(List.of("tokens", operator.holder()))
        .set("secret", operator.token())
        .set("rights", rights);
    top.set("tsig", List.of(new TreeMap<>(Map.of("key", operator.tsig(), "rights", rights))));
    return new NewParty(entry(name, number, Party.Kind.ISLAND, suffixes, key), top.toToml());
  }

  public static NewParty relay(String name, long number, SecureRandom random) {
    PartyKey key = PartyKey.generate(Curves.REAL, random);
    return new NewParty(
        entry(name, number, Party.Kind.RELAY, List.of(), key), secrets(key).toToml());
  }

  /** Adds a new key to a relay's secrets file, and keeps the file's owner. */
  public static PublicPartyKey addRelayKey(Path file, SecureRandom random) throws IOException {
    Secrets before = Secrets.read(file);
    if (before.island().isPresent()) {
      throw new Refusal(
          Refusal.Reason.INVALID,
          file + " is an island's, whose gateways rotate together: use --server");
    }
    PartyKey key = PartyKey.generate(Curves.REAL, random);
    List<String> all =
        Stream.concat(before.partyKeys().stream(), Stream.of(key))
            .map(PartyKey::privateText)
            .toList();
    PrivateFiles.rewrite(file, secrets(key).set("party_keys", all).toToml());
    return key.publicKey();
  }

  /** Renews what an island's gateways know each other by, and keeps the rest of the file. */
  public static void renewPeerSecrets(Path file, SecureRandom random) throws IOException {
    if (Secrets.read(file).island().isEmpty()) {
      throw new Refusal(Refusal.Reason.INVALID, file + " has no island_secret: it is a relay's");
    }
    MutableTomlTable top = Toml.parse(file);
    if (top.contains("peer_tls.trusted")) {
      throw new Refusal(
          Refusal.Reason.INVALID,
          file + " trusts certificates of your own: replace them and island_secret by hand");
    }
    setPeerSecrets(top, "island", random);
    PrivateFiles.rewrite(file, top.toToml());
  }

  private static void setPeerSecrets(MutableTomlTable top, String name, SecureRandom random) {
    top.set(
            "island_secret",
            Base64.getEncoder()
                .encodeToString(Credentials.bytes(random, Secrets.ISLAND_SECRET_BYTES)))
        .setCommentAbove(
            "island_secret", "Authenticates the read fence, and makes tickets unguessable.");
    PeerCredentials peer = PeerCredentials.generate(name);
    top.getOrCreateTable("peer_tls")
        .set("certificate", peer.certificate())
        .set("key", peer.privateKey());
    top.setCommentAbove("peer_tls", "How the island's nodes know each other.");
  }

  private static Party entry(
      String name, long number, Party.Kind kind, List<Name> suffixes, PartyKey key) {
    return new Party(name, number, kind, suffixes, List.of(key.publicKey().text()));
  }

  private static MutableTomlTable secrets(PartyKey key) {
    return MutableTomlTable.create()
        .set("party_keys", List.of(key.privateText()))
        .setCommentAbove(
            "party_keys",
            "The private halves of this party's keys in the federation file, oldest first.");
  }

  @Override
  public String toString() {
    return "the new party " + entry.name();
  }
}
