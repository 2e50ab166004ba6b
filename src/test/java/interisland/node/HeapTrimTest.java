package interisland.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class HeapTrimTest {
  @Test
  void itAsksTwiceForEachGrowthOfALargeHeap() {
    AtomicLong mebibytes = new AtomicLong();
    List<Long> askedAt = new ArrayList<>();
    HeapTrim trim = new HeapTrim(() -> mebibytes.get() << 20, () -> askedAt.add(mebibytes.get()));
    for (long size : new long[] {80, 150, 170, 172, 180, 200, 120, 130, 900, 902, 950, 950}) {
      mebibytes.set(size);
      trim.look();
    }
    assertThat(askedAt).containsExactly(170L, 172L, 200L, 120L, 900L, 902L);
  }
}
