package interisland.node.recovery;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import interisland.base.health.Refusal;
import interisland.tools.lab.Endpoints;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Each node's data is on a small tmpfs in a mount namespace of its own, which is then filled. */
class FullDiskIT {
  private static final String ON_TMPFS =
      """
      mv data old && mkdir data && mount -t tmpfs -o size=320m none data && cp -a old/. data &&
      "$0" vouch "$1" && echo $$ >pid && exec "$0" node "$1"
      """;

  @ParameterizedTest
  @CsvSource({"1, false", "3, false", "3, true"})
  void fullDisksRefuseWritesKeepAnsweringAndRecover(int count, boolean oneFirst) throws Exception {
    Shell.require("dig");
    try (Drill drill = Drill.up("full-disk-" + count + "-" + oneFirst, 1, count)) {
      Assumptions.assumeTrue(
          Shell.run("sh", "-c", "unshare -Urm mount -t tmpfs none \"$0\"", drill.file("emulator"))
                  .status()
              == 0,
          "this machine does not permit a private tmpfs");
      Map<String, Path> ballast = new TreeMap<>();
      List<Process> processes = new ArrayList<>();
      for (Endpoints.Node node : drill.lab().endpoints().island("tharsis")) {
        drill.kill(node.name());
        Process process =
            new ProcessBuilder(
                    "unshare",
                    "-Urm",
                    "sh",
                    "-c",
                    ON_TMPFS,
                    Shell.LAUNCHER.toString(),
                    drill.config(node.name()).toString())
                .directory(drill.file(node.name()).toFile())
                .redirectErrorStream(true)
                .redirectOutput(
                    ProcessBuilder.Redirect.appendTo(drill.lab().lab().log(node.name()).toFile()))
                .start();
        processes.add(process);
        ballast.put(
            node.name(), Path.of("/proc/" + process.pid() + "/root" + node.data(), "ballast"));
      }
      ballast.keySet().forEach(node -> drill.await(node, "clinic.tharsis.", "ok"));
      drill.add("tharsis-1", "before.tharsis.");

      if (oneFirst) {
        fill(ballast.get("tharsis-2"));
        eventually(
            () -> {
              drill.add("earth-1", "early" + System.nanoTime() + ".earth.");
              assertThat(cluster(drill, "tharsis-2").path("condition").asString())
                  .isEqualTo("STOPPED");
            });
        drill.add("earth-1", "missed.earth.");
        drill.await("tharsis-1", "missed.earth.", "ok");
      }
      for (Path file : ballast.values()) {
        fill(file);
      }
      // Messages from Earth are written whatever the free space, so they reach the very last byte.
      for (int i = 0; i < 300; i++) {
        drill.add("earth-1", "during" + i + ".earth.");
      }
      eventually(() -> assertThat(drill.alarms("tharsis-1")).contains("disk-"));
      eventually(
          () ->
              assertThat(ballast.keySet())
                  .anySatisfy(node -> assertThat(drill.alarms(node)).contains("disk-failed")));
      Set<String> behind = new TreeSet<>();
      for (int round = 0; round < 20; round++) {
        for (String node : ballast.keySet()) {
          assertThatThrownBy(() -> drill.add(node, "refused.tharsis."))
              .hasMessageContaining("disk");
          if (!behind.contains(node)) {
            boolean answered = false;
            try {
              assertThat(drill.outcome(node, "before.tharsis.")).isEqualTo("ok");
              answered = true;
              drill.lookUp(node, "films.library.earth.");
              fail("a ticket was given");
            } catch (IOException | Refusal e) {
              // Only the miss may be refused for the disk.
              if (!(answered && e.getMessage().contains("disk"))) {
                assertThat(wasLeftBehind(drill, node, ballast.keySet())).as(e.toString()).isTrue();
                behind.add(node);
              }
            }
          }
          eventually(
              () -> assertThat(drill.lab().dig(node, "before.tharsis.")).contains("10.9.9.9"));
        }
        Thread.sleep(200);
      }
      assertThat(behind).hasSizeBetween(oneFirst ? 1 : 0, count / 2);

      for (Path file : ballast.values()) {
        Files.delete(file);
      }
      eventually(() -> drill.add("tharsis-1", "after.tharsis."));
      for (String node : ballast.keySet()) {
        drill.await(node, "during299.earth.", "ok");
        assertThat(drill.outcome(node, "before.tharsis.")).isEqualTo("ok");
        assertThat(drill.outcome(node, "refused.tharsis.")).isEqualTo("nxdomain");
        eventually(() -> assertThat(drill.alarms(node)).isEqualTo("[]"));
      }
      assertThat(processes).allMatch(Process::isAlive);
    }
  }

  private static void fill(Path ballast) {
    assertThat(
            Shell.run(
                    "dd", "if=/dev/zero", "of=" + ballast, "bs=1M", "oflag=append", "conv=notrunc")
                .err())
        .contains("No space");
  }

  /**
   * Each log has another remainder of its last page to fill, so one node may stop while the others
   * still apply entries. It then passes UDP queries on, and must not answer from its own view.
   */
  private static boolean wasLeftBehind(Drill drill, String node, Set<String> all)
      throws IOException {
    JsonNode own = cluster(drill, node);
    int ahead = 0;
    for (String other : all) {
      ahead +=
          cluster(drill, other).path("applied").asLong() > own.path("applied").asLong() ? 1 : 0;
    }
    return own.path("condition").asString().equals("STOPPED") && ahead > all.size() / 2;
  }

  private static JsonNode cluster(Drill drill, String node) throws IOException {
    return drill.status(node).path("cluster");
  }
}
