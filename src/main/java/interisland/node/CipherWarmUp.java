package interisland.node;

import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Has the optimising compiler take on the peers' cipher while a gateway starts. Only its code uses
 * the processor's AES instructions, and any other is a hundred times slower. Later the compiler
 * would wait behind the very threads that need it. The launcher sets the counts that this reaches.
 */
final class CipherWarmUp {
  private static final int ROUNDS = 150;

  /** The least that takes the same way through the cipher as a full record of TLS. */
  private static final int BYTES = 528;

  private static final int TAG_BITS = 128;

  private CipherWarmUp() {}

  static void run() throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    SecretKeySpec key = new SecretKeySpec(new byte[32], "AES");
    byte[] nonce = new byte[12];
    for (int round = 0; round < ROUNDS; round++) {
      nonce[0] = (byte) round;
      GCMParameterSpec parameters = new GCMParameterSpec(TAG_BITS, nonce);
      cipher.init(Cipher.ENCRYPT_MODE, key, parameters);
      byte[] sealed = cipher.doFinal(new byte[BYTES]);
      // In place, as TLS does it.
      cipher.init(Cipher.DECRYPT_MODE, key, parameters);
      cipher.doFinal(sealed, 0, sealed.length, sealed);
    }
  }
}
