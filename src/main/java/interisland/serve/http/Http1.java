package interisland.serve.http;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.internal.HttpConnection;

/** HTTP/1.1 that discards trailers. No call reads one, and Jetty would keep thousands a call. */
final class Http1 extends HttpConnectionFactory {
  Http1(HttpConfiguration config) {
    super(config);
  }

  /** What a client may offer by ALPN. */
  @Override
  public List<String> getProtocols() {
    return List.of(getProtocol(), "http/1.0");
  }

  @Override
  public Connection newConnection(Connector connector, EndPoint socket) {
    HttpConnection connection =
        new HttpConnection(getHttpConfiguration(), connector, socket) {
          private final AtomicInteger readsDue = new AtomicInteger();

          /*
           * Reads on one thread at a time. Jetty refuses a bad request on another thread, which
           * then reads again, perhaps before this one has let go of the buffer. Both would give it
           * back to the pool.
           */
          @Override
          public void onFillable() {
            if (readsDue.getAndIncrement() == 0) {
              do {
                CallThreads.runOrClose(super::onFillable, socket);
              } while (readsDue.decrementAndGet() > 0);
            }
          }

          @Override
          protected RequestHandler newRequestHandler() {
            return new RequestHandler() {
              @Override
              public void parsedTrailer(HttpField field) {}
            };
          }
        };
    connection.setTransferEncodingChunkMaxLength(getTransferEncodingChunkMaxLength());
    return configure(connection, connector, socket);
  }
}
