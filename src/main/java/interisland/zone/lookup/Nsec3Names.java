package interisland.zone.lookup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import interisland.dns.Name;
import interisland.dns.Wire;
import interisland.zone.Signing;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Makes the hashed owner names of RFC 5155, section 5, without allocating. One thread uses it. */
final class Nsec3Names {
  private static final int HASH_BYTES = 20;
  private static final int DIGIT_BITS = 5;
  private static final byte[] DIGITS = "0123456789abcdefghijklmnopqrstuv".getBytes(US_ASCII);

  static final int LABEL_BYTES = HASH_BYTES * Byte.SIZE / DIGIT_BITS;

  /** The last name made. It has room for any apex, though no chain fits under a very long one. */
  final byte[] name = new byte[1 + LABEL_BYTES + Name.MAX_BYTES];

  private final byte[] hash = new byte[HASH_BYTES];
  private final MessageDigest sha1;

  Nsec3Names() {
    try {
      sha1 = MessageDigest.getInstance("SHA-1");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Writes {@link #name}, and returns its length. */
  int make(Signing.Hashing hashing, Name apex, byte[] plain, int from, int to) {
    digest(plain, from, to, hashing.salt());
    for (int i = 0; i < hashing.iterations(); i++) {
      digest(hash, 0, HASH_BYTES, hashing.salt());
    }
    int at = 0;
    name[at++] = LABEL_BYTES;
    // Each five bytes make eight digits.
    for (int i = 0; i < HASH_BYTES; i += DIGIT_BITS) {
      long bits = (long) Wire.u32(hash, i) << Byte.SIZE | (hash[i + Integer.BYTES] & 0xff);
      for (int digit = Byte.SIZE - 1; digit >= 0; digit--) {
        name[at++] = DIGITS[(int) (bits >>> (digit * DIGIT_BITS)) & 31];
      }
    }
    System.arraycopy(apex.wire(), 0, name, at, apex.length());
    return at + apex.length();
  }

  private void digest(byte[] bytes, int from, int to, byte[] salt) {
    sha1.update(bytes, from, to - from);
    sha1.update(salt);
    try {
      sha1.digest(hash, 0, HASH_BYTES);
    } catch (DigestException e) {
      throw new IllegalStateException(e);
    }
  }
}
