package interisland.serve.http;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;

/**
 * Bounds the connections that have no call under way, which the {@link Budget} does not see. Past
 * the limit the one that has waited longest is closed, so a new client always gets in.
 */
final class BoundedConnector extends ServerConnector {
  static final int MAX_IDLE = 2048;

  /** Guards itself and {@link #calls}. */
  private final SequencedSet<EndPoint> idle = new LinkedHashSet<>();

  private final Map<EndPoint, Integer> calls = new HashMap<>();

  BoundedConnector(Server server, ConnectionFactory... protocols) {
    super(server, 0, 1, protocols);
  }

  @Override
  protected void onEndPointOpened(EndPoint socket) {
    super.onEndPointOpened(socket);
    count(socket, 0);
  }

  @Override
  protected void onEndPointClosed(EndPoint socket) {
    synchronized (idle) {
      idle.remove(socket);
    }
    super.onEndPointClosed(socket);
  }

  /** Notes that calls have begun on a connection, or with a negative number ended. */
  void count(EndPoint connection, int change) {
    EndPoint socket = connection instanceof EndPoint.Wrapper tls ? tls.unwrap() : connection;
    EndPoint oldest = null;
    synchronized (idle) {
      idle.remove(socket);
      int left = calls.merge(socket, change, Integer::sum);
      if (left == 0) {
        calls.remove(socket);
        if (socket.isOpen() && idle.add(socket) && idle.size() > MAX_IDLE) {
          oldest = idle.removeFirst();
        }
      }
    }
    if (oldest != null) {
      oldest.close();
    }
  }
}
