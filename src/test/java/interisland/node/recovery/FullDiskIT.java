package interisland.node.recovery;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.tools.lab.Endpoints;
import interisland.tools.lab.Shell;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each node's data is on a small tmpfs in a mount namespace of its own, which is then filled. */
class FullDiskIT {
  private static final String ON_TMPFS =
      """
      mv data old && mkdir data && mount -t tmpfs -o size=320m none data && cp -a old/. data &&
      "$0" vouch "$1" && echo $$ >pid && exec "$0" node "$1"
      """;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void fullDisksRefuseWritesKeepAnsweringAndRecover(int count) throws Exception {
    try (Drill drill = Drill.up("full-disk-" + count, 1, count)) {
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

      for (Path file : ballast.values()) {
        assertThat(Shell.run("dd", "if=/dev/zero", "of=" + file, "bs=1M").err())
            .contains("No space");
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
      for (int round = 0; round < 20; round++) {
        for (String node : ballast.keySet()) {
          assertThat(drill.outcome(node, "before.tharsis.")).isEqualTo("ok");
          assertThatThrownBy(() -> drill.add(node, "refused.tharsis."))
              .hasMessageContaining("disk");
          assertThatThrownBy(() -> drill.lookUp(node, "films.library.earth."))
              .hasMessageContaining("disk");
        }
        Thread.sleep(200);
      }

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
}
