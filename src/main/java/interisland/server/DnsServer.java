package interisland.server;

import interisland.fence.FencePort;
import interisland.udp.SharedPort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;

/** DNS over UDP and TCP on one port. */
public final class DnsServer implements AutoCloseable {
  private final TcpListener listener;
  private final InetSocketAddress address;
  private final List<UdpWorker> workers = new ArrayList<>();

  private DnsServer(TcpListener listener, InetAddress address) {
    this.listener = listener;
    this.address = new InetSocketAddress(address, listener.port());
  }

  /**
   * Listens, with this many threads for UDP and for TCP. The wildcard {@code ::} takes IPv4 too.
   */
  public static DnsServer start(
      InetSocketAddress address, int workers, Answerer answerer, FencePort port)
      throws IOException {
    return start(address, workers, answerer, port, TcpListener.Limits.DEFAULT);
  }

  static DnsServer start(
      InetSocketAddress address,
      int workers,
      Answerer answerer,
      FencePort port,
      TcpListener.Limits limits)
      throws IOException {
    // TCP goes first: it fails if another process has the port, which shared UDP sockets would not.
    DnsServer server =
        new DnsServer(
            new TcpListener(address, workers, answerer, port, limits), address.getAddress());
    try {
      for (SharedPort.Share share : SharedPort.bind(server.address, workers)) {
        server.workers.add(new UdpWorker(server.workers.size(), workers, share, answerer, port));
      }
    } catch (IOException e) {
      server.close();
      throw e;
    }
    return server;
  }

  public InetSocketAddress address() {
    return address;
  }

  @Override
  public void close() throws IOException {
    workers.forEach(UdpWorker::close);
    listener.close();
  }
}
