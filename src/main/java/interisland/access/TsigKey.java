package interisland.access;

import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.health.Refusal;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import org.xbill.DNS.TSIG;

/** A shared key for UPDATE, AXFR and IXFR (RFC 8945). */
public record TsigKey(Name name, Name algorithm, byte[] secret, Grant grant) {
  public static final int MIN_SECRET_BYTES = 16;

  private static final List<Name> ALGORITHMS =
      List.of(
              TSIG.HMAC_SHA1,
              TSIG.HMAC_SHA224,
              TSIG.HMAC_SHA256,
              TSIG.HMAC_SHA384,
              TSIG.HMAC_SHA512)
          .stream()
          .map(Name::of)
          .toList();

  public TsigKey {
    if (!ALGORITHMS.contains(algorithm)) {
      throw invalid("TSIG key " + name + " must use one of " + ALGORITHMS);
    }
    if (secret.length < MIN_SECRET_BYTES) {
      throw invalid("TSIG key " + name + " needs at least " + MIN_SECRET_BYTES + " bytes");
    }
  }

  /** Parses {@code algorithm:name:base64}, the form of {@code dig -y} and {@code nsupdate -y}. */
  public static TsigKey parse(String text, Set<Right> rights, List<ZonePattern> zones) {
    String[] parts = text.strip().split(":", -1);
    if (parts.length != 3) {
      throw invalid("write a TSIG key as algorithm:name:base64, such as hmac-sha256:ops.:c2Vj...");
    }
    Name name = Name.of(parts[1]);
    byte[] secret;
    try {
      secret = Base64.getDecoder().decode(parts[2]);
    } catch (IllegalArgumentException e) {
      throw invalid("the secret of TSIG key " + name + " is not base64");
    }
    return new TsigKey(name, Name.of(parts[0]), secret, new Grant(name.toString(), rights, zones));
  }

  private static Refusal invalid(String message) {
    return new Refusal(Refusal.Reason.INVALID, message);
  }

  @Override
  public String toString() {
    return "TSIG key " + name;
  }
}
