package interisland.serve.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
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

/** Open bugs in the HTTP server. Each test asserts what is right. */
class KnownBugsTest {
  private static final String FIRST = "a.earth. 60 IN A 10.0.0.1\n";

  /** A refusal, a stated length or a reset would each let a client tell the two apart. */
  @Test
  @KnownBug("cut-export-over-http-1-0")
  void aStreamThatIsCutOffOverHttp10DoesNotLookLikeAWholeOne() throws IOException {
    assertThat(download("1.1", true)).contains(FIRST).isNotEqualTo(download("1.1", false));

    String cut = download("1.0", true);
    boolean passesForWhole = cut.contains(" 200 ") && cut.equals(download("1.0", false));
    assertThat(passesForWhole).as("cut-export-over-http-1-0").isFalse();
  }

  /** The reply, less its date, of a route that streams one record and then ends or fails. */
  private static String download(String version, boolean fails) throws IOException {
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
      String request = "GET /export HTTP/%s\r\nHost: localhost\r\n\r\n".formatted(version);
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
