package interisland.node.config;

import interisland.base.health.Refusal;
import interisland.cluster.peer.PeerCredentials;
import interisland.dns.ZonePattern;
import interisland.dns.access.Grant;
import interisland.dns.access.Right;
import interisland.dns.access.Scope;
import interisland.dns.access.Token;
import interisland.dns.access.TsigKey;
import interisland.federation.trust.Curves;
import interisland.federation.trust.PartyKey;
import interisland.zone.ZoneRules;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Base64;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.xbill.DNS.Type;

/**
 * A party's secrets file. Every node of an island has the same one.
 *
 * @param partyKeys the private keys that go with the party's entry in the federation, oldest first
 * @param island what only an island has
 */
public record Secrets(List<PartyKey> partyKeys, Optional<Island> island) {
  public static final int ISLAND_SECRET_BYTES = 32;

  /** A container's secret belongs to root, and the node reads it as a member of its group. */
  private static final String MOUNTED_SECRET = "r--r-----";

  /**
   * The secrets of an island's gateways.
   *
   * @param secret the root of the keys of the read fence and of tickets
   * @param peerTls the TLS key and certificate with which its nodes know each other
   */
  public record Island(
      byte[] secret, PeerCredentials peerTls, List<Token> tokens, List<TsigKey> tsigKeys) {
    @Override
    public String toString() {
      return "an island's secrets";
    }
  }

  public static Secrets read(Path file) {
    Secrets secrets = Section.readSecret(file, Secrets::read);
    requirePrivate(file);
    return secrets;
  }

  private static Secrets read(Section top) {
    List<PartyKey> keys =
        top.key("party_keys").list(item -> item.parsed(text -> PartyKey.parse(Curves.REAL, text)));
    if (keys.isEmpty()) {
      throw top.key("party_keys").fault("needs at least one key");
    }
    return new Secrets(keys, top.optional("island_secret").map(secret -> island(top, secret)));
  }

  private static Island island(Section top, Section.Value secretText) {
    byte[] secret = secretText.parsed(Base64.getDecoder()::decode);
    if (secret.length != ISLAND_SECRET_BYTES) {
      throw secretText.fault("must be " + ISLAND_SECRET_BYTES + " bytes in base64");
    }
    return new Island(
        secret,
        top.key("peer_tls").table(Secrets::peerTls),
        top.entries("tokens", entry -> entry.table(section -> token(entry.key(), section))),
        top.list("tsig", item -> item.table(Secrets::tsigKey)));
  }

  private static PeerCredentials peerTls(Section section) {
    String certificate = section.key("certificate").text();
    return new PeerCredentials(
        certificate,
        section.key("key").text(),
        section.optional("trusted").map(Section.Value::text).orElse(certificate));
  }

  private static Token token(String holder, Section section) {
    Grant grant = new Grant(holder, rights(section), zones(section), scope(section));
    return section.key("secret").parsed(secret -> new Token(secret, grant));
  }

  private static TsigKey tsigKey(Section section) {
    Set<Right> rights = rights(section);
    List<ZonePattern> zones = zones(section);
    return section
        .key("key")
        .parsed(text -> TsigKey.parse(text, rights, zones))
        .within(scope(section));
  }

  private static Scope scope(Section section) {
    return new Scope(
        patterns(section, "names"),
        section
            .optional("types")
            .map(types -> Set.copyOf(types.list(item -> item.parsed(Secrets::type))))
            .orElse(null));
  }

  private static int type(String text) {
    int type = Type.value(text);
    if (type < 0 || ZoneRules.isMeta(type)) {
      throw Refusal.invalid("is not a type of record, such as TXT; leave `types` out to allow all");
    }
    return type;
  }

  private static Set<Right> rights(Section section) {
    Set<Right> rights = EnumSet.noneOf(Right.class);
    rights.addAll(section.key("rights").list(item -> item.parsed(Right::of)));
    return rights;
  }

  static List<ZonePattern> zones(Section section) {
    return patterns(section, "zones");
  }

  private static List<ZonePattern> patterns(Section section, String key) {
    return section
        .optional(key)
        .map(zones -> zones.list(item -> item.parsed(ZonePattern::of)))
        .orElse(List.of(ZonePattern.ALL));
  }

  private static void requirePrivate(Path file) {
    try {
      String mode = PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
      if (!mode.endsWith("------") && !mode.equals(MOUNTED_SECRET)) {
        throw new Refusal(
            Refusal.Reason.INVALID, file + ": is open to other users; run: chmod 600 " + file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public String toString() {
    return "a party's secrets";
  }
}
