package interisland.cluster.fence;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.cluster.state.View;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Seeded islands under every fault at once. Set -Dfence.seeds=N for a longer run. */
class FenceSimulationTest {
  private static final int SEEDS = Integer.getInteger("fence.seeds", 40);
  private static final List<String> NAMES = List.of("a", "b", "c", "d", "e");

  @Test
  void noReadSeesAnOlderViewThanOneThatEndedBeforeItBegan() {
    long answered = 0;
    long changes = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      Run run = new Run(seed, true);
      assertThat(run.violations).as("older views, seed %d", seed).isZero();
      assertThat(run.recovered).as("progress once faults stop, seed %d", seed).isTrue();
      answered += run.answered;
      changes += run.changes;
    }
    assertThat(answered).isGreaterThan(SEEDS * 500L);
    assertThat(changes).isGreaterThan(SEEDS);
  }

  @Test
  void theCheckFailsWithoutTheFence() {
    assertThat(IntStream.range(0, 5).filter(seed -> new Run(seed, false).violations > 0))
        .hasSize(5);
  }

  @Test
  void aSeedReplaysExactly() {
    assertThat(new Run(7, true).island.datagrams).isEqualTo(new Run(7, true).island.datagrams);
  }

  private static final class Run {
    final FenceIsland island;
    final Random random;
    final boolean fenced;
    long newestShown;
    long lastChange;
    int violations;
    int answered;
    int changes;
    boolean recovered = true;

    Run(int seed, boolean fenced) {
      this.fenced = fenced;
      island = new FenceIsland(seed, NAMES.subList(0, 1 + seed % 5).toArray(String[]::new));
      random = island.random;
      NAMES.stream().filter(name -> island.node(name) == null).forEach(island::start);
      for (int step = 0; step < 3000; step++) {
        island.world.scheduleNanos(random.nextInt(1_000_000), () -> read(any()));
        if (random.nextInt(4) == 0) {
          island.world.scheduleNanos(random.nextInt(1_000_000), island::commit);
        }
        if (random.nextInt(40) == 0) {
          fault();
        }
        if (random.nextInt(10) == 0 && !island.recording.isEmpty()) {
          island.recording.get(random.nextInt(island.recording.size())).run();
        }
        island.scheduler.runFor(1);
      }
      recover();
    }

    private FenceIsland.Node any() {
      return island.node(NAMES.get(random.nextInt(NAMES.size())));
    }

    private void read(FenceIsland.Node node) {
      long mustSee = newestShown;
      node.host.execute(
          () -> {
            CompletableFuture<Long> read =
                !fenced
                    ? CompletableFuture.completedFuture(node.fence.latest().position())
                    : random.nextBoolean()
                        ? node.lookUp()
                        : node.fence.read().thenApply(View::position);
            var _ =
                read.thenAccept(
                    position -> {
                      answered++;
                      violations += position < mustSee ? 1 : 0;
                      newestShown = Math.max(newestShown, position);
                    });
          });
    }

    private void fault() {
      FenceIsland.Node node = any();
      long lasts = 1L + random.nextInt(random.nextBoolean() ? 20 : 700);
      switch (random.nextInt(9)) {
        case 0 -> {
          node.host.pause();
          island.world.schedule(lasts, node.host::resume);
        }
        case 1 -> {
          node.host.kill();
          island.world.schedule(lasts, () -> restart(node.name));
        }
        case 2, 3 -> {
          String link = node.name + any().name;
          island.cutLinks.add(link);
          island.world.schedule(lasts, () -> island.cutLinks.remove(link));
        }
        case 4 -> island.loss = random.nextBoolean() ? 0 : random.nextDouble(0.4);
        case 5 -> island.delayMicros = random.nextBoolean() ? 100 : 5000;
        case 6 -> node.applyMicros = random.nextBoolean() ? 500 : 40_000;
        default -> changeVoters(node.name);
      }
    }

    /** Half of the nodes that start get a floor from a peer, and are slow to get a view. */
    private void restart(String name) {
      FenceIsland.Node node = island.start(name);
      if (random.nextBoolean()) {
        node.applyMicros = 40_000;
        node.askForFloor(any());
      }
    }

    /** As the log does it: one voter at a time, and only once the last change has been shown. */
    private void changeVoters(String name) {
      List<String> voters = new ArrayList<>(island.voters());
      if (!voters.remove(name)) {
        voters.add(name);
      }
      if (!voters.isEmpty() && newestShown >= lastChange) {
        lastChange = island.commit(voters);
        changes++;
      }
    }

    private void recover() {
      island.loss = 0;
      island.delayMicros = 100;
      island.scheduler.runFor(750);
      island.nodes.values().forEach(node -> node.applyMicros = 1000);
      island.scheduler.runFor(500);
      long last = island.log.getLast().position();
      for (String name : island.voters()) {
        CompletableFuture<View> read = island.node(name).fence.read();
        island.scheduler.runUntil(read::isDone, 10);
        recovered &= read.state() == Future.State.SUCCESS && read.join().position() == last;
      }
    }
  }
}
