package interisland.cluster.peer;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.X509TrustManager;

/**
 * Takes a certificate for a peer's.
 *
 * @param issuers checks the signatures and dates
 */
record PeerTrust(X509TrustManager issuers, PeerNames names) implements X509TrustManager {
  @Override
  public void checkClientTrusted(X509Certificate[] chain, String kind) throws CertificateException {
    issuers.checkClientTrusted(chain, kind);
    checkNames(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String kind) throws CertificateException {
    issuers.checkServerTrusted(chain, kind);
    checkNames(chain[0]);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return issuers.getAcceptedIssuers();
  }

  private void checkNames(X509Certificate shown) throws CertificateException {
    if (!names.admit(shown)) {
      throw new CertificateException("its certificate names no gateway or host under [members]");
    }
  }
}
