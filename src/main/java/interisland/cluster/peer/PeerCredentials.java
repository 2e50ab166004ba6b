package interisland.cluster.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import interisland.base.codec.CertifiedKeys;
import interisland.base.codec.Pem;
import interisland.base.codec.TlsFlights;
import interisland.base.health.Refusal;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/**
 * What a node shows its peers, and whom it accepts as one. The first three values are PEM text.
 *
 * @param certificate this node's certificate, then any intermediate ones
 * @param privateKey its PKCS #8 key, which is secret
 * @param trusted the certificates that a peer's must be, or be signed by
 * @param names the names and hosts of which a certificate that is only signed must have one
 */
public record PeerCredentials(
    String certificate, String privateKey, String trusted, Set<String> names) {
  private static final String UNNAMED =
      "the certificate in [peer_tls] names no gateway or host under [members], so only gateways that share it accept it. Replace it, or list every gateway's certificate in `trusted` on every gateway";

  public PeerCredentials(String certificate, String privateKey, String trusted) {
    this(certificate, privateKey, trusted, Set.of());
  }

  /** Makes one set, which all the nodes of an island share. It never expires. */
  public static PeerCredentials generate(String island) {
    try {
      KeyPair keys = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
      String certificate = Pem.format("CERTIFICATE", SelfSigned.certificate(island, keys));
      return new PeerCredentials(
          certificate, Pem.format("PRIVATE KEY", keys.getPrivate().getEncoded()), certificate);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /**
   * The same credentials for an island whose members have these names and hosts. Those that trust
   * only their own certificate stay equal, so that an edit of the members ends no connection.
   */
  public PeerCredentials among(List<String> configured) {
    boolean onlyOwn =
        trusted.equals(certificate) && trusted.indexOf("-BEGIN") == trusted.lastIndexOf("-BEGIN");
    return onlyOwn
        ? this
        : new PeerCredentials(certificate, privateKey, trusted, Set.copyOf(configured));
  }

  /** Why a peer with the same {@code trusted} and another certificate would refuse this one. */
  public Optional<String> fault() {
    try {
      return peerNames().admit(certificates(certificate)[0])
          ? Optional.empty()
          : Optional.of(UNNAMED);
    } catch (CertificateException e) {
      return Optional.of("[peer_tls] cannot be read: " + e.getMessage());
    }
  }

  /** Why two gateways that both had these credentials could not connect now. */
  public Optional<String> handshakeFault() {
    SSLContext tls = context();
    SSLEngine client = tls.createSSLEngine();
    SSLEngine server = tls.createSSLEngine();
    server.setUseClientMode(false);
    server.setNeedClientAuth(true);
    server.setEnabledProtocols(new String[] {"TLSv1.3"});
    try {
      var _ =
          TlsFlights.reply(
              server, TlsFlights.reply(client, TlsFlights.reply(server, TlsFlights.hello(client))));
      return Optional.empty();
    } catch (SSLException e) {
      return Optional.of(
          "[peer_tls]: a trial handshake failed (%s). The certificate must be valid now, be good for both serverAuth and clientAuth, and be in `trusted` or signed by one that is"
              .formatted(e.getMessage()));
    }
  }

  /** Whether {@code trusted} has a certificate of the chain, or the issuer of one. */
  public boolean trustsItself() {
    try {
      Set<Object> anchors =
          Stream.of(certificates(trusted))
              .map(X509Certificate::getSubjectX500Principal)
              .collect(Collectors.toSet());
      return Stream.of(certificates(certificate))
          .anyMatch(
              each ->
                  anchors.contains(each.getIssuerX500Principal())
                      || anchors.contains(each.getSubjectX500Principal()));
    } catch (CertificateException _) {
      return false;
    }
  }

  /**
   * When the chain stops being accepted. The dates of a certificate that is listed do not count.
   */
  public Optional<Instant> end() {
    try {
      Set<Certificate> listed = Set.copyOf(List.of(certificates(trusted)));
      return Stream.of(certificates(certificate))
          .takeWhile(each -> !listed.contains(each))
          .map(each -> each.getNotAfter().toInstant())
          .min(Instant::compareTo);
    } catch (CertificateException _) {
      return Optional.empty();
    }
  }

  private PeerNames peerNames(Certificate... alsoListed) throws CertificateException {
    Set<Certificate> listed = new HashSet<>(List.of(certificates(trusted)));
    listed.addAll(List.of(alsoListed));
    return new PeerNames(listed, names);
  }

  /** A TLS context for both ends of a connection. Unusable values are refused as INVALID. */
  public SSLContext context() {
    try {
      Certificate[] chain = certificates(certificate);
      KeyManager[] keys = CertifiedKeys.managers(privateKey, chain);

      KeyStore anchors = KeyStore.getInstance("JKS");
      anchors.load(null, null);
      for (Certificate anchor : certificates(trusted)) {
        anchors.setCertificateEntry("anchor-" + anchors.size(), anchor);
      }
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(anchors);

      SSLContext context = SSLContext.getInstance("TLSv1.3");
      var issuers = (X509TrustManager) trust.getTrustManagers()[0];
      context.init(keys, new TrustManager[] {new PeerTrust(issuers, peerNames(chain[0]))}, null);
      return context;
    } catch (GeneralSecurityException | IOException | IllegalArgumentException e) {
      throw new Refusal(
          Refusal.Reason.INVALID,
          "the peer certificate or key is not valid PEM: " + e.getMessage());
    }
  }

  @Override
  public String toString() {
    return "PeerCredentials[secret]";
  }

  private static X509Certificate[] certificates(String pem) throws CertificateException {
    return Stream.of(CertifiedKeys.certificates(pem.getBytes(UTF_8)))
        .toArray(X509Certificate[]::new);
  }
}
