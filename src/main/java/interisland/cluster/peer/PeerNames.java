package interisland.cluster.peer;

import java.net.InetAddress;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;

/**
 * Says whose certificate is a peer's. An authority may sign for others too, so its signature is not
 * enough: the certificate must also name a member, or a member's host.
 *
 * @param listed the certificates that need no name
 */
record PeerNames(Set<Certificate> listed, Set<String> members) {
  /** RFC 5280's codes for dNSName and iPAddress. */
  private static final Set<Object> HOST_KINDS = Set.of(2, 7);

  boolean admit(Certificate shown) {
    try {
      return listed.contains(shown)
          || names((X509Certificate) shown).stream().anyMatch(this::isMembers);
    } catch (CertificateException _) {
      return false;
    }
  }

  private boolean isMembers(String name) {
    return members.stream().map(PeerNames::spelling).anyMatch(spelling(name)::equals);
  }

  /** One text for all the ways to write a name or an IP address. */
  private static String spelling(String host) {
    try {
      return host.contains(":")
          ? InetAddress.ofLiteral(host).getHostAddress()
          : host.toLowerCase(Locale.ROOT).replaceFirst("\\.$", "");
    } catch (IllegalArgumentException _) {
      return host;
    }
  }

  private static List<String> names(X509Certificate certificate) throws CertificateException {
    List<String> names = new ArrayList<>();
    try {
      new LdapName(certificate.getSubjectX500Principal().getName())
          .getRdns().stream()
              .filter(part -> part.getType().equals("CN"))
              .forEach(part -> names.add(part.getValue().toString()));
    } catch (InvalidNameException e) {
      throw new CertificateException(e);
    }
    Collection<List<?>> others = certificate.getSubjectAlternativeNames();
    if (others != null) {
      others.stream()
          .filter(other -> HOST_KINDS.contains(other.getFirst()))
          .forEach(other -> names.add(String.valueOf(other.get(1))));
    }
    return names;
  }
}
