package interisland.dns.access;

import static interisland.base.health.Refusal.invalid;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** A shared key for UPDATE, AXFR and IXFR (RFC 8945). */
public record TsigKey(Name name, Name algorithm, byte[] secret, Grant grant) {
  public static final int MIN_SECRET_BYTES = 16;
  private static final String FORM =
      "write a TSIG key as algorithm:name:base64, such as hmac-sha256:ops.:c2Vj...";

  private static final Map<Name, Integer> MAC_BYTES =
      new TreeMap<>(
          Map.of(
              Name.of("hmac-sha1"),
              20,
              Name.of("hmac-sha224"),
              28,
              Name.of("hmac-sha256"),
              32,
              Name.of("hmac-sha384"),
              48,
              Name.of("hmac-sha512"),
              64));

  public TsigKey {
    if (!MAC_BYTES.containsKey(algorithm)) {
      throw invalid("a TSIG key must use one of " + MAC_BYTES.keySet());
    }
    if (secret.length < MIN_SECRET_BYTES) {
      throw invalid("a TSIG key needs at least " + MIN_SECRET_BYTES + " bytes");
    }
  }

  /**
   * Parses {@code algorithm:name:base64}, the form of {@code dig -y}, or a file of BIND or Knot
   * with one key. A refusal quotes no part, as any may be a misplaced secret.
   */
  public static TsigKey parse(String text, Set<Right> rights, List<ZonePattern> zones) {
    String[] parts = KeyText.parts(text);
    if (parts.length != 3) {
      throw invalid(FORM);
    }
    Name name;
    Name algorithm;
    byte[] secret;
    try {
      algorithm = Name.of(parts[0]);
      name = Name.of(parts[1]);
      secret = Base64.getDecoder().decode(parts[2]);
    } catch (IllegalArgumentException | Refusal e) {
      throw invalid("its name is not a domain name, or its secret is not base64; " + FORM);
    }
    return new TsigKey(name, algorithm, secret, new Grant(name.toString(), rights, zones));
  }

  public TsigKey within(Scope scope) {
    return new TsigKey(
        name, algorithm, secret, new Grant(grant.holder(), grant.rights(), grant.zones(), scope));
  }

  public int macBytes() {
    return Objects.requireNonNull(MAC_BYTES.get(algorithm));
  }

  @Override
  public String toString() {
    return "TSIG key " + name;
  }
}
