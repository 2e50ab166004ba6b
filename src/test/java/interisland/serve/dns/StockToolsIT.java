package interisland.serve.dns;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.cluster.state.View;
import interisland.zone.file.RecordText;
import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** BIND's {@code dig} and {@code nsupdate} check our signatures with their own code. */
class StockToolsIT {
  private static String run(String input, String... command) throws Exception {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    try (var in = process.getOutputStream()) {
      in.write(input.getBytes(StandardCharsets.UTF_8));
    }
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    return output + "exit " + process.waitFor();
  }

  private static String dig(SocketIsland island, String key, String name, String type)
      throws Exception {
    int port = island.nodes.getFirst().address().getPort();
    String output = run("", "dig", "@127.0.0.1", "-p", "" + port, "-y", key, name, type);
    assertThat(output).endsWith("exit 0");
    return output;
  }

  @Test
  void signedQueriesTransfersAndUpdatesVerify() throws Exception {
    try (SocketIsland island = new SocketIsland(3)) {
      for (int i = 0; i < 3; i++) {
        View view = island.next();
        island.nodes.forEach(node -> node.fence.publish(view));
      }
      island.nodes.getFirst().fence.readAtLeast(4).join();
      String unverified = "Couldn't verify";
      assertThat(dig(island, SocketIsland.KEY, "earth.", "SOA"))
          .contains("ops.earth. 4 ", "TSIG")
          .doesNotContain(unverified);
      assertThat(dig(island, SocketIsland.KEY, "big.earth.", "TXT"))
          .contains("ANSWER: 200")
          .doesNotContain(unverified);
      assertThat(dig(island, SocketIsland.KEY, "earth.", "AXFR"))
          .contains("XFR size: 207 records (messages 1")
          .doesNotContain(unverified);
      assertThat(dig(island, SocketIsland.KEY, "earth.", "IXFR=1"))
          .contains("XFR size: 11 records")
          .doesNotContain(unverified);
      View larger =
          island.next(
              IntStream.range(0, 700)
                  .mapToObj(i -> RecordText.parse("m.earth. 60 TXT " + i + "x".repeat(240)))
                  .toList());
      island.nodes.forEach(node -> node.fence.publish(larger));
      island.nodes.getFirst().fence.readAtLeast(5).join();
      assertThat(dig(island, SocketIsland.KEY, "earth.", "AXFR"))
          .contains("XFR size: 908 records (messages 4")
          .doesNotContain(unverified);
      assertThat(dig(island, SocketIsland.KEY.replace("AA", "BB"), "earth.", "AXFR"))
          .contains("BADSIG", "Transfer failed");

      String update =
          "server 127.0.0.1 %d\nzone earth.\nadd b.earth. 60 A 10.0.0.2\nsend\n"
              .formatted(island.nodes.getFirst().address().getPort());
      assertThat(run(update, "nsupdate", "-y", SocketIsland.KEY)).isEqualTo("exit 0");
      assertThat(run(update, "nsupdate", "-v", "-y", SocketIsland.KEY)).isEqualTo("exit 0");
      assertThat(run(update, "nsupdate")).contains("REFUSED");
    }
  }
}
