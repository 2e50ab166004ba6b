package interisland.serve.http;

import interisland.dns.access.Access;
import interisland.serve.ConnectionBudget;
import interisland.serve.Standing;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;

/**
 * Bounds what the {@link Budget} does not see: the memory of connections, and the number that have
 * no call under way. Past that number the one that has waited longest is closed, so a new client
 * always gets in.
 */
final class BoundedConnector extends ServerConnector {
  /** For each standing. */
  static final int MAX_IDLE = 2048;

  private final ConnectionBudget budget;
  private final Access access;

  /** Guards itself. */
  private final Map<Standing, SequencedSet<EndPoint>> idle = new EnumMap<>(Standing.class);

  private final Set<Object> waitedForStart = ConcurrentHashMap.newKeySet();

  BoundedConnector(
      Server server, ConnectionBudget budget, Access access, ConnectionFactory... protocols) {
    super(server, 0, 1, protocols);
    this.budget = budget;
    this.access = access;
  }

  @Override
  protected void doStart() throws Exception {
    ServerSocketChannel port = (ServerSocketChannel) getTransport();
    port.configureBlocking(false);
    List<SocketChannel> waiting = new ArrayList<>();
    for (SocketChannel next;
        waiting.size() <= ApiServer.BACKLOG && (next = port.accept()) != null; ) {
      waiting.add(next);
    }
    waitedForStart.addAll(waiting);
    super.doStart();
    for (SocketChannel channel : waiting) {
      channel.configureBlocking(false);
      configure(channel.socket());
      getSelectorManager().accept(channel);
    }
  }

  /** Whether the connection lay in the port's backlog until the server started. */
  boolean hasWaitedForStart(EndPoint socket) {
    return waitedForStart.contains(socket.getTransport());
  }

  @Override
  protected SocketChannelEndPoint newEndPoint(
      SocketChannel channel, ManagedSelector selector, SelectionKey key) {
    var socket = new MeteredEndPoint(channel, selector, key, getScheduler(), budget, access);
    socket.setIdleTimeout(getIdleTimeout());
    return socket;
  }

  @Override
  protected void onEndPointOpened(EndPoint socket) {
    super.onEndPointOpened(socket);
    count((MeteredEndPoint) socket, 0);
    ((MeteredEndPoint) socket).charge();
  }

  @Override
  protected void onEndPointClosed(EndPoint socket) {
    synchronized (idle) {
      idle.values().forEach(sockets -> sockets.remove(socket));
    }
    waitedForStart.remove(socket.getTransport());
    super.onEndPointClosed(socket);
  }

  void keyShown(MeteredEndPoint socket) {
    budget.keyShown(socket.account);
  }

  /** Notes that calls have been admitted on a connection, or with a negative number ended. */
  void count(MeteredEndPoint socket, int change) {
    EndPoint oldest = null;
    synchronized (idle) {
      idle.values().forEach(sockets -> sockets.remove(socket));
      if (socket.count(change) == 0 && socket.isOpen()) {
        var alike =
            idle.computeIfAbsent(budget.standing(socket.account), _ -> new LinkedHashSet<>());
        alike.add(socket);
        oldest = alike.size() > MAX_IDLE ? alike.removeFirst() : null;
      }
    }
    if (oldest != null) {
      oldest.close();
    }
  }
}
