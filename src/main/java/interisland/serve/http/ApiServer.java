package interisland.serve.http;

import interisland.base.codec.Json;
import interisland.base.health.Refusal;
import interisland.base.heap.HeapBudget;
import interisland.base.udp.Families;
import interisland.dns.access.Access;
import interisland.serve.ConnectionBudget;
import interisland.serve.Standing;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.alpn.server.ALPNServerConnectionFactory;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.MetaData;
import org.eclipse.jetty.http2.server.AbstractHTTP2ServerConnectionFactory;
import org.eclipse.jetty.http2.server.HTTP2CServerConnectionFactory;
import org.eclipse.jetty.http2.server.HTTP2ServerConnectionFactory;
import org.eclipse.jetty.http2.server.internal.HTTP2ServerConnection;
import org.eclipse.jetty.io.ArrayByteBufferPool;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.RateControl;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's HTTP port: HTTP/1.1 and HTTP/2 on Jetty, with a thread for each call. */
public final class ApiServer implements AutoCloseable {
  public static final int MAX_HEADER_BYTES = 16 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(ApiServer.class);
  static final int BACKLOG = 4096;
  private static final int POOLED_BYTES = 2 << 20;
  static final int POOLED_OF_A_SIZE = 64;

  /** What an HTTP/2 client may send before a call reads it. */
  private static final int WINDOW_BYTES = 128 << 10;

  private final Server server;
  private final BoundedConnector connector;
  private final SslContextFactory.Server certificates = new SslContextFactory.Server();
  private final Access access;
  private final Router router;
  private final Traffic traffic = new Traffic();
  private final Budget budget;
  private final CallThreads callThreads = new CallThreads();

  /** Starts to serve. */
  public ApiServer(
      InetSocketAddress address, Optional<SSLContext> tls, Access access, List<RouteGroup> groups)
      throws IOException {
    this(listen(address), tls, access, groups);
  }

  /** Starts to serve a socket that {@link #listen} has opened. */
  public ApiServer(
      ServerSocketChannel socket, Optional<SSLContext> tls, Access access, List<RouteGroup> groups)
      throws IOException {
    this(socket, tls, access, groups, HeapBudget.PROCESS);
  }

  ApiServer(
      ServerSocketChannel socket,
      Optional<SSLContext> tls,
      Access access,
      List<RouteGroup> groups,
      HeapBudget heap)
      throws IOException {
    this.access = access;
    budget = new Budget(heap.heapBytes() / 4);
    router = new Router(groups);
    QueuedThreadPool threads = new QueuedThreadPool(8, 2);
    threads.setName("http");
    threads.setReservedThreads(0);
    threads.setVirtualThreadsExecutor(CallThreads::startVirtual);
    server = new Server(threads, null, buffers());
    connector =
        new BoundedConnector(
            server,
            new ConnectionBudget(heap, heap.heapBytes() / 8 / Standing.values().length),
            access,
            protocols(tls));
    connector.setHost(socket.socket().getInetAddress().getHostAddress());
    connector.setIdleTimeout(Call.SILENCE.toMillis());
    server.addConnector(connector);
    server.setErrorHandler(ApiServer::malformed);
    // So Jetty queues no call: it hands each over on the thread that has parsed it.
    server.setDynamic(false);
    server.setHandler(
        new Handler.Abstract.NonBlocking() {
          @Override
          public boolean handle(Request request, Response response, Callback done) {
            admit(request, response, done);
            return true;
          }
        });
    connector.open(socket);
    LifeCycle.start(server);
  }

  /** Jetty overshoots a limit in bytes, for good, whenever threads give buffers back together. */
  static ArrayByteBufferPool buffers() {
    return new ArrayByteBufferPool(0, -1, -1, POOLED_OF_A_SIZE, POOLED_BYTES, POOLED_BYTES);
  }

  /** Opens the port. Its clients wait in the backlog until a server takes it. */
  public static ServerSocketChannel listen(InetSocketAddress address) throws IOException {
    ServerSocketChannel socket = ServerSocketChannel.open(Families.of(address));
    try {
      return socket.setOption(StandardSocketOptions.SO_REUSEADDR, true).bind(address, BACKLOG);
    } catch (IOException e) {
      socket.close();
      throw new IOException("cannot listen on TCP " + address + ": " + e.getMessage(), e);
    }
  }

