package interisland.serve.dns;

import interisland.base.udp.SharedPort;
import interisland.base.udp.XdpPort;
import interisland.cluster.fence.FencePort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;

/** DNS over UDP and TCP on one port. */
public final class DnsServer implements AutoCloseable {
  private final TcpListener listener;
  private final InetSocketAddress address;
  private final SharedPort udp;
  private final Thread largeRequests;
  private final WorkerScaler crew = new WorkerScaler(System.nanoTime());
  private final PressureGauge gauge;
  private XdpPort xdp = XdpPort.none();

  private DnsServer(
      TcpListener listener, InetAddress address, int workers, RequestDispatcher dispatcher)
      throws IOException {
    this.listener = listener;
    this.gauge = new PressureGauge(workers, System.nanoTime());
    this.address = new InetSocketAddress(address, listener.port());
    try {
      this.udp = SharedPort.bind(this.address, workers, UdpWorker.MAX_DATAGRAM_BYTES);
    } catch (IOException e) {
      listener.close();
      throw e;
    }
    largeRequests = LargeRequests.start(udp.large(), dispatcher);
  }

  /**
   * Listens, with this many threads for UDP and for TCP. The wildcard {@code ::} takes IPv4 too.
   *
   * @param xdpInterface where to take plain UDP queries by AF_XDP
   */
  public static DnsServer start(
      InetSocketAddress address,
      int workers,
      Optional<String> xdpInterface,
      RequestDispatcher answerer,
      FencePort port)
      throws IOException {
    return start(address, workers, xdpInterface, answerer, port, TcpListener.Limits.DEFAULT);
  }

  static DnsServer start(
      InetSocketAddress address,
      int workers,
      Optional<String> xdpInterface,
      RequestDispatcher answerer,
      FencePort port,
      TcpListener.Limits limits)
      throws IOException {
    // TCP goes first: it fails if another process has the port, which shared UDP sockets would not.
    DnsServer server =
        new DnsServer(
            new TcpListener(address, workers, answerer, port, limits, null),
            address.getAddress(),
            workers,
            answerer);
    try {
      if (xdpInterface.isPresent()) {
        server.xdp = XdpPort.open(xdpInterface.get(), server.address);
      }
      Shedding shedding = new Shedding(server.udp.socket());
      while (server.crew.threads.size() < workers) {
        var _ = new UdpWorker(server.udp, server.xdp, server.crew, shedding, server.gauge, answerer, port);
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

  /** The pressure on the UDP workers since the last call. */
  public Pressure readPressure() {
    return gauge.read(System.nanoTime());
  }

  @Override
  public void close() throws IOException {
    udp.large().closeAfter(List.of(largeRequests));
    udp.closeAfter(crew.threads);
    xdp.close();
    listener.close();
  }
}
