package interisland.node.recovery;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.Json;
import interisland.tools.client.ApiClient;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A transaction that goes in parts, while the nodes that carry it are killed. */
class LargeTransactionIT {
  private static final int NAMES = 200_000;
  private static final List<String> NODES = List.of("earth-1", "earth-2", "earth-3", "tharsis-1");

  @Test
  void itIsShownWholeOrNotAtAllAndReachesTheReplica() throws Exception {
    byte[] body = additions("h", NAMES);
    try (Drill drill = Drill.up("large-transaction", 3, 1)) {
      long before = applied(drill);
      ApiClient first = drill.client("earth-1");
      var sender = new FutureTask<>(() -> first.post("/v1/updates", body));
      Thread thread = Thread.ofPlatform().start(sender);
      eventually(() -> assertThat(applied(drill)).isGreaterThan(before + 25));
      drill.kill("earth-1", "earth-2", "earth-3");
      thread.join();
      drill.lab().restart("earth-1", "earth-2", "earth-3");
      checkWholeOrAbsent(drill);

      JsonNode saved = drill.client("earth-2").post("/v1/updates", body).body();
      assertThat(saved.path("serials").path("earth.").asInt()).isEqualTo(2);
      drill.kill("tharsis-1");
      drill.lab().restart("tharsis-1");
      checkWholeOrAbsent(drill);
      assertThat(drill.add("earth-3", "next.earth.")).isEqualTo(3);
      for (String node : NODES) {
        drill.await(node, "next.earth.", "ok");
      }
      checkWholeOrAbsent(drill);
    }
  }

  @Test
  void aFollowerAndAReplicaWithSmallHeapsTakeIt() throws Exception {
    List<String> small = List.of("earth-3", "tharsis-1");
    try (Drill drill = Drill.up("small-heap", 3, 1)) {
      for (String node : small) {
        drill.kill(node);
        Shell.run(
                "env",
                "INTERISLAND_JAVA_OPTIONS=-Xmx96m",
                Shell.LAUNCHER,
                "lab",
                "start",
                node,
                "--dir",
                drill.lab().lab().folder())
            .ok();
      }
      JsonNode saved =
          drill.client("earth-1").post("/v1/updates", additions("h", 4 * NAMES)).body();
      assertThat(saved.path("serials").path("earth.").asInt()).isEqualTo(2);
      for (String node : small) {
        drill.await(node, "h0.earth.", "ok");
        assertThat(drill.alarms(node)).isEqualTo("[]");
      }
      checkWholeOrAbsent(drill);
    }
  }

  private static byte[] additions(String prefix, int count) {
    List<String> adds =
        IntStream.range(0, count).mapToObj(i -> prefix + i + ".earth. 60 IN A 10.1.1.1").toList();
    return Json.MAPPER.writeValueAsBytes(Map.of("zone", "earth.", "add", adds));
  }

  private static long applied(Drill drill) throws IOException {
    return drill.status("earth-2").path("cluster").path("applied").asLong();
  }

  private static void checkWholeOrAbsent(Drill drill) throws IOException {
    for (String node : NODES) {
      for (int i = 0; i < NAMES; i += NAMES / 50) {
        JsonNode answer = drill.lookUp(node, "h" + i + ".earth.");
        assertThat(answer.path("status").asString())
            .isEqualTo(answer.path("serial").asInt() == 1 ? "nxdomain" : "ok");
      }
    }
  }
}
