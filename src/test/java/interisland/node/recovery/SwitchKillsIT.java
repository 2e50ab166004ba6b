package interisland.node.recovery;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.cluster.log.ReplicatedMachine;
import interisland.tools.lab.Release;
import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * Gateways are killed in the middle of their switch from version 0.4, under load and with tickets
 * open. {@code -Dswitch.kills=all} kills each member, and then all three, at each step.
 */
class SwitchKillsIT {
  private static final List<String> NODES = List.of("tharsis-1", "tharsis-2", "tharsis-3");
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** A moment of the switch, by what a gateway has logged and whether its converter runs. */
  enum Step {
    TRIAL("", true),
    TRIAL_PASSED("converted in", false),
    FINAL_ENTRY("the log's last", false),
    CONVERTING("same final state", true),
    CONVERTED("same final state.*converted in", false),
    HANDING_OVER("NextProgram - handing over", false),
    STARTING("NextProgram - handing over.*opened the checkpoint", false);

    private final Pattern logged;
    private final boolean converting;

    Step(String logged, boolean converting) {
      this.logged = Pattern.compile(logged, Pattern.DOTALL);
      this.converting = converting;
    }
  }

  enum Victim {
    LEADER,
    /** The follower that takes the order. */
    ASKED,
    OTHER,
    ALL
  }

  static Stream<Arguments> cases() {
    if (!"all".equals(System.getProperty("switch.kills"))) {
      return Stream.of(
          Arguments.of(Victim.LEADER, List.of(Step.FINAL_ENTRY, Step.HANDING_OVER)),
          Arguments.of(Victim.ALL, List.of(Step.TRIAL, Step.CONVERTING, Step.HANDING_OVER)));
    }
    return Stream.of(Victim.values())
        .flatMap(victim -> Stream.of(Step.values()).map(at -> Arguments.of(victim, List.of(at))));
  }

  @ParameterizedTest
  @MethodSource("cases")
  void nothingThatWasAcknowledgedOrShownIsLost(Victim victim, List<Step> steps) throws Exception {
    Release.LAST.require();
    String name = "switch-kills-" + victim + "-" + steps.getFirst();
    try (Drill drill = new Drill(RunningLab.upUnswitched(name, Drill.pair(1, 3)))) {
      drill.await("tharsis-1", "films.library.earth.", "ok");
      drill.lab().lab().setLinkDown("earth", "tharsis", true);
      long firstSerial = drill.add("tharsis-1", "first.tharsis.");
      List<String> byRole = leaderFirst(drill);
      List<String> victims =
          switch (victim) {
            case LEADER -> byRole.subList(0, 1);
            case ASKED -> byRole.subList(1, 2);
            case OTHER -> byRole.subList(2, 3);
            case ALL -> NODES;
          };

      Misses misses = new Misses(drill);
      List<String> saved;
      try (misses;
          Load load = new Load(drill, "tharsis.", NODES)) {
        saved = load.saved();
        load.awaitProgress();
        CompletableFuture<Void> ordered = inBackground(() -> order(drill, byRole.get(1)));
        for (Step step : steps) {
          killAt(drill, step, victims);
          drill.start(victims.toArray(String[]::new));
        }
        ordered.join();
        for (String node : NODES) {
          eventually(
              () -> assertThat(drill.format(node)).isEqualTo(ReplicatedMachine.NEWEST_FORMAT));
        }
        drill.lab().awaitAnswering(NODES.toArray(String[]::new));
        load.awaitProgress();
      }

      requirePending(drill, misses.tickets);
      long lastSerial = requireUpdates(drill, saved, firstSerial);
      drill.lab().command("upgrade").ok();
      drill.lab().lab().setLinkDown("earth", "tharsis", false);
      requireAnsweredOnce(drill, misses.tickets);
      drill.await("earth-1", "last.tharsis.", "ok");
      String history = transfer(drill, "earth-1", firstSerial);
      assertThat(history).isEqualTo(transfer(drill, "tharsis-1", firstSerial));
      for (long serial = firstSerial; serial <= lastSerial; serial++) {
        assertThat(history).as("the replica's history").contains(" " + serial + " ");
      }
      for (String node : NODES) {
        assertThat(drill.alarms(node)).doesNotContain("astray", "differ", "forked", "rolled-back");
      }
    }
  }

  private static List<String> leaderFirst(Drill drill) throws IOException {
    List<String> nodes = new ArrayList<>(NODES);
    String leader = drill.status("tharsis-1").path("cluster").path("leader").asString();
    assertThat(nodes.remove(leader)).isTrue();
    nodes.addFirst(leader);
    return nodes;
  }

