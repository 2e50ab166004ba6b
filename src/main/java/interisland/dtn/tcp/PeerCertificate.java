package interisland.dtn.tcp;

import java.net.InetAddress;
import java.security.cert.CertificateException;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/** What a peer's certificate says about who holds it, and what for (RFC 9174, 4.4). */
final class PeerCertificate {
  private static final int OTHER_NAME = 0;
  private static final int IP_ADDRESS = 7;
  private static final int DIGITAL_SIGNATURE = 0;
  private static final String BUNDLE_EID = "1.3.6.1.5.5.7.8.11";

  /** Any other endpoint is a service's, and says nothing about the node. */
  private static final Pattern NODE_ID = Pattern.compile("ipn:\\d+\\.0|dtn://[^/]+/");

  /** Bundle security, a TLS server, a TLS client, and any purpose. */
  private static final Set<String> PURPOSES =
      Set.of("1.3.6.1.5.5.7.3.35", "1.3.6.1.5.5.7.3.1", "1.3.6.1.5.5.7.3.2", "2.5.29.37.0");

  private PeerCertificate() {}

  static X509Certificate[] chain(SSLSocket secure) throws SSLPeerUnverifiedException {
    return List.of(secure.getSession().getPeerCertificates()).toArray(X509Certificate[]::new);
  }

  /** The peer's own certificate, or null if the session has no TLS or the peer is not verified. */
  static @Nullable X509Certificate shownOn(@Nullable SSLSocket secure) {
    try {
      return secure == null ? null : chain(secure)[0];
    } catch (SSLPeerUnverifiedException _) {
      return null;
    }
  }

  static void requireForLinks(X509Certificate own) throws CertificateException {
    List<String> purposes = own.getExtendedKeyUsage();
    boolean[] uses = own.getKeyUsage();
    if ((purposes != null && Collections.disjoint(purposes, PURPOSES))
        || (uses != null && !uses[DIGITAL_SIGNATURE])) {
      throw new CertificateException("its certificate is not meant for TLS or bundles");
    }
  }

  /**
   * The numbered nodes that the peer may be, or nothing if its certificate belies the ID that it
   * claims. One that numbers no node must allow the address that was dialled, if it names any. A
   * caller's address may be a NAT's.
   */
  static Optional<List<String>> nodes(SSLSocket secure, String claim)
      throws SSLPeerUnverifiedException {
    Collection<List<?>> names;
    try {
      names = Objects.requireNonNullElse(chain(secure)[0].getSubjectAlternativeNames(), List.of());
    } catch (CertificateParsingException _) {
      return Optional.empty();
    }
    List<String> nodes =
        names.stream()
            .filter(
                name ->
                    name.getFirst().equals(OTHER_NAME)
                        && name.size() > 3
                        && name.get(2).equals(BUNDLE_EID))
            .map(name -> String.valueOf(name.get(3)).toLowerCase(Locale.ROOT))
            .filter(NODE_ID.asMatchPredicate())
            .toList();
    List<String> numbered = nodes.stream().filter(id -> id.startsWith("ipn:")).toList();
    if (numbered.contains(claim)) {
      return Optional.of(List.of(claim));
    }
    List<InetAddress> addresses =
        names.stream()
            .filter(name -> name.getFirst().equals(IP_ADDRESS))
            .map(name -> InetAddress.ofLiteral((String) name.get(1)))
            .toList();
    boolean isElsewhere =
        numbered.isEmpty()
            && secure.getUseClientMode()
            && !addresses.isEmpty()
            && !addresses.contains(secure.getInetAddress());
    return isElsewhere || !(nodes.isEmpty() || nodes.contains(claim))
        ? Optional.empty()
        : Optional.of(numbered);
  }
}
