package interisland.ticket;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OwnerCountsTest {
  @ParameterizedTest
  @ValueSource(ints = {7, 5000})
  void itAgreesWithAMapThroughGrowthAndRemovals(int owners) {
    OwnerCounts counts = new OwnerCounts(owners);
    Map<Integer, Long> expected = new HashMap<>();
    SplittableRandom random = new SplittableRandom(1);
    for (long step = 1; step < 100_000; step++) {
      int each = random.nextInt(owners);
      byte[] owner = ByteBuffer.allocate(new int[] {4, 16, 17}[each % 3]).putInt(each / 3).array();
      assertThat(counts.get(owner)).isEqualTo(expected.getOrDefault(each, CountCache.UNKNOWN));
      if (random.nextBoolean()) {
        counts.put(owner, step);
        expected.put(each, step);
      } else if (expected.remove(each) != null) {
        counts.remove(owner);
      }
    }
  }
}
