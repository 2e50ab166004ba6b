package interisland.cluster.member;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.MemoryDisk;
import interisland.base.time.Scheduler;
import interisland.cluster.folder.CheckpointPolicy;
import interisland.cluster.member.SimulatedIsland.Node;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random faults under load. {@code -Dseeds=N -DfirstSeed=S} runs others than the usual few. */
class LogSimulationTest {
  private final PrintStream console = System.err;
  private final ByteArrayOutputStream logged = new ByteArrayOutputStream();

  @BeforeEach
  void captureTheLog() {
    System.setErr(new PrintStream(logged, true, UTF_8));
  }

  /** MicroRaft catches its own failed assertions, and only logs them. */
  @AfterEach
  void microRaftReportedNoError() {
    System.setErr(console);
    assertThat(logged.toString(UTF_8)).doesNotContain("ERROR io.microraft");
  }

  /**
   * With costly commands, a node that starts takes shortcuts. Those runs also break connections.
   */
  @ParameterizedTest
  @ValueSource(longs = {0, 20_000_000})
  void keepsItsInvariantsAndRecoversFromEveryFault(long commandNanos) {
    long first = Long.getLong("firstSeed", 0);
    List<String> failures =
        LongStream.range(first, first + Long.getLong("seeds", 40))
            .parallel()
            .mapToObj(
                seed -> {
                  try {
                    new Run(seed, commandNanos).play();
                    return "";
                  } catch (AssertionError | RuntimeException e) {
                    return "seed "
                        + seed
                        + ": "
                        + e
                        + " at "
                        + Arrays.stream(e.getStackTrace()).limit(6).toList()
                        + "\n";
                  }
                })
            .filter(failure -> !failure.isEmpty())
            .toList();
    assertThat(failures).isEmpty();
  }

  @Test
  void aSeedReplaysExactly() {
    assertThat(new Run(7, 0).play()).isEqualTo(new Run(7, 0).play());
  }

  private static final class Run {
    private final SimulatedIsland island;
    private final RandomGenerator random;
    private final Map<Node, MemoryDisk> copies = new HashMap<>();
    private final boolean changesMembers;

    /** Whether disks also turn slow, and nodes stand aside. */
    private final boolean isGray;

    private Node amnesiac;
    private CompletableFuture<?> change = CompletableFuture.completedFuture(null);

    Run(long seed, long commandNanos) {
      int size = new int[] {3, 3, 5, 3, 1}[(int) (seed % 5)];
      island =
          seed % 3 == 0
              ? new SimulatedIsland(seed, size, new CheckpointPolicy(64 << 10, 1000, 8 << 20))
              : new SimulatedIsland(seed, size);
      island.commandNanos = commandNanos;
      random = island.random;
      changesMembers = seed % 2 == 0;
      isGray = seed % 7 > 4;
    }

    /** Returns the final state's hash. */
    long play() {
      for (int round = 0; round < 40; round++) {
        Node struck = any();
        strike(struck);
        if (island.commandNanos > 0 && random.nextBoolean()) {
          island.hangUp(struck, random.nextBoolean() ? island.nodes : List.of(any()));
        }
        for (int step = random.nextInt(60); step > 0; step--) {
          load();
          island.run(random.nextInt(30));
        }
      }
      island.network.heal();
      island.network.setLoss(0);
      island.network.setLateCopies(0, 0);
      island.nodes.forEach(this::revive);
      // Longer than any order to change members, and any late message, lives.
      island.run(40_000);
      island.assertConverges();
      return island.voters().getFirst().machine.hash;
    }

    private void load() {
      Node node = any();
      if (node.up) {
        for (int count = 1 + random.nextInt(4); count > 0; count--) {
          var _ =
              node.propose(
                  random.nextInt(1500) == 0 ? random.nextInt(1 << 20) : random.nextInt(200));
        }
        if (random.nextInt(10) == 0) {
          var _ = node.barrier();
        }
      }
    }

    private void strike(Node node) {
      switch (random.nextInt(isGray ? 25 : 20)) {
        case 20, 21, 22 -> {
          int syncMs = random.nextInt(20, 700);
          node.disk.onSync(() -> island.scheduler.spend(syncMs));
        }
        case 23, 24 -> {
          if (node.up) {
            node.log.standAside(random.nextInt(3) > 0);
          }
        }
        case 0 -> node.kill();
        case 1 -> node.restartOn(node.disk);
        case 2 -> node.hosts().forEach(Scheduler.Host::pause);
        case 3 -> node.hosts().get(random.nextInt(3)).pause();
        case 4 -> island.network.cut(node.member.address(), any().member.address());
        case 5 -> island.isolate(node);
        case 6 -> {
          island.network.setLoss(random.nextDouble(0.1));
          island.network.setLateCopies(random.nextDouble(0.05), random.nextInt(3000));
        }
        case 7 -> node.disk.setFreeBytes(random.nextBoolean() ? 0 : 100 << 20);
        case 8 -> copies.put(node, node.disk.copy());
        case 9, 10 -> forget(node);
        case 11, 12 -> changeMembers(node);
        case 13 -> {
          if (random.nextInt(3) == 0) {
            island.nodes.forEach(each -> each.restartOn(each.disk));
          }
        }
        case 14, 15 -> revive(node);
        default -> {
          island.network.heal();
          island.nodes.forEach(this::revive);
        }
      }
    }

    /** An island survives one lost disk at a time, given three voters. */
    private void forget(Node node) {
      if (!isSettled() || island.voters().size() < 3) {
        return;
      }
      node.kill();
      switch (random.nextInt(3)) {
        case 0 -> node.disk = copies.containsKey(node) ? copies.remove(node) : node.disk.copy();
        case 1 -> node.disk = new MemoryDisk();
        default -> node.disk.damage(random);
      }
      node.start();
      amnesiac = node;
    }

    private void changeMembers(Node through) {
      if (!changesMembers || !through.serves() || !isSettled()) {
        return;
      }
      List<Node> voters = island.voters();
      String leaving = voters.get(random.nextInt(voters.size())).member.name();
      if (voters.size() > 1 && random.nextInt(3) == 0) {
        change = through.log.remove(leaving);
      } else if (voters.size() < 6) {
        Node joining = any();
        if (voters.contains(joining)) {
          joining = island.newNode();
          joining.start();
        }
        change =
            random.nextBoolean()
                ? through.log.add(joining.member)
                : through.log.replace(leaving, joining.member);
      }
    }

    /** An order whose node was killed never ends, and so ends both kinds of fault for this run. */
    private boolean isSettled() {
      return change.isDone() && (amnesiac == null || amnesiac.log.joined().isDone());
    }

    private void revive(Node node) {
      node.disk.setFreeBytes(1L << 40);
      node.disk.onSync(() -> {});
      if (node.up) {
        node.hosts().forEach(Scheduler.Host::resume);
      } else {
        node.start();
      }
    }

    private Node any() {
      return island.nodes.get(random.nextInt(island.nodes.size()));
    }
  }
}
