package interisland.node.site;

import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;

/**
 * An operator's first credentials, which may do anything to any zone.
 *
 * @param tsig as {@code dig -y} takes it
 */
public record Credentials(String holder, String token, String tsig) {
  private static final int SECRET_BYTES = 32;

  public static Credentials generate(String holder, SecureRandom random) {
    return new Credentials(
        holder,
        HexFormat.of().formatHex(bytes(random, SECRET_BYTES)),
        "hmac-sha256:"
            + holder
            + ".:"
            + Base64.getEncoder().encodeToString(bytes(random, SECRET_BYTES)));
  }

  /** The TSIG key as {@code dig -k} and {@code nsupdate -k} read it. */
  String keyFile() {
    List<String> parts = List.of(tsig.split(":", -1));
    return "key \"%s\" {\n  algorithm %s;\n  secret \"%s\";\n};\n"
        .formatted(parts.get(1), parts.get(0), parts.get(2));
  }

  static byte[] bytes(SecureRandom random, int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    return bytes;
  }

  @Override
  public String toString() {
    return "the credentials of " + holder;
  }
}
