package interisland.serve.http;

import interisland.base.codec.TlsFlights;
import interisland.base.health.Refusal;
import java.security.GeneralSecurityException;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;

/** Tries a certificate in memory on a client of today, which takes no signature by SHA-1. */
public final class TrialHandshake {

  private TrialHandshake() {}

  /**
   * Throws a refusal unless the server gets through its part. Whom to trust is up to each client.
   */
  public static void require(SSLContext context) {
    try {
      SSLEngine server = context.createSSLEngine();
      server.setUseClientMode(false);
      var _ = TlsFlights.reply(server, TlsFlights.hello(client()));
    } catch (SSLException | GeneralSecurityException e) {
      throw Refusal.invalid(
          "http_tls: a trial handshake failed (%s). A certificate of the chain may be signed with SHA-1, or have a key that TLS 1.3 cannot use"
              .formatted(e.getMessage()));
    }
  }

  private static SSLEngine client() throws GeneralSecurityException {
    SSLEngine client = SSLContext.getDefault().createSSLEngine();
    client.setUseClientMode(true);
    SSLParameters parameters = client.getSSLParameters();
    parameters.setSignatureSchemes(
        Stream.concat(
                Stream.of(
                    "ed25519",
                    "ed448",
                    "ecdsa_secp256r1_sha256",
                    "ecdsa_secp384r1_sha384",
                    "ecdsa_secp521r1_sha512"),
                Stream.of("rsa_pss_rsae_sha", "rsa_pss_pss_sha", "rsa_pkcs1_sha")
                    .flatMap(kind -> Stream.of(kind + 256, kind + 384, kind + 512)))
            .toArray(String[]::new));
    client.setSSLParameters(parameters);
    return client;
  }
}
