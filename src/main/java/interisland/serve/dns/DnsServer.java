package interisland.serve.dns;

import interisland.base.udp.Lag;
import interisland.base.udp.SharedPort;
import interisland.base.udp.XdpPort;
import interisland.cluster.fence.Fence;
import interisland.cluster.fence.FencePort;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** DNS over UDP and TCP on one port. */
public final class DnsServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DnsServer.class);
  private static final long STARTING_NANOS = 4_000_000_000L;

  private final TcpListener listener;
  private final InetSocketAddress address;
  private final SharedPort udp;
  private final Thread largeRequests;
  private final WorkerScaler crew = new WorkerScaler(System.nanoTime());
  private XdpPort xdp = XdpPort.none();

  private DnsServer(
      TcpListener listener, InetAddress address, int workers, RequestDispatcher dispatcher)
      throws IOException {
    this.listener = listener;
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
            new TcpListener(TcpListener.listen(address), workers, answerer, port, limits, null),
            address.getAddress(),
            workers,
            answerer);
    try {
      if (xdpInterface.isPresent()) {
        server.xdp = XdpPort.open(xdpInterface.get(), server.address);
      }
      Shedding shedding = new Shedding(server.udp.socket(), server.xdp);
      while (server.crew.threads.size() < workers) {
        var _ = new UdpWorker(server.udp, server.xdp, server.crew, shedding, answerer, port);
      }
    } catch (IOException e) {
      server.close();
      throw e;
    }
    return server;
  }

  /**
   * From now on, the process's other threads give way to a rush of lookups. They do not while the
   * gateway starts or catches up, as its lookups then wait for those very threads.
   */
  public void putLookupsFirst(Fence fence, Lag lag) {
    long startedAt = System.nanoTime() + STARTING_NANOS;
    crew.rush.start(() -> System.nanoTime() - startedAt > 0 && fence.mayAnswer(), lag);
  }

  /** Call it about once a second. */
  public void poll() {
    try {
      xdp.followRoutes();
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("AF_XDP cannot follow the host's routes: {}", e.getMessage());
    }
  }

  public InetSocketAddress address() {
    return address;
  }

  @Override
  public void close() throws IOException {
    udp.large().closeAfter(List.of(largeRequests));
    udp.closeAfter(crew.threads);
    crew.rush.close();
    xdp.close();
    listener.close();
  }
}
