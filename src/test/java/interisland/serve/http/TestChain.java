package interisland.serve.http;

import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** A server's certificate and key, and a root that signed itself with SHA-1. */
public final class TestChain {
  private TestChain() {}

  /** The digest is the one with which the root signs the server's certificate. */
  public static SSLContext server(Path folder, String digest) throws IOException {
    Shell.require("openssl");
    Shell.run(
            "sh",
            "-ec",
            """
      cd "$0"
      new="openssl req -x509 -newkey rsa:2048 -nodes"
      $new -sha1 -keyout root.key -out root.pem -subj /CN=root
      $new -$1 -keyout key.pem -out leaf.pem -subj /CN=gateway -CA root.pem -CAkey root.key
      cat leaf.pem root.pem > chain.pem
      """,
            folder,
            digest)
        .ok();
    return ServerTls.load(folder.resolve("chain.pem"), folder.resolve("key.pem"));
  }

  /** Trusts the root that {@link #server} made. */
  public static SSLContext client(Path folder) throws IOException, GeneralSecurityException {
    KeyStore roots = KeyStore.getInstance("JKS");
    roots.load(null, null);
    try (var in = Files.newInputStream(folder.resolve("root.pem"))) {
      roots.setCertificateEntry(
          "root", CertificateFactory.getInstance("X.509").generateCertificate(in));
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(roots);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }
}
