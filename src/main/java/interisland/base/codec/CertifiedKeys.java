package interisland.base.codec;

import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.interfaces.ECKey;
import java.security.interfaces.RSAKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;

/** Reads the private key of a certificate. */
public final class CertifiedKeys {
  private CertifiedKeys() {}

  /**
   * Reads a key in PKCS #8 and base64, and checks that it is the certificate's. TLS would accept a
   * wrong key, and then fail every handshake.
   */
  public static PrivateKey read(String base64, Certificate certificate)
      throws GeneralSecurityException {
    PrivateKey key =
        KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
            .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(base64)));
    if (!matches(key, certificate.getPublicKey())) {
      throw new InvalidKeyException("the key does not belong to the first certificate");
    }
    return key;
  }

  private static boolean matches(PrivateKey key, PublicKey certified)
      throws GeneralSecurityException {
    if (key instanceof RSAKey own && certified instanceof RSAKey shown) {
      return own.getModulus().equals(shown.getModulus());
    }
    Signature signature =
        Signature.getInstance(key instanceof ECKey ? "SHA256withECDSA" : key.getAlgorithm());
    signature.initSign(key);
    byte[] signed = signature.sign();
    signature.initVerify(certified);
    return signature.verify(signed);
  }
}
