package interisland.federation.trust;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.Sha256;
import java.util.Arrays;
import java.util.Base64;

/** A key as one line of text: a prefix, then Base64 of the bytes and a checksum against typos. */
final class KeyText {
  private static final int CHECKSUM_BYTES = 2;

  private KeyText() {}

  static String format(String prefix, byte[] key) {
    byte[] checked = new ByteWriter().raw(key).raw(Sha256.of(key), 0, CHECKSUM_BYTES).toBytes();
    return prefix + Base64.getUrlEncoder().withoutPadding().encodeToString(checked);
  }

  /** The error never quotes the text, which may be a secret. */
  static byte[] parse(String prefix, int length, String text) {
    String line = text.replace("\ufeff", "").strip();
    if (!line.startsWith(prefix)) {
      throw new IllegalArgumentException("the key should start with " + prefix);
    }
    String body = line.substring(prefix.length());
    if (body.matches("(?:[\\w-]{4})*+(?:[\\w-]{2,3})?")) {
      byte[] key = Arrays.copyOf(Base64.getUrlDecoder().decode(body), length);
      if (format(prefix, key).equals(line)) {
        return key;
      }
    }
    throw new IllegalArgumentException("the key is cut short or mistyped");
  }
}
