package interisland.base.udp;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class AffinityTest {
  @Test
  void asManyThreadsAsProcessorsGetOneEach() throws Exception {
    List<Integer> all = allowed();
    for (int place = 0; place < all.size(); place++) {
      assertThat(afterPinning(place, all.size())).containsExactly(all.get(place));
    }
    assertThat(allowed()).isEqualTo(all);
  }

  @Test
  void anyOtherNumberOfThreadsIsLeftFree() throws Exception {
    List<Integer> all = allowed();
    assertThat(afterPinning(0, all.size() - 1)).isEqualTo(all);
    assertThat(afterPinning(all.size(), all.size() + 1)).isEqualTo(all);
  }

  private static List<Integer> afterPinning(int place, int threads) throws Exception {
    FutureTask<List<Integer>> task =
        new FutureTask<>(
            () -> {
              Affinity.pin(place, threads);
              return allowed();
            });
    Thread.ofPlatform().start(task);
    return task.get();
  }

  private static List<Integer> allowed() throws Exception {
    return ThreadStatus.allowed(Path.of("/proc/thread-self"));
  }
}
