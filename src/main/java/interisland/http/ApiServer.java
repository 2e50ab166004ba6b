package interisland.http;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import interisland.access.Access;
import interisland.health.Refusal;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's HTTP port, on the JDK's server with a virtual thread for each call. */
public final class ApiServer implements AutoCloseable {
  public static final int MAX_CONNECTIONS = 16_384;
  public static final int MAX_IDLE_CONNECTIONS = 1024;
  public static final int MAX_HEADER_BYTES = 16 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(ApiServer.class);
  private static final int BACKLOG = 4096;

  static {
    // The JDK's server has no other settings than these, which it reads once.
    Map.of(
            "sun.net.httpserver.nodelay", true,
            "jdk.httpserver.maxConnections", MAX_CONNECTIONS,
            "sun.net.httpserver.maxIdleConnections", MAX_IDLE_CONNECTIONS,
            "sun.net.httpserver.maxReqHeaderSize", MAX_HEADER_BYTES)
        .forEach((key, value) -> System.getProperties().putIfAbsent(key, value.toString()));
  }

  private final HttpServer server;
  private final Access access;
  private final Router router;
  private final Deadlines deadlines = new Deadlines();
  private final Thread watchdog;

  /** Starts to serve. */
  public ApiServer(
      InetSocketAddress address, Optional<SSLContext> tls, Access access, List<RouteGroup> groups)
      throws IOException {
    this.access = access;
    router = new Router(groups);
    if (tls.isPresent()) {
      HttpsServer secure = HttpsServer.create(address, BACKLOG);
      secure.setHttpsConfigurator(new HttpsConfigurator(tls.get()));
      server = secure;
    } else {
      server = HttpServer.create(address, BACKLOG);
    }
    server.setExecutor(deadlines);
    server.createContext("/", this::serve);
    server.start();
    watchdog = Thread.ofVirtual().name("http-watchdog").start(this::watch);
  }

  public InetSocketAddress address() {
    return server.getAddress();
  }

  private void serve(HttpExchange exchange) throws IOException {
    deadlines.stop();
    Call call = new Call(exchange, access, deadlines);
    try (exchange) {
      try {
        router.dispatch(call);
      } catch (Refusal refusal) {
        if (!call.replied()) {
          call.refuse(refusal, Map.of());
        }
      } catch (RuntimeException e) {
        LOG.error("{} {} failed", call.method(), exchange.getRequestURI().getRawPath(), e);
        if (!call.replied()) {
          call.json(500, Map.of("error", "an internal error; the node's log has the details"));
        }
      } finally {
        deadlines.start(Deadlines.SILENCE);
      }
    }
  }

  private void watch() {
    try {
      while (true) {
        Thread.sleep(Duration.ofSeconds(1));
        deadlines.cutOffLate();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    watchdog.interrupt();
    server.stop(0);
  }
}
