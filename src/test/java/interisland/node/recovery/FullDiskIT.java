package interisland.node.recovery;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import interisland.base.health.Refusal;
import interisland.tools.lab.Endpoints;
import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Each node's data is on a small tmpfs in a mount namespace of its own, which is then filled. */
class FullDiskIT {
  private static final String ON_TMPFS =
      """
      mv data old && mkdir data && mount -t tmpfs -o size=320m none data && cp -a old/. data &&
      "$0" vouch "$1" && eval "$2" && echo $$ >pid && exec "$0" node "$1"
      """;

  /** The room that {@code vouch} took can come free a moment after it has ended. */
  private static final String LEAVE_FOUR_MEGABYTES =
      """
      until [ $(df -k --output=used data | tail -1) -lt 8192 ]; do sleep 0.1; done &&
      fallocate -l $(($(df -k --output=avail data | tail -1) - 4096))K data/ballast
      """;

  /** A first run lasts until the test removes a file. Then every byte of the disk is taken. */
  private static final String RUN_AND_LEAVE_NOTHING =
      """
      touch running && { "$0" node "$1" & } && while [ -e running ]; do sleep 0.1; done &&
      kill -9 $! && { wait $!; sleep 1; cat /dev/zero >data/ballast; touch filled; }
      """;

  private static final String NOT_CURRENT = "cannot prove that it is current";

  /** For each node, in all rounds together. One HTTP lookup may take as long. */
  private static final Duration MAX_SILENCE = Duration.ofSeconds(5);

