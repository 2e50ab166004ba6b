package interisland.ticket;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import interisland.codec.Sha256;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * A ticket's ID is its epoch and number as one AES block under the island's secret. So IDs need no
 * index and cannot be guessed, and an island that is restored never repeats one. The state loop
 * owns it.
 */
final class TicketIds {
  private static final int BLOCK_BYTES = 16;
  private static final int INDEX_BYTES = 14;

  /** What an ID decrypts to. Any block does, so only a stored ticket proves it real. */
  record Claimed(long epoch, long number) {}

  private final byte[] secret;
  private final Cipher encrypt;
  private final Cipher decrypt;
  private final MessageDigest digest = Sha256.newDigest();

  TicketIds(byte[] secret) {
    this.secret = secret;
    encrypt = cipher(Cipher.ENCRYPT_MODE, secret);
    decrypt = cipher(Cipher.DECRYPT_MODE, secret);
  }

  String id(Ticket ticket) {
    byte[] block = new ByteWriter().u64(ticket.epoch()).u64(ticket.number()).toBytes();
    return HexFormat.of().formatHex(encrypt.update(block));
  }

  /** Null for text that is not shaped like an ID. */
  @Nullable Claimed open(String id) {
    if (id.length() != 2 * BLOCK_BYTES || !id.chars().allMatch(HexFormat::isHexDigit)) {
      return null;
    }
    ByteReader in = new ByteReader(decrypt.update(HexFormat.of().parseHex(id)));
    return new Claimed(in.u64(), in.u64());
  }

  /** Stands for a requester and a question. It is keyed, so nobody can aim at a collision. */
  byte[] fingerprint(Application application) {
    ByteWriter text = new ByteWriter().raw(secret).sized(application.inbox());
    return Arrays.copyOf(digest.digest(application.question().write(text).toBytes()), INDEX_BYTES);
  }

  @SuppressWarnings("InsecureCryptoUsage") // each message is one block, and no block repeats
  private static Cipher cipher(int mode, byte[] secret) {
    try {
      Cipher cipher = Cipher.getInstance("AES/ECB/NoPadding");
      cipher.init(mode, new SecretKeySpec(Sha256.of(secret), "AES"));
      return cipher;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
