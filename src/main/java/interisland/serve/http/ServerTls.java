package interisland.serve.http;

import interisland.base.codec.CertifiedKeys;
import interisland.base.health.Refusal;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;

/** Reads the HTTP server's certificate and key. */
public final class ServerTls {
  private static final Pattern KEY =
      Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END PRIVATE KEY-----");

  private ServerTls() {}

  /** Takes PEM files: a certificate chain, and its unencrypted PKCS #8 key. */
  public static SSLContext load(Path certificateFile, Path keyFile) throws IOException {
    Matcher pem = KEY.matcher(Files.readString(keyFile, StandardCharsets.ISO_8859_1));
    if (!pem.find()) {
      throw Refusal.invalid(
          keyFile + ": no 'BEGIN PRIVATE KEY' block; 'openssl pkcs8 -topk8 -nocrypt' makes one");
    }
    try (InputStream in = Files.newInputStream(certificateFile)) {
      Certificate[] chain =
          CertificateFactory.getInstance("X.509")
              .generateCertificates(in)
              .toArray(Certificate[]::new);
      if (chain.length == 0) {
        throw Refusal.invalid(certificateFile + ": there is no certificate in it");
      }
      PrivateKey key = CertifiedKeys.read(pem.group(1), chain[0]);
      char[] password = new char[0];
      KeyStore store = KeyStore.getInstance("PKCS12");
      store.load(null, null);
      store.setKeyEntry("http", key, password, withoutRoot(chain));
      KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
      keys.init(store, password);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(keys.getKeyManagers(), null, null);
      return context;
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw Refusal.invalid(certificateFile + " and " + keyFile + ": " + e.getMessage());
    }
  }

  /**
   * Clients have the root already. Java would offer no chain at all to one that does not list the
   * algorithm with which the root signed itself.
   */
  private static Certificate[] withoutRoot(Certificate[] chain) {
    Certificate last = chain[chain.length - 1];
    try {
      last.verify(last.getPublicKey());
      return Arrays.copyOf(chain, Math.max(1, chain.length - 1));
    } catch (GeneralSecurityException notSelfSigned) {
      return chain;
    }
  }
}
