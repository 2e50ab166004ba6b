package interisland.site;

import interisland.access.Right;
import interisland.config.Secrets;
import interisland.dns.Name;
import interisland.federation.Party;
import interisland.peer.PeerCredentials;
import interisland.trust.Curves;
import interisland.trust.PartyKey;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.tomlj.MutableTomlTable;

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
