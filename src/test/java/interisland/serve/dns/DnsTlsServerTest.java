package interisland.serve.dns;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.serve.http.TestChain;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.xbill.DNS.Type;

class DnsTlsServerTest {
  @TempDir Path folder;

  @Test
  void thePortKeepsAsManyConnectionsAsThePlainOne() throws Exception {
    int count = TcpListener.Limits.DEFAULT.connections();
    var context = TestChain.server(folder, "sha256");
    var clients = TestChain.client(folder).getSocketFactory();
    InetAddress host = InetAddress.getLoopbackAddress();
    List<Socket> sockets = new ArrayList<>();
    try (SocketIsland island = new SocketIsland(1);
        var listener =
            new TcpListener(
                DnsTlsServer.listen(new InetSocketAddress(host, 0)),
                1,
                island.nodes.getFirst().answerer,
                island.nodes.getFirst().port,
                new TcpListener.Limits(count, count, Duration.ofHours(1)),
                () -> context)) {
      while (sockets.size() < count) {
        sockets.add(clients.createSocket(host, listener.port()));
        sockets.getLast().setTcpNoDelay(true);
        assertAnswers(sockets.getLast());
      }
      for (Socket socket : sockets) {
        assertAnswers(socket);
      }
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void clientsThatLeaveBeforeTheirRepliesDoNotStopThePort() throws Exception {
    var context = TestChain.server(folder, "sha256");
    var clients = TestChain.client(folder).getSocketFactory();
    InetAddress host = InetAddress.getLoopbackAddress();
    try (SocketIsland island = new SocketIsland(1);
        var listener =
            new TcpListener(
                DnsTlsServer.listen(new InetSocketAddress(host, 0)),
                1,
                island.nodes.getFirst().answerer,
                island.nodes.getFirst().port,
                TcpListener.Limits.DEFAULT,
                () -> context)) {
      for (int round = 0; round < 20; round++) {
        try (var leaving = (SSLSocket) clients.createSocket(host, listener.port())) {
          // In this version, a client's close ends both directions.
          leaving.setEnabledProtocols(new String[] {"TLSv1.2"});
          leaving.setSoTimeout(DnsClient.TIMEOUT_MS);
          DnsClient.send(leaving, DnsClient.query("earth.", Type.SOA));
        }
        try (Socket staying = clients.createSocket(host, listener.port())) {
          assertAnswers(staying);
        }
      }
    }
  }

  private static void assertAnswers(Socket socket) throws IOException {
    socket.setSoTimeout(DnsClient.TIMEOUT_MS);
    DnsClient.send(socket, DnsClient.query("earth.", Type.SOA));
    assertThat(DnsClient.serial(DnsClient.receive(socket))).isEqualTo(1);
  }
}
