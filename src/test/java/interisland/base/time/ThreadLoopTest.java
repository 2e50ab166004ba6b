package interisland.base.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ThreadLoopTest {
  @AutoClose private final ThreadLoop loop = new ThreadLoop("test");

  @Test
  void tasksRunOneAtATimeAndInEachCallersOrder() {
    int callers = 4;
    int each = 50_000;
    List<Integer> ran = new ArrayList<>();
    try (var threads = Executors.newCachedThreadPool()) {
      for (int caller = 0; caller < callers; caller++) {
        int first = caller * each;
        threads.execute(() -> IntStream.range(first, first + each).forEach(i -> submit(i, ran)));
      }
    }
    CompletableFuture.runAsync(() -> {}, loop).join();
    assertThat(ran).hasSize(callers * each);
    for (int caller = 0; caller < callers; caller++) {
      int own = caller;
      assertThat(ran.stream().filter(i -> i / each == own)).isSorted();
    }
  }

  @Test
  void endlessWorkHoldsUpNeitherItsCallerNorATimer() {
    loop.executeHere(this::again);
    CompletableFuture<String> timer = new CompletableFuture<>();
    loop.schedule(5, () -> timer.complete(Thread.currentThread().getName()));
    assertThat(timer.join()).isEqualTo("test");
  }

  @Test
  void anIdleLoopRunsATaskOnItsCallersThreadOnlyIfAsked() {
    assertThat(CompletableFuture.supplyAsync(Thread::currentThread, loop::executeHere))
        .isCompletedWithValue(Thread.currentThread());
    assertThat(CompletableFuture.supplyAsync(Thread::currentThread, loop).join())
        .isNotEqualTo(Thread.currentThread());
  }

  @Test
  void repeatedTasksFallDueTogetherButNeverAfterLessThanHalfTheirPause() {
    for (long now = 0; now < 1000; now++) {
      long delay = ThreadLoop.untilGrid(now, 100);
      assertThat(delay).isBetween(50L, 150L);
      assertThat((now + delay) % 100).isZero();
    }
  }

  @Test
  void aRepeatedTaskGoesOn() throws InterruptedException {
    CountDownLatch runs = new CountDownLatch(5);
    loop.repeat(2, runs::countDown);
    runs.await();
    assertThat(runs.getCount()).isZero();
  }

  private void submit(int number, List<Integer> ran) {
    if (number % 3 == 0) {
      loop.execute(() -> ran.add(number));
    } else {
      loop.executeHere(() -> ran.add(number));
    }
  }

  private void again() {
    loop.execute(this::again);
  }
}
