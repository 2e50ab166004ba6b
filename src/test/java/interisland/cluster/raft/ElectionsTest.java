package interisland.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.time.Scheduler;
import interisland.cluster.member.SimulatedIsland;
import interisland.cluster.member.SimulatedIsland.Node;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ElectionsTest {
  private record Outcome(long millis, int terms) {}

  /** What it takes for a follower's command to apply once the leader is struck, by 200 seeds. */
  private static List<Outcome> strike(BiConsumer<SimulatedIsland, Node> fault) {
    return LongStream.range(0, 200).mapToObj(seed -> strike(seed, fault)).toList();
  }

  private static Outcome strike(long seed, BiConsumer<SimulatedIsland, Node> fault) {
    SimulatedIsland island = new SimulatedIsland(seed, 3);
    island.assertConverges();
    island.run(island.random.nextInt(200));
    Node follower = island.followers().getFirst();
    int term = follower.log.status().term();
    long start = island.scheduler.millis();
    fault.accept(island, island.leader());
    CompletableFuture<Object> result = follower.propose(100);
    island.await("seed " + seed, result::isDone, 10_000);
    return new Outcome(island.scheduler.millis() - start, follower.log.status().term() - term);
  }

  private static LongSummaryStatistics millis(List<Outcome> outcomes) {
    return outcomes.stream().mapToLong(Outcome::millis).summaryStatistics();
  }

  @Test
  void slowSurvivorsElectAtTheFirstTry() {
    List<Outcome> outcomes =
        strike(
            (island, leader) -> {
              island.network.setDelayMicros(20_000, 90_000);
              leader.hosts().forEach(Scheduler.Host::pause);
            });

    assertThat(outcomes).allSatisfy(outcome -> assertThat(outcome.terms()).isEqualTo(1));
  }

  @Test
  void aLeaderThatHearsNobodyIsReplacedAsSoonAsItStepsDown() {
    List<Outcome> outcomes =
        strike(
            (island, leader) ->
                island
                    .followers()
                    .forEach(
                        node ->
                            island.network.cut(node.member.address(), leader.member.address())));

    assertThat(millis(outcomes).getMax()).isLessThan(750);
  }
}
