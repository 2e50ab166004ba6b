package interisland.federation.trust;

import interisland.base.codec.ByteWriter;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.SignatureException;
import java.security.spec.EdECPrivateKeySpec;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.NamedParameterSpec;
import java.security.spec.X509EncodedKeySpec;
import java.security.spec.XECPrivateKeySpec;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import javax.crypto.KeyAgreement;

/** Ed25519 and X25519 from the JDK. */
final class JdkCurves implements Curves {
  private static final String ED25519 = "Ed25519";
  private static final String X25519 = "X25519";

  // What precedes the raw key in a SubjectPublicKeyInfo (RFC 8410).
  private static final String ED25519_PREFIX = "302a300506032b6570032100";
  private static final String X25519_PREFIX = "302a300506032b656e032100";

  @Override
  public byte[] verifyingKey(byte[] signingSecret) {
    return publicHalf(ED25519, signingSecret);
  }

  @Override
  public byte[] agreementKey(byte[] agreementSecret) {
    return publicHalf(X25519, agreementSecret);
  }

  @Override
  public byte[] sign(byte[] signingSecret, byte[] message) {
    try {
      var spec = new EdECPrivateKeySpec(NamedParameterSpec.ED25519, signingSecret);
      Signature signer = Signature.getInstance(ED25519);
      signer.initSign(KeyFactory.getInstance(ED25519).generatePrivate(spec));
      signer.update(message);
      return signer.sign();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public boolean verify(byte[] verifyingKey, byte[] heading, byte[] message, byte[] signature) {
    try {
      Signature verifier = Signature.getInstance(ED25519);
      verifier.initVerify(decode(ED25519, ED25519_PREFIX, verifyingKey));
      verifier.update(heading);
      verifier.update(message);
      return verifier.verify(signature);
    } catch (SignatureException | InvalidKeyException | InvalidKeySpecException e) {
      return false;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public Optional<byte[]> agree(byte[] agreementSecret, byte[] theirAgreementKey) {
    try {
      var spec = new XECPrivateKeySpec(NamedParameterSpec.X25519, agreementSecret);
      KeyAgreement agreement = KeyAgreement.getInstance(X25519);
      agreement.init(KeyFactory.getInstance(X25519).generatePrivate(spec));
      agreement.doPhase(decode(X25519, X25519_PREFIX, theirAgreementKey), true);
      return Optional.of(agreement.generateSecret());
    } catch (InvalidKeyException | InvalidKeySpecException e) {
      return Optional.empty();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static PublicKey decode(String algorithm, String prefix, byte[] raw)
      throws GeneralSecurityException {
    byte[] encoded = new ByteWriter().raw(HexFormat.of().parseHex(prefix)).raw(raw).toBytes();
    return KeyFactory.getInstance(algorithm).generatePublic(new X509EncodedKeySpec(encoded));
  }

  /** The JDK derives a public key only while it generates a pair, so it is handed the secret. */
  private static byte[] publicHalf(String algorithm, byte[] secret) {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
      generator.initialize(
          new NamedParameterSpec(algorithm),
          new SecureRandom() {
            @Override
            public void nextBytes(byte[] bytes) {
              System.arraycopy(secret, 0, bytes, 0, bytes.length);
            }
          });
      byte[] encoded = generator.generateKeyPair().getPublic().getEncoded();
      return Arrays.copyOfRange(encoded, encoded.length - KEY_BYTES, encoded.length);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
