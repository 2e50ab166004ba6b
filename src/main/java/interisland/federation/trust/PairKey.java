package interisland.federation.trust;

import static java.nio.charset.StandardCharsets.UTF_8;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.Sha256;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Optional;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * The symmetric keys of one direction between two party keys. Encryption is the SIV construction:
 * HMAC-SHA-256 of the context and plain text is both the tag and the counter for AES-256, so there
 * is no nonce to repeat. Any thread may use it.
 */
final class PairKey {
  static final int SIV_BYTES = 16;
  static final int TAG_BYTES = 8;

  /** Kept for each thread, as looking a cipher up costs more than encrypting a packet. */
  private static final ThreadLocal<Cipher> CIPHERS = ThreadLocal.withInitial(PairKey::newCipher);

  private final SecretKeySpec cipherKey;
  // Prototypes: only ever cloned, which saves setting up the key for each datagram.
  private final Mac sivMac;
  private final Mac datagramMac;

  /** The direction names both parties and both keys, the sender's first. */
  PairKey(byte[] sharedSecret, byte[] direction) {
    Mac derivation = Sha256.newHmac(Sha256.newHmac(direction).doFinal(sharedSecret));
    cipherKey = new SecretKeySpec(derivation.doFinal("cipher".getBytes(UTF_8)), "AES");
    sivMac = Sha256.newHmac(derivation.doFinal("siv".getBytes(UTF_8)));
    datagramMac = Sha256.newHmac(derivation.doFinal("datagram".getBytes(UTF_8)));
  }

  void seal(byte[] context, byte[] plain, ByteWriter out) {
    byte[] siv = siv(context, plain);
    out.raw(siv).raw(crypt(cipherKey, siv, plain, 0));
  }

  Optional<byte[]> open(byte[] context, byte[] sealed, int offset) {
    byte[] siv = Arrays.copyOfRange(sealed, offset, offset + SIV_BYTES);
    byte[] plain = crypt(cipherKey, siv, sealed, offset + SIV_BYTES);
    return MessageDigest.isEqual(siv, siv(context, plain)) ? Optional.of(plain) : Optional.empty();
  }

  byte[] tag(byte[] data, int offset, int length) {
    Mac mac = copy(datagramMac);
    mac.update(data, offset, length);
    return Arrays.copyOf(mac.doFinal(), TAG_BYTES);
  }

  private byte[] siv(byte[] context, byte[] plain) {
    return Arrays.copyOf(derive(context, plain), SIV_BYTES);
  }

  /** Bytes that only the two parties can work out. Nothing may be sealed in the same context. */
  byte[] derive(byte[] context, byte[] plain) {
    Mac mac = copy(sivMac);
    mac.update(new ByteWriter().sized(context).toBytes());
    return mac.doFinal(plain);
  }

  static byte[] crypt(SecretKeySpec key, byte[] counter, byte[] input, int offset) {
    try {
      Cipher cipher = CIPHERS.get();
      cipher.init(Cipher.ENCRYPT_MODE, key, new IvParameterSpec(counter));
      return cipher.doFinal(input, offset, input.length - offset);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Cipher newCipher() {
    try {
      return Cipher.getInstance("AES/CTR/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Mac copy(Mac prototype) {
    try {
      return (Mac) prototype.clone();
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException(e);
    }
  }
}
