package interisland.replication.feed.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.base.codec.Sha256;
import interisland.dns.ZonePattern;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * An island's hidden patterns at one time. Once it is sealed, only that island can read it, also
 * after a restore from any of its backups.
 *
 * @param published when each pattern that is no longer hidden was published
 */
public record HidingNote(long time, List<ZonePattern> patterns, SortedMap<String, Long> published) {
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BYTES = 16;

  /** The nonce comes from the contents, so that every node seals alike. */
  public byte[] seal(byte[] secret) {
    byte[] plain = Cbor.encode(this);
    byte[] nonce = Arrays.copyOf(Sha256.newHmac(key("nonce", secret)).doFinal(plain), NONCE_BYTES);
    try {
      return new ByteWriter()
          .raw(nonce)
          .raw(cipher(Cipher.ENCRYPT_MODE, secret, nonce).doFinal(plain))
          .toBytes();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Empty if it is damaged, or was sealed with another secret. */
  public static Optional<HidingNote> open(byte[] sealed, byte[] secret) {
    if (sealed.length < NONCE_BYTES + TAG_BYTES) {
      return Optional.empty();
    }
    try {
      byte[] plain =
          cipher(Cipher.DECRYPT_MODE, secret, Arrays.copyOf(sealed, NONCE_BYTES))
              .doFinal(sealed, NONCE_BYTES, sealed.length - NONCE_BYTES);
      return Optional.of(Cbor.decode(plain, HidingNote.class));
    } catch (AEADBadTagException _) {
      return Optional.empty();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Cipher cipher(int mode, byte[] secret, byte[] nonce)
      throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(
        mode,
        new SecretKeySpec(key("key", secret), "AES"),
        new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce));
    return cipher;
  }

  private static byte[] key(String use, byte[] secret) {
    return Sha256.of(("hiding " + use).getBytes(UTF_8), secret);
  }
}
