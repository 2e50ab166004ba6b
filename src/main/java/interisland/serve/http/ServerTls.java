package interisland.serve.http;

import interisland.base.codec.CertifiedKeys;
import interisland.base.health.Refusal;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.util.Arrays;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;

/** Reads the HTTP server's certificate and key. */
public final class ServerTls {
  private ServerTls() {}

  /** Takes PEM files: a certificate chain, and its unencrypted PKCS #8 key. */
  public static SSLContext load(Path certificateFile, Path keyFile) throws IOException {
    String pem = Files.readString(keyFile, StandardCharsets.ISO_8859_1);
    try {
      Certificate[] chain = CertifiedKeys.certificates(Files.readAllBytes(certificateFile));
      PrivateKey key = CertifiedKeys.read(pem, chain[0]);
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
