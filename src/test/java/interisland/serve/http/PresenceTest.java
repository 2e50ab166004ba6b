package interisland.serve.http;

import static interisland.tools.lab.RunningLab.eventually;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.heap.HeapBudget;
import interisland.dns.access.Access;
import interisland.serve.ConnectionBudget;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.util.Callback;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PresenceTest {
  private record Waiting(Request request, Callback done) {}

  private final BlockingQueue<Waiting> calls = new LinkedBlockingQueue<>();
  private final Server server = new Server();
  private Socket client;

  @BeforeEach
  void start() throws Exception {
    BoundedConnector port =
        new BoundedConnector(
            server,
            new ConnectionBudget(HeapBudget.PROCESS, 1 << 20),
            new Access(List.of(), List.of(), Access.PRIVATE_NETWORKS),
            new Http1(new HttpConfiguration()));
    port.setHost(InetAddress.getLoopbackAddress().getHostAddress());
    server.addConnector(port);
    server.setHandler(
        new Handler.Abstract() {
          @Override
          public boolean handle(Request request, Response response, Callback done) {
            return calls.add(new Waiting(request, done));
          }
        });
    server.start();
    client = new Socket(port.getHost(), port.getLocalPort());
  }

  @AfterEach
  void stop() throws Exception {
    client.close();
    server.stop();
  }

  private void send(String path) throws Exception {
    client
        .getOutputStream()
        .write(("GET " + path + " HTTP/1.1\r\nHost: h\r\n\r\n").getBytes(US_ASCII));
  }

  @Test
  void aWaitIsNotTheClientsSilence() throws Exception {
    send("/");
    Request request = calls.take().request();
    MeteredEndPoint socket = MeteredEndPoint.of(request);
    eventually(() -> assertThat(socket.getIdleFor()).isGreaterThan(100));
    long before = System.nanoTime();
    new Presence(request).look();
    assertThat(socket.getIdleFor())
        .isLessThanOrEqualTo(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - before));
  }

  @Test
  void theSelectorsKeyDoesNotKeepAClosedConnection() throws Exception {
    send("/");
    MeteredEndPoint socket = MeteredEndPoint.of(calls.take().request());
    var selector = server.getContainedBeans(ManagedSelector.class).iterator().next().getSelector();
    var key = socket.getChannel().keyFor(selector);
    assertThat(key.attachment()).isSameAs(socket);
    socket.close();
    assertThat(key.attachment()).isNull();
  }

  @Test
  void aRequestThatWasReadAheadIsServed() throws Exception {
    send("/first");
    Waiting first = calls.take();
    send("/second");
    var socket = MeteredEndPoint.of(first.request()).getChannel().socket();
    eventually(() -> assertThat(socket.getInputStream().available()).isPositive());
    Presence presence = new Presence(first.request());
    presence.look();
    assertThat(presence.isThere()).isTrue();
    assertThat(socket.getInputStream().available()).isZero();

    first.done().succeeded();
    eventually(() -> assertThat(calls).isNotEmpty());
    assertThat(calls.take().request().getHttpURI().getPath()).isEqualTo("/second");
  }
}