  private ConnectionFactory[] protocols(Optional<SSLContext> tls) {
    HttpConfiguration config = new HttpConfiguration();
    config.setRequestHeaderSize(MAX_HEADER_BYTES);
    config.setSendServerVersion(false);
    // Each connection would otherwise keep a table of 96 KiB.
    config.setHeaderCacheSize(0);
    // Clients reach a gateway by its address, or a floating one, whatever its certificate says.
    config.addCustomizer(new SecureRequestCustomizer(false));
    HttpConnectionFactory http1 = new Http1(config);
    AbstractHTTP2ServerConnectionFactory http2 =
        tls.isEmpty() ? new PlainHttp2(config) : new HTTP2ServerConnectionFactory(config);
    http2.setInitialSessionRecvWindow(WINDOW_BYTES);
    http2.setInitialStreamRecvWindow(WINDOW_BYTES);
    http2.setFlowControlStrategyFactory(() -> new UnreadFrames(config.getInputBufferSize()));
    RateControl.Factory usual = http2.getRateControlFactory();
    http2.setRateControlFactory(
        new RateControl.Factory() {
          @Override
          public RateControl newRateControl(EndPoint socket) {
            return new FrameAllowance(
                usual.newRateControl(socket), () -> socket.getConnection().getBytesOut());
          }
        });
    http2.addEventListener(
        new Connection.Listener() {
          @Override
          public void onOpened(Connection connection) {
            // An idle connection would keep the objects of as many calls as it once had.
            ((HTTP2ServerConnection) connection).setRecycleHttpChannels(false);
          }
        });
    if (tls.isEmpty()) {
      return new ConnectionFactory[] {http1, http2};
    }
    certificates.setSslContext(tls.get());
    ALPNServerConnectionFactory alpn = new ALPNServerConnectionFactory();
    alpn.setDefaultProtocol(http1.getProtocol());
    return new ConnectionFactory[] {
      new SslConnectionFactory(certificates, alpn.getProtocol()), alpn, http2, http1
    };
  }

  /** Jetty would take up an offer of HTTP/2 that comes with a chunked body, and drop the body. */
  private static final class PlainHttp2 extends HTTP2CServerConnectionFactory {
    PlainHttp2(HttpConfiguration config) {
      super(config);
    }

    @Override
    public @Nullable Connection upgradeConnection(
        Connector connector, EndPoint socket, MetaData.Request request, HttpFields.Mutable reply) {
      return request.getHttpFields().contains(HttpHeader.TRANSFER_ENCODING)
          ? null
          : super.upgradeConnection(connector, socket, request, reply);
    }
  }

  /** Gives new connections to a port with TLS another certificate. */
  public void renew(SSLContext renewed) {
    try {
      certificates.reload(factory -> factory.setSslContext(renewed));
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  public InetSocketAddress address() {
    return new InetSocketAddress(connector.getHost(), connector.getLocalPort());
  }

  /** Gives a call a thread only once it is charged. Any other counts as part of its connection. */
  private void admit(Request request, Response response, Callback done) {
    // A client may be silent while it waits for us.
    request.addIdleTimeoutListener(_ -> false);
    MeteredEndPoint connection = MeteredEndPoint.of(request);
    Call call = new Call(request, response, access, budget, traffic);
    if (call.hasToken()) {
      connector.keyShown(connection);
    }
    int admitted = 0;
    try {
      call.admit();
      admitted = 1;
    } catch (Refusal full) {
      if (!call.isOwnHealthCheck()) {
        // A caller with a token must learn that its calls were refused, so a burst is not cut off.
        Runnable ended = call.hasToken() ? connection.measure(call.refusedBytes()) : () -> {};
        call.turnAway(full, Callback.from(Callback.from(ended, done), connection::charge));
        return;
      }
    }
    int calls = admitted;
    connector.count(connection, calls);
    callThreads.start(
        call,
        connection,
        () -> {
          serve(call, Callback.from(() -> connector.count(connection, -calls), done));
          connection.charge();
        });
  }

  private void serve(Call call, Callback done) {
    try (call) {
      dispatch(call);
      call.finish();
    } catch (IOException | RuntimeException e) {
      // Whatever has been sent must not pass for a whole reply.
      done.failed(new Request.Handler.AbortException(e));
      return;
    }
    done.succeeded();
  }

  private void dispatch(Call call) throws IOException {
    try {
      router.dispatch(call);
    } catch (Refusal refusal) {
      if (call.replied()) {
        throw refusal;
      }
      call.refuse(refusal, Map.of());
    } catch (RuntimeException e) {
      LOG.error("{} {} failed", call.method(), call.path(), e);
      if (call.replied()) {
        throw e;
      }
      call.json(500, Map.of("error", "an internal error; the node's log has the details"));
    }
  }

  /** Replies to what Jetty itself refuses. */
  private static boolean malformed(Request request, Response response, Callback done) {
    String cause = String.valueOf(request.getAttribute(ErrorHandler.ERROR_MESSAGE));
    response.getHeaders().put("Content-Type", "application/json");
    response.write(
        true, ByteBuffer.wrap(Json.MAPPER.writeValueAsBytes(Map.of("error", cause))), done);
    return true;
  }

  @Override
  public void close() {
    LifeCycle.stop(server);
    callThreads.close();
  }
}
