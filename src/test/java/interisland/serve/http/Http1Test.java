package interisland.serve.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.Socket;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.Callback;
import org.junit.jupiter.api.Test;

class Http1Test {
  @Test
  void aBodyIsReadAndItsTrailersAreNotKept() throws Exception {
    Server server = new Server();
    ServerConnector port = new ServerConnector(server, new Http1(new HttpConfiguration()));
    port.setHost(InetAddress.getLoopbackAddress().getHostAddress());
    server.addConnector(port);
    server.setHandler(
        new Handler.Abstract() {
          @Override
          public boolean handle(Request request, Response response, Callback done)
              throws Exception {
            String body = Content.Source.asString(request);
            String seen = body + ", trailers: " + (request.getTrailers() != null);
            Content.Sink.write(response, true, seen, done);
            return true;
          }
        });
    server.start();
    try (Socket client = new Socket(port.getHost(), port.getLocalPort())) {
      String head = "POST / HTTP/1.1\r\nHost: h\r\nConnection: close\r\nTransfer-Encoding: chunked";
      client
          .getOutputStream()
          .write((head + "\r\n\r\n4\r\nbody\r\n0\r\na:b\r\n\r\n").getBytes(US_ASCII));
      assertThat(new String(client.getInputStream().readAllBytes(), US_ASCII))
          .endsWith("body, trailers: false");
    } finally {
      server.stop();
    }
  }
}
