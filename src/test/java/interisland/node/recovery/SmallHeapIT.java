package interisland.node.recovery;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.lab.Shell;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One host without a token cannot exhaust a gateway's heap. */
class SmallHeapIT {
  @Test
  void unreadRepliesOfALargeNameLeaveTheGatewayUp() throws Exception {
    try (Drill drill = Drill.alone("unread-replies", 1)) {
      drill.kill("earth-1");
      Shell.run(
              "env",
              "INTERISLAND_JAVA_OPTIONS=-Xmx256m",
              Shell.LAUNCHER,
              "lab",
              "start",
              "earth-1",
              "--dir",
              drill.lab().lab().folder())
          .ok();
      drill.await("earth-1", "absent.earth.", "nxdomain");
      String records =
          IntStream.range(0, 60_000)
              .mapToObj(i -> "\"many.earth. 60 IN TYPE999 \\\\# 3 %06x\"".formatted(i))
              .collect(joining(","));
      String update = "{\"zone\": \"earth.\", \"add\": [" + records + "]}\n";
      drill.client("earth-1").post("/v1/updates", update.getBytes(US_ASCII));

      URI http = URI.create(drill.lab().endpoints().node("earth-1").http());
      byte[] request =
          "GET /v1/lookup?name=many.earth&type=TYPE999 HTTP/1.1\r\nHost: x\r\n\r\n"
              .getBytes(US_ASCII);
      List<Socket> sockets = new ArrayList<>();
      for (int i = 0; i < 200; i++) {
        sockets.add(new Socket(http.getHost(), http.getPort()));
        sockets.getLast().getOutputStream().write(request);
      }
      for (Socket socket : sockets) {
        socket.setSoTimeout(60_000);
        assertThat(new String(socket.getInputStream().readNBytes(12), US_ASCII))
            .isIn("HTTP/1.1 200", "HTTP/1.1 429");
      }
      for (Socket socket : sockets) {
        socket.close();
      }

      drill.await("earth-1", "many.earth.", "nodata");
    }
  }
}