  /** An order that a kill cuts short is refused, and the operator gives it again. */
  private static void order(Drill drill, String node) {
    long began = System.nanoTime();
    Shell.Result result;
    do {
      result = drill.lab().command("upgrade", "--island", node);
    } while (result.status() != 0 && System.nanoTime() - began < PATIENCE.toNanos());
    result.ok();
  }

  /** Kills them all as soon as the first is at the step. */
  private static void killAt(Drill drill, Step step, List<String> victims) throws Exception {
    List<ProcessHandle> processes = new ArrayList<>();
    for (String node : victims) {
      processes.add(ProcessHandle.of(drill.lab().endpoints().node(node).pid()).orElseThrow());
    }
    long began = System.nanoTime();
    for (int turn = 0; ; turn = (turn + 1) % victims.size()) {
      String log = Files.readString(drill.lab().lab().log(victims.get(turn)));
      if (step.logged.matcher(log).find()
          && (!step.converting || isConverting(processes.get(turn)))) {
        break;
      }
      assertThat(System.nanoTime() - began).as("reaching %s", step).isLessThan(PATIENCE.toNanos());
      Thread.sleep(1);
    }
    processes.forEach(ProcessHandle::destroyForcibly);
    drill.kill(victims.toArray(String[]::new));
  }

  private static boolean isConverting(ProcessHandle node) {
    return node.children()
        .anyMatch(child -> child.info().commandLine().orElse("").contains(" convert "));
  }

  /** Each update made one name and one serial, whether or not its client heard of it. */
  private static long requireUpdates(Drill drill, List<String> saved, long firstSerial)
      throws IOException {
    for (String node : NODES) {
      List<String> names =
          transfer(drill, node, "AXFR")
              .lines()
              .filter(line -> line.startsWith("load"))
              .map(line -> line.split("\\s", -1)[0])
              .toList();
      assertThat(names).containsAll(saved);
      assertThat(drill.lookUp(node, "tharsis.").path("serial").asLong())
          .isEqualTo(firstSerial + names.size());
    }
    return drill.add("tharsis-1", "last.tharsis.");
  }

  private static String transfer(Drill drill, String node, long since) throws IOException {
    return transfer(drill, node, "IXFR=" + since);
  }

  private static String transfer(Drill drill, String node, String type) throws IOException {
    String key = drill.lab().endpoints().tsig();
    return drill.lab().dig(node, "-y", key, "tharsis.", type, "+noall", "+answer");
  }

  private static void requirePending(Drill drill, Map<String, String> tickets) throws IOException {
    assertThat(tickets).isNotEmpty();
    int turn = 0;
    for (Map.Entry<String, String> ticket : tickets.entrySet()) {
      String node = NODES.get(turn++ % NODES.size());
      assertThat(drill.client(node).get("/v1/tickets/" + ticket.getValue()).status())
          .isEqualTo(202);
      assertThat(drill.lookUp(node, ticket.getKey()).path("ticket").asString())
          .isEqualTo(ticket.getValue());
    }
  }

  private static void requireAnsweredOnce(Drill drill, Map<String, String> tickets)
      throws IOException {
    eventually(() -> assertThat(drill.status("tharsis-1").path("tickets_open").asInt()).isZero());
    List<JsonNode> answers = new ArrayList<>();
    while (answers.addAll(
        drill
            .client("tharsis-2")
            .get("/v1/inbox?after=" + answers.size())
            .body()
            .path("answers")
            .valueStream()
            .toList())) {
      assertThat(answers.getLast().path("seq").asInt()).isEqualTo(answers.size());
    }
    assertThat(answers)
        .map(answer -> answer.path("ticket").asString())
        .doesNotHaveDuplicates()
        .containsAll(tickets.values());
  }

  private static CompletableFuture<Void> inBackground(Runnable work) {
    return CompletableFuture.runAsync(work, Thread.ofPlatform().daemon()::start);
  }

  /** A client that misses new names at each gateway in turn, and keeps the tickets. */
  private static final class Misses implements AutoCloseable {
    final Map<String, String> tickets = new ConcurrentHashMap<>();
    private final CompletableFuture<Void> done;
    private volatile boolean stopping;

    Misses(Drill drill) {
      done = inBackground(() -> run(drill));
    }

    private void run(Drill drill) {
      for (int turn = 0; !stopping; turn++) {
        String name = "miss" + turn + ".library.earth.";
        try {
          JsonNode reply = drill.lookUp(NODES.get(turn % NODES.size()), name);
          assertThat(reply.path("status").asString()).isEqualTo("pending");
          tickets.put(name, reply.path("ticket").asString());
        } catch (IOException refusedOrDown) {
          // A host would try its next server.
        }
        LockSupport.parkNanos(10_000_000);
      }
    }

    @Override
    public void close() {
      stopping = true;
      done.join();
    }
  }
}
