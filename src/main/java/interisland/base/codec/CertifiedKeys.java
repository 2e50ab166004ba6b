package interisland.base.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.interfaces.ECKey;
import java.security.interfaces.RSAKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;

/** Reads certificates and their private keys from PEM text, which may hold both. */
public final class CertifiedKeys {
  private CertifiedKeys() {}

  /** The certificates, in order. Text without any PEM block is taken for DER. */
  public static Certificate[] certificates(byte[] text) throws CertificateException {
    String pem = new String(text, ISO_8859_1);
    String own = blocks("CERTIFICATE|PKCS7", pem).map(MatchResult::group).collect(joining("\n"));
    Certificate[] all =
        CertificateFactory.getInstance("X.509")
            .generateCertificates(
                new ByteArrayInputStream(
                    pem.contains("-----BEGIN") ? own.getBytes(ISO_8859_1) : text))
            .toArray(Certificate[]::new);
    if (all.length == 0) {
      throw new CertificateException("there is no certificate in it");
    }
    return all;
  }

  private static Stream<MatchResult> blocks(String labels, String pem) {
    return Pattern.compile("-----BEGIN (" + labels + ")-----([^-]+)-----END \\1-----")
        .matcher(pem)
        .results();
  }

  /**
   * Reads a key in PKCS #8, and checks that it is the certificate's. TLS would accept a wrong key,
   * and then fail every handshake.
   */
  public static PrivateKey read(String pem, Certificate certificate)
      throws GeneralSecurityException {
    String base64 =
        blocks("PRIVATE KEY", pem)
            .findFirst()
            .orElseThrow(
                () ->
                    new InvalidKeyException(
                        "no 'BEGIN PRIVATE KEY' block; 'openssl pkcs8 -topk8 -nocrypt' makes one"))
            .group(2);
    PrivateKey key =
        KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
            .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(base64)));
    if (!matches(key, certificate.getPublicKey())) {
      throw new InvalidKeyException("the key does not belong to the first certificate");
    }
    return key;
  }

  /** What shows this chain, with the key in this text, to any peer. */
  public static KeyManager[] managers(String pem, Certificate[] chain)
      throws GeneralSecurityException, IOException {
    // The store stays in memory, so PKCS #12's slow password hashing would protect nothing.
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    store.setKeyEntry("self", read(pem, chain[0]), new char[0], chain);
    KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
    keys.init(store, new char[0]);
    return keys.getKeyManagers();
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