  @ParameterizedTest
  @CsvSource({"1, false", "3, false", "3, true"})
  void fullDisksRefuseWritesKeepAnsweringAndRecover(int count, boolean oneFirst) throws Exception {
    Shell.require("dig");
    try (Drill drill = Drill.up("full-disk-" + count + "-" + oneFirst, 1, count)) {
      Map<String, Path> ballast = new TreeMap<>();
      List<Process> processes = new ArrayList<>();
      for (Endpoints.Node node : drill.lab().endpoints().island("tharsis")) {
        Process process = restartOnTmpfs(drill, node.name(), "true");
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
      Map<String, Duration> silence = new TreeMap<>();
      List<Future<?>> slowLookups = new ArrayList<>();
      try (ExecutorService waiting = Executors.newVirtualThreadPerTaskExecutor()) {
        for (int round = 0; round < 20; round++) {
          for (String node : ballast.keySet()) {
            assertThatThrownBy(() -> drill.add(node, "refused.tharsis."))
                .hasMessageContaining("disk");
            if (behind.contains(node) && wasLeftBehind(drill, node, ballast.keySet())) {
              // Each refusal takes 5 s, so the rounds do not wait for it.
              slowLookups.add(waiting.submit(() -> assertNothingWrongIsGiven(drill, node)));
            } else if (!answersOrWasLeftBehind(drill, node, ballast.keySet())) {
              behind.add(node);
            }
            assertAnswersOverDns(drill, node, silence);
          }
          Thread.sleep(200);
        }
      }
      for (Future<?> lookups : slowLookups) {
        lookups.get();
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

  /** That is less room than the native libraries take. */
  @Test
  void aRestoreTakesNoFullDiskForADamagedFolder() throws Exception {
    try (Drill drill = Drill.up("full-disk-at-restore", 1, 1)) {
      drill.lab().command("backup", drill.file("backup"), "--island=tharsis").ok();
      String restore =
          "cat /dev/zero >data/ballast; \"$0\" restore ../backup \"$1\" --replace; exit";
      assertThat(restartOnTmpfs(drill, "tharsis-1", restore).waitFor()).isOne();
      assertThat(drill.lab().lab().log("tharsis-1"))
          .content()
          .contains("while its disk is full")
          .doesNotContain("--leap");
    }
  }

  @Test
  void aGatewayThatStartsWithFourMegabytesFreeAnswers() throws Exception {
    try (Drill drill = Drill.up("full-disk-at-start", 1, 1)) {
      drill.add("tharsis-1", "before.tharsis.");
      Process process = restartOnTmpfs(drill, "tharsis-1", LEAVE_FOUR_MEGABYTES);
      drill.await("tharsis-1", "before.tharsis.", "ok");
      assertThat(process.isAlive()).isTrue();
    }
  }

  @Test
  void ordersThatFreeRoomWorkOnANearlyFullDiskAndAreListed() throws Exception {
    try (Drill drill = Drill.up("full-disk-orders", 1, 1)) {
      Process process = restartOnTmpfs(drill, "tharsis-1", "true");
      drill.await("tharsis-1", "clinic.tharsis.", "ok");
      String data = "/proc/" + process.pid() + "/root" + drill.data("tharsis-1");
      eventually(
          () -> {
            if (!drill.alarms("tharsis-1").contains("disk-")) {
              Shell.run("fallocate", "-l", "8M", data + "/ballast" + System.nanoTime()).ok();
              Thread.sleep(1000);
            }
            assertThatThrownBy(() -> drill.add("tharsis-1", "n" + System.nanoTime() + ".tharsis."))
                .hasMessageContaining("disk");
          });
      for (String order :
          List.of(
              "names drop .",
              "dismiss earth",
              "backup " + drill.file("backup"),
              "zone remove tharsis.")) {
        drill.lab().command(List.of(order.split(" ", -1)), "--island=tharsis").ok();
      }
      eventually(
          () ->
              assertThat(drill.lab().command("orders", "--island=tharsis").ok())
                  .containsPattern("zones/remove zone=tharsis. +done"));
    }
  }

  @ParameterizedTest
  @CsvSource({"1", "3"})
  void gatewaysThatStartWithNothingFreeAnswer(int count) throws Exception {
    try (Drill drill = Drill.alone("no-room-at-start-" + count, count)) {
      List<String> nodes =
          drill.lab().endpoints().island("earth").stream().map(Endpoints.Node::name).toList();
      List<Process> processes = new ArrayList<>();
      try {
        for (String node : nodes) {
          processes.add(restartOnTmpfs(drill, node, RUN_AND_LEAVE_NOTHING));
          RunningLab.eventually(() -> drill.add(node, node + ".earth."));
        }
        for (String node : nodes) {
          Files.delete(drill.file(node).resolve("running"));
        }
        for (String node : nodes) {
          RunningLab.eventually(() -> assertThat(drill.file(node).resolve("filled")).exists());
        }
        for (String node : nodes) {
          drill.await(node, nodes.getLast() + ".earth.", "ok");
        }
      } finally {
        for (Process process : processes) {
          process.descendants().forEach(ProcessHandle::destroyForcibly);
          process.destroyForcibly();
        }
      }
    }
  }

  private static Process restartOnTmpfs(Drill drill, String node, String beforeStart)
      throws IOException, InterruptedException {
    Assumptions.assumeTrue(
        Shell.run("sh", "-c", "unshare -Urm mount -t tmpfs none \"$0\"", drill.file("emulator"))
                .status()
            == 0,
        "this machine does not permit a private tmpfs");
    drill.kill(node);
    return new ProcessBuilder(
            "unshare",
            "-Urm",
            "sh",
            "-c",
            ON_TMPFS,
            Shell.LAUNCHER.toString(),
            drill.config(node).toString(),
            beforeStart)
        .directory(drill.file(node).toFile())
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(drill.lab().lab().log(node).toFile()))
        .start();
  }

  /** True if it answers and refuses a ticket, false if it was left behind. All else fails. */
  private static boolean answersOrWasLeftBehind(Drill drill, String node, Set<String> all)
      throws IOException {
    boolean answered = false;
    try {
      assertThat(drill.outcome(node, "before.tharsis.")).isEqualTo("ok");
      answered = true;
      drill.lookUp(node, "films.library.earth.");
      return fail("a ticket was given");
    } catch (IOException | Refusal e) {
      // Only the miss may be refused for the disk.
      if (answered && e.getMessage().contains("disk")) {
        return true;
      }
      assertThat(wasLeftBehind(drill, node, all))
          .as("%s at %s: %s", answered ? "the miss" : "the hit", node, e)
          .isTrue();
      return false;
    }
  }

  /** A node that is behind may say so, but may not be silent, answer wrongly or give a ticket. */
  private static void assertNothingWrongIsGiven(Drill drill, String node) {
    try {
      assertThat(patientOutcome(drill, node, "before.tharsis.")).isEqualTo("ok");
    } catch (IOException e) {
      assertThat(e).hasMessageContaining(NOT_CURRENT);
    }
    assertThatThrownBy(() -> patientOutcome(drill, node, "films.library.earth."))
        .message()
        .containsAnyOf(NOT_CURRENT, "disk");
  }

  private static String patientOutcome(Drill drill, String node, String name) throws IOException {
    return drill
        .client(node)
        .get("/v1/lookup?type=A&name=" + name, Duration.ofSeconds(30))
        .body()
        .path("status")
        .asString();
  }

  /**
   * A query that is passed on fails if the peer pauses for 100 ms, so it may be repeated. The time
   * that this takes is added to the node's silence.
   */
  private static void assertAnswersOverDns(Drill drill, String node, Map<String, Duration> silence)
      throws IOException {
    while (true) {
      long began = System.nanoTime();
      String reply = drill.lab().dig(node, "before.tharsis.", "+time=1");
      if (reply.contains("10.9.9.9")) {
        return;
      }
      assertThat(reply).doesNotContain("status: NOERROR", "status: NXDOMAIN");
      assertThat(silence.merge(node, Duration.ofNanos(System.nanoTime() - began), Duration::plus))
          .as("the silence of %s, which last gave %s", node, reply)
          .isLessThan(MAX_SILENCE);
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
