package interisland.ticket;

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
  private int slices;

  StrideTest() {
    stride.keepUpWith(
        () -> {
          asked.add(new CompletableFuture<>());
          return asked.getLast();
        });
  }

  private void run() {
    while (slices < 1000 && stride.mayStep()) {
      slices++;
      stride.sliceTook(sliceNanos);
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
  void itRestsForAsLongAsEachSliceTook() {
    sliceNanos = 10_000_000;
    run();
    scheduler.runFor(95);
    assertThat(slices).isEqualTo(10);
  }
}
