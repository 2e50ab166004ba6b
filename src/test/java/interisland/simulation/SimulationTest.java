package interisland.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import interisland.base.store.MemoryDisk;
import interisland.ticket.Tickets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The fixed seeds that every build runs. {@code bin/simulate} runs any others. */
class SimulationTest {
  private static final int SEEDS = 150;
  private static final int THREADS = Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8);

  @Test
  void keepsEveryPromiseUnderRandomFaults() {
    Campaign campaign = new Campaign();
    List<String> failures = new ArrayList<>();

    campaign.run(0, SEEDS, THREADS, failures::add);

    assertThat(failures).as("replay one with bin/simulate SEED").isEmpty();
    for (String work :
        List.of(
            "faults",
            "answers",
            "stale",
            "timed",
            "updates",
            "tickets",
            "requests",
            "enclosures")) {
      assertThat(campaign.total(work)).as(work).isGreaterThan(5 * SEEDS);
    }
  }

  @Test
  void anIslandAnswersThroughAYearCutOffAndThenCatchesUp() {
    for (int seed = SEEDS; seed < SEEDS + 4 * Trial.EXILE_EVERY; seed += Trial.EXILE_EVERY) {
      Trial trial = new Trial(seed, _ -> {});
      trial.play();

      Hosts exiled = trial.hosts(trial.world.sites().getLast());
      assertThat(trial.world.now() - World.START).isGreaterThan(365 * World.DAY);
      assertThat(exiled.answers.stale).as("stale answers in seed %d", seed).isPositive();
      assertThat(exiled.timed).as("timed local answers in seed %d", seed).isPositive();
    }
  }

  /** A ticket that expired unread could not be told from one that was never answered. */
  @Test
  void aStorysClientsReadTheirTicketsBeforeAnExileExpiresThem() {
    Trial trial = new Trial(SEEDS, _ -> {});
    List<Long> readAt = new ArrayList<>(List.of(World.START));
    trial.stories.add(
        new Story() {
          @Override
          public void order() {}

          @Override
          public void use() {}

          @Override
          public void collect() {
            assertThat(trial.world.now() - readAt.getLast()).isLessThan(Tickets.KEEP_ANSWERED_MS);
            readAt.add(trial.world.now());
          }

          @Override
          public Optional<String> owed() {
            collect();
            return Optional.empty();
          }
        });

    trial.play();

    assertThat(readAt.getLast() - World.START).isGreaterThan(365 * World.DAY);
  }

  @Test
  void aSeedReplaysExactly() {
    for (long seed = 1; seed <= 12; seed++) {
      List<String> first = new ArrayList<>();
      List<String> second = new ArrayList<>();

      assertThat(new Trial(seed, first::add).play()).isEqualTo(new Trial(seed, second::add).play());
      assertThat(first).isEqualTo(second);
    }
  }

  @Test
  void aFailureReplaysExactly() {
    assertThat(failWithAllDisksRolledBack()).isEqualTo(failWithAllDisksRolledBack());
  }

  /** No island can survive this fault, so the run must fail. */
  private static String failWithAllDisksRolledBack() {
    Trial trial = new Trial(1, _ -> {});
    for (Machine machine : trial.world.machines().toList()) {
      MemoryDisk old = machine.disk.snapshot();
      trial.world.outside.schedule(
          3000,
          () -> {
            machine.kill();
            machine.disk = old;
            machine.start();
          });
    }
    Violation violation = catchThrowableOfType(Violation.class, trial::play);
    return violation.getMessage()
        + " at "
        + trial.world.millis()
        + ", trace "
        + trial.world.trace();
  }
}
