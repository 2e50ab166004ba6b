package interisland.serve.dns;

import interisland.cluster.fence.FencePort;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import javax.net.ssl.SSLContext;

/**
 * DNS over TLS (RFC 7858). It has threads and limits of its own, so that handshakes hold up no
 * client of the plain port.
 */
public final class DnsTlsServer implements AutoCloseable {
  private final TcpListener listener;
  private volatile SSLContext context;

  /** Starts to serve. */
  public DnsTlsServer(
      ServerSocket socket,
      int workers,
      RequestDispatcher dispatcher,
      FencePort port,
      SSLContext first)
      throws IOException {
    context = first;
    listener =
        new TcpListener(
            socket, workers, dispatcher, port, TcpListener.Limits.DEFAULT, () -> context);
  }

  /** Opens the port, on which connections wait until it is served. */
  public static ServerSocket listen(InetSocketAddress address) throws IOException {
    return TcpListener.listen(address);
  }

  /** Gives new connections another certificate. Any thread may call. */
  public void renew(SSLContext renewed) {
    context = renewed;
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
