package interisland.dtn.tcp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import interisland.base.codec.CertifiedKeys;
import interisland.base.health.Refusal;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathBuilder;
import java.security.cert.CertStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CollectionCertStoreParameters;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509CertSelector;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * TLS for TCPCL (RFC 9174, 4.4), in which both ends show a certificate. It is off by default, since
 * it needs one and bundles are sealed anyway. Turn it on for an agent that requires it. See
 * journal/tcp.md.
 *
 * @param files what it was read from
 * @param required whether a peer that offers no TLS is refused. It is off by default, since bundles
 *     are sealed anyway. Turn it on to hide their headers, or to keep strangers off the port
 */
public record LinkTls(
    SSLContext context, X509TrustManager trust, List<Path> files, boolean required) {
  /** What a session's records and handshake may hold of the heap. */
  static final int HEAP_BYTES = 64 << 10;

  static final String NONE_OFFERED = "it offers no TLS, which [link_tls] requires";

  public static LinkTls read(Path certificate, Path key, Path trusted, boolean required) {
    try {
      Set<TrustAnchor> anchors =
          Stream.of(CertifiedKeys.certificates(Files.readAllBytes(trusted)))
              .map(each -> new TrustAnchor((X509Certificate) each, null))
              .collect(Collectors.toSet());
      Certificate[] chain = CertifiedKeys.certificates(Files.readAllBytes(certificate));
      Trust trust = new Trust(anchors);
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(
          CertifiedKeys.managers(Files.readString(key, ISO_8859_1), chain),
          new TrustManager[] {trust},
          null);
      return new LinkTls(context, trust, List.of(certificate, key, trusted), required);
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw Refusal.invalid("its certificates or its key cannot be used: " + e);
    }
  }

  /** The end that has dialled is the client. */
  SSLSocket shakeHands(Socket plain, boolean dialled) throws IOException {
    var secure =
        (SSLSocket)
            context
                .getSocketFactory()
                .createSocket(
                    plain, plain.getInetAddress().getHostAddress(), plain.getPort(), true);
    secure.setUseClientMode(dialled);
    secure.setNeedClientAuth(!dialled);
    secure.setEnabledProtocols(new String[] {"TLSv1.3"});
    secure.startHandshake();
    return secure;
  }

  /** Why a session with this TLS, or with none, would be refused if it began now. */
  Optional<String> fault(@Nullable SSLSocket secure) {
    if (secure == null) {
      return required ? Optional.of(NONE_OFFERED) : Optional.empty();
    }
    try {
      trust.checkClientTrusted(PeerCertificate.chain(secure), "");
      return Optional.empty();
    } catch (CertificateException | SSLPeerUnverifiedException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  /** Java's own would refuse a certificate whose only purpose is bundle security. */
  private record Trust(Set<TrustAnchor> anchors) implements X509TrustManager {
    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type)
        throws CertificateException {
      chain[0].checkValidity();
      PeerCertificate.requireForLinks(chain[0]);
      X509CertSelector own = new X509CertSelector();
      own.setCertificate(chain[0]);
      try {
        var rules = new PKIXBuilderParameters(anchors, own);
        rules.setRevocationEnabled(false);
        rules.addCertStore(
            CertStore.getInstance("Collection", new CollectionCertStoreParameters(List.of(chain))));
        var _ = CertPathBuilder.getInstance("PKIX").build(rules);
      } catch (GeneralSecurityException e) {
        throw new CertificateException("its certificate is not from one in [link_tls] trusted", e);
      }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type)
        throws CertificateException {
      checkClientTrusted(chain, type);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return new X509Certificate[0];
    }
  }
}
