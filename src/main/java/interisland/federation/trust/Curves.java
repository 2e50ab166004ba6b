package interisland.federation.trust;

import java.util.Optional;

/**
 * The asymmetric primitives, all deterministic, over 32-byte secrets and public values. They are an
 * interface only so that a simulation can use cheap ones. Any thread may call them.
 */
public interface Curves {
  int KEY_BYTES = 32;
  int SIGNATURE_BYTES = 64;

  /** Ed25519 and X25519. */
  Curves REAL = new JdkCurves();

  byte[] verifyingKey(byte[] signingSecret);

  byte[] sign(byte[] signingSecret, byte[] message);

  /** What was signed is the heading and then the message, which may be too large to copy. */
  boolean verify(byte[] verifyingKey, byte[] heading, byte[] message, byte[] signature);

  byte[] agreementKey(byte[] agreementSecret);

  /** The secret that we share with the owner of that key; empty if the key is unusable. */
  Optional<byte[]> agree(byte[] agreementSecret, byte[] theirAgreementKey);
}
