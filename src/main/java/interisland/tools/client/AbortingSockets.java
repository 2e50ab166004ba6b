package interisland.tools.client;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;

/**
 * Makes sockets that drop what is unsent when they close. The kernel would otherwise go on sending
 * an interrupted command's change down a thin link, where it could undo a later one.
 */
final class AbortingSockets extends SSLSocketFactory {
  /** Trusts the system's authorities. Connections are used again only by the same factory. */
  static final AbortingSockets USUAL =
      new AbortingSockets(HttpsURLConnection.getDefaultSSLSocketFactory());

  private final SSLSocketFactory plain;

  AbortingSockets(SSLSocketFactory plain) {
    this.plain = plain;
  }

  private static Socket aborting(Socket socket) throws IOException {
    socket.setSoLinger(true, 0);
    return socket;
  }

  @Override
  public Socket createSocket() throws IOException {
    return aborting(plain.createSocket());
  }

  @Override
  public Socket createSocket(Socket under, String host, int port, boolean autoClose)
      throws IOException {
    return aborting(plain.createSocket(under, host, port, autoClose));
  }

  @Override
  public Socket createSocket(String host, int port) throws IOException {
    return aborting(plain.createSocket(host, port));
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress from, int fromPort)
      throws IOException {
    return aborting(plain.createSocket(host, port, from, fromPort));
  }

  @Override
  public Socket createSocket(InetAddress host, int port) throws IOException {
    return aborting(plain.createSocket(host, port));
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress from, int fromPort)
      throws IOException {
    return aborting(plain.createSocket(host, port, from, fromPort));
  }

  @Override
  public String[] getDefaultCipherSuites() {
    return plain.getDefaultCipherSuites();
  }

  @Override
  public String[] getSupportedCipherSuites() {
    return plain.getSupportedCipherSuites();
  }
}
