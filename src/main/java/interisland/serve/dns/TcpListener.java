package interisland.serve.dns;

import interisland.base.heap.HeapBudget;
import interisland.base.udp.Families;
import interisland.cluster.fence.FencePort;
import interisland.serve.ConnectionBudget;
import interisland.serve.Standing;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accepts DNS connections on a thread of its own, deals them to its workers, and closes those that
 * are past a limit.
 */
final class TcpListener implements AutoCloseable {
  /**
   * At a limit on connections, the one that has been idle longest makes room.
   *
   * @param connections for each standing
   * @param perClient for one address; all that may not look up count as one
   */
  record Limits(int connections, int perClient, Duration idle) {
    static final Limits DEFAULT = new Limits(2048, 256, Duration.ofSeconds(10));
  }

  /** The connections that share one client's limit. */
  private record Group(Standing standing, String address) {}

  /** The requests and unsent replies of all connections of one standing. */
  private static final long MAX_HELD_BYTES = 32 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(TcpListener.class);
  private static final int BACKLOG = 1024;
  private static final int SWEEPS_PER_IDLE_LIMIT = 4;
  private static final long ACCEPT_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final ServerSocket socket;
  private final List<TcpWorker> workers = new ArrayList<>();
  private final RequestDispatcher answerer;
  private final Limits limits;

  /** Gives each new connection's certificate. Null on the plain port. */
  private final @Nullable Supplier<SSLContext> tls;

  final ConnectionBudget budget = new ConnectionBudget(HeapBudget.PROCESS, MAX_HELD_BYTES);

  /** Each connection, and whose limit it counts against. */
  private final Map<TcpConnection, Group> connections = new ConcurrentHashMap<>();

  private int nextWorker;

  /** Takes over a socket from {@link #listen}. */
  TcpListener(
      ServerSocket socket,
      int threads,
      RequestDispatcher answerer,
      FencePort port,
      Limits limits,
      @Nullable Supplier<SSLContext> tls)
      throws IOException {
    this.tls = tls;
    this.answerer = answerer;
    this.limits = limits;
    this.socket = socket;
    try {

      socket.setSoTimeout((int) limits.idle().toMillis() / SWEEPS_PER_IDLE_LIMIT);

      while (workers.size() < threads) {
        workers.add(new TcpWorker(workers.size(), answerer, port, tls != null));
      }
    } catch (IOException e) {
      workers.forEach(TcpWorker::close);
      socket.close();
      throw e;
    }
    Thread.ofPlatform().name("dns-tcp").daemon().start(this::run);
  }

  /** Opens a port, on which connections wait until a listener takes it over. */
  static ServerSocket listen(InetSocketAddress address) throws IOException {
    ServerSocket socket = ServerSocketChannel.open(Families.of(address)).socket();
    try {
      socket.setReuseAddress(true);
      socket.bind(address, BACKLOG);
      return socket;
    } catch (IOException e) {
      socket.close();
      throw new IOException("cannot listen on TCP " + address + ": " + e.getMessage(), e);
    }
  }

  int port() {
    return socket.getLocalPort();
  }

  private void run() {
    long sweptAt = System.nanoTime();
    while (!socket.isClosed()) {
      try {
        admit(socket.accept().getChannel());
      } catch (SocketTimeoutException quiet) {
        // It is time for a sweep.
      } catch (IOException e) {
        if (!socket.isClosed()) {
          LOG.warn("cannot accept a DNS connection: {}", e.getMessage());
          LockSupport.parkNanos(ACCEPT_PAUSE_NANOS);
        }
      }
      long now = System.nanoTime();
      if (now - sweptAt >= limits.idle().toNanos() / SWEEPS_PER_IDLE_LIMIT) {
        sweptAt = now;
        connections.keySet().stream()
            .filter(connection -> connection.idleNanos(now) > limits.idle().toNanos())
            .forEach(TcpConnection::drop);
        connections.keySet().forEach(TcpConnection::nudge);
      }
    }
    connections.keySet().forEach(TcpConnection::close);
    workers.forEach(TcpWorker::close);
  }

  private void admit(SocketChannel channel) {
    nextWorker = (nextWorker + 1) % workers.size();
    TcpConnection connection =
        new TcpConnection(
            tls == null ? new TcpStream(channel) : new TlsStream(channel, tls.get()),
            workers.get(nextWorker),
            this,
            answerer.access);
    Group group = groupOf(connection);
    makeRoom(group);
    counters().add(Counters.Event.TCP_ACCEPTED, 1);
    connections.put(connection, group);
    connection.wake();
  }

  /** From any thread: a connection's standing has changed. */
  void regroup(TcpConnection connection) {
    Group group = groupOf(connection);
    makeRoom(group);
    connections.replace(connection, group);
  }

  /** From any thread: a connection has closed. */
  void forget(TcpConnection connection) {
    connections.remove(connection);
  }

  Counters counters() {
    return answerer.counters();
  }

  private static Group groupOf(TcpConnection connection) {
    Standing standing = connection.standing();
    return new Group(
        standing, standing == Standing.OUTSIDER ? "" : connection.client().getHostAddress());
  }

  private void makeRoom(Group group) {
    keepUnder(limits.perClient(), group::equals);
    keepUnder(limits.connections(), other -> other.standing() == group.standing());
  }

  private void keepUnder(int limit, Predicate<Group> groups) {
    if (connections.size() < limit) {
      return;
    }
    long now = System.nanoTime();
    List<TcpConnection> counted =
        connections.entrySet().stream()
            .filter(entry -> groups.test(entry.getValue()))
            .map(Map.Entry::getKey)
            .collect(Collectors.toCollection(ArrayList::new));
    while (counted.size() >= limit) {
      TcpConnection idlest =
          Collections.max(counted, Comparator.comparingLong(each -> each.idleNanos(now)));
      counted.remove(idlest);
      idlest.drop();
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
