package interisland.federation.trust;

import interisland.base.codec.ByteReader;
import interisland.base.codec.Sha256;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The half of a party's key that others hold. Immutable. */
public final class PublicPartyKey {
  private static final String PREFIX = "ii1-public-";

  private final byte[] bytes;
  private final int id;

  PublicPartyKey(byte[] bytes) {
    this.bytes = bytes;
    this.id = new ByteReader(Sha256.of(bytes)).u16();
  }

  /** Reads the text form, or throws {@link IllegalArgumentException} with the cause. */
  public static PublicPartyKey parse(String text) {
    return new PublicPartyKey(KeyText.parse(PREFIX, 2 * Curves.KEY_BYTES, text));
  }

  /** The key's 16-bit name on the wire. It is only a hint: keys that share one are each tried. */
  public int id() {
    return id;
  }

  public String text() {
    return KeyText.format(PREFIX, bytes);
  }

  byte[] bytes() {
    return bytes;
  }

  byte[] verifyingKey() {
    return Arrays.copyOf(bytes, Curves.KEY_BYTES);
  }

  byte[] agreementKey() {
    return Arrays.copyOfRange(bytes, Curves.KEY_BYTES, bytes.length);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PublicPartyKey key && id == key.id && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return id; // cheap, as every datagram needs the hash code
  }

  @Override
  public String toString() {
    return text();
  }
}
