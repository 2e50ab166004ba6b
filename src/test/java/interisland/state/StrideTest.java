package interisland.state;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.time.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StrideTest {
  private final Scheduler scheduler = new Scheduler();
  private final Stride stride = new Stride(scheduler.newHost(), this::run);
  private final List<CompletableFuture<Boolean>> asked = new ArrayList<>();
  private long sliceNanos;
  private long slowest = Long.MAX_VALUE;
  private int slices;

  StrideTest() {
    stride.keepUpWith(
        () -> {
          asked.add(new CompletableFuture<>());
          return asked.getLast();
        },
        () -> slowest);
  }

  private void run() {
    while (slices < 1000 && stride.mayStep()) {
      slices++;
      stride.sliceTook(slices, sliceNanos);
    }
  }

  @Test
  void theLeaderWaitsForAMajorityThatLags() {
    run();
    scheduler.runFor(10_000);
    run();
    assertThat(slices).isEqualTo(2 * Stride.SLICES);

    asked.getLast().complete(true);
    scheduler.runFor(1);
    assertThat(slices).isEqualTo(3 * Stride.SLICES);

    asked.getLast().completeExceptionally(new IllegalStateException("no majority"));
    scheduler.runFor(1);
    assertThat(slices).isEqualTo(4 * Stride.SLICES);
  }

  @Test
  void oneNodeOfATenthOfTheSpeedIsNotLeftBehind() {
    sliceNanos = 5_000_000;
    slowest = 0;
    run();
    for (; slowest < 20; slowest++) {
      scheduler.runFor(50);
      assertThat(slices).isEqualTo(slowest + 2);
    }
  }

  @Test
  void aNodeThatIsSlowerStillCostsOnlyTheLongestRest() {
    slowest = 0;
    run();
    scheduler.runFor(10 * Stride.MAX_REST_MS + 1);
    assertThat(slices).isEqualTo(12);
  }

  @Test
  void itRestsForAsLongAsEachSliceTook() {
    sliceNanos = 10_000_000;
    run();
    scheduler.runFor(95);
    assertThat(slices).isEqualTo(10);
  }
}
