package interisland.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class HeapTrimTest {
  @Test
  void itAsksTwiceForEachGrowthOfALargeHeap() {
    assertThat(askedAt(1024, 80, 150, 170, 172, 180, 200, 120, 130, 900, 902, 950, 950))
        .containsExactly(170L, 172L, 200L, 120L, 900L, 902L);
  }

  @Test
  void aSmallSitesHeapIsCollectedLongBeforeItsLimit() {
    assertThat(askedAt(87, 24, 29, 31, 27, 30, 32, 40, 42, 44, 46, 28))
        .containsExactly(31L, 32L, 40L, 46L);
  }

  private static List<Long> askedAt(long limit, long... sizes) {
    AtomicLong mebibytes = new AtomicLong();
    List<Long> askedAt = new ArrayList<>();
    HeapTrim trim =
        new HeapTrim(
            HeapTrim.Rule.forHeapOf(limit << 20),
            () -> mebibytes.get() << 20,
            () -> askedAt.add(mebibytes.get()));
    for (long size : sizes) {
      mebibytes.set(size);
      trim.look();
    }
    return askedAt;
  }
}
