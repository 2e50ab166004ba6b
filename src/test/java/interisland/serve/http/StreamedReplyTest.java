package interisland.serve.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.access.Access;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class StreamedReplyTest {
  private static final String FIRST = "a.earth. 60 IN A 10.0.0.1\n";

  /** A refusal, a stated length or a reset would each let a client tell the two apart. */
  @Test
  void aStreamThatIsCutOffDoesNotLookLikeAWholeOne() throws IOException {
    assertThat(download("HTTP/1.1", true)).contains(FIRST);
    assertThat(passesForWhole("HTTP/1.1")).isFalse();
    assertThat(List.of(passesForWhole("HTTP/1.0"), passesForWhole("HTTP/1.1\r\nConnection: close")))
        .containsOnly(false);
    assertThat(download("HTTP/1.1\r\nConnection: close", false)).endsWith(FIRST + "\r\n0\r\n\r\n");
    assertThat(download("HTTP/1.0", false)).contains(" 400 ", "use HTTP/1.1");
  }

  private static boolean passesForWhole(String protocol) throws IOException {
    String cut = download(protocol, true);
    return cut.contains(" 200 ") && cut.equals(download(protocol, false));
  }

  /** The reply, less its date, of a route that streams one record and then ends or fails. */
  private static String download(String protocol, boolean fails) throws IOException {
    Router.Handler export =
        call -> {
          OutputStream out = call.stream("text/plain");
          out.write(FIRST.getBytes(US_ASCII));
          out.flush();
          if (fails) {
            throw new IOException("the rest cannot be read");
          }
          out.close();
        };
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (ApiServer server =
            new ApiServer(
                new InetSocketAddress(loopback, 0),
                Optional.empty(),
                new Access(List.of(), List.of(), Access.PRIVATE_NETWORKS),
                List.of(router -> router.get("/export", export)));
        Socket socket = new Socket(loopback, server.address().getPort())) {
      String request = "GET /export %s\r\nHost: localhost\r\n\r\n".formatted(protocol);
      socket.getOutputStream().write(request.getBytes(US_ASCII));
      socket.shutdownOutput();
      try {
        return new String(socket.getInputStream().readAllBytes(), US_ASCII)
            .replaceAll("Date: .*", "");
      } catch (SocketException _) {
        return "reset";
      }
    }
  }
}
