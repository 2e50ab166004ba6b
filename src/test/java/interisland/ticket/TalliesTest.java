package interisland.ticket;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.MemoryStore;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TalliesTest {
  /** Each of the short ones is the start of two longer ones. */
  private static byte[] owner(int number) {
    return ByteBuffer.allocate(new int[] {4, 16, 17}[number % 3]).putInt(number / 3).array();
  }

  @Test
  void countsSurviveTheCachesGrowthAndEvictions() {
    Tallies tallies = new Tallies(new MemoryStore(), TicketTable.ISSUED, 7);
    long[] expected = new long[30_000];
    new SplittableRandom(1)
        .ints(200_000, 0, expected.length)
        .forEach(each -> assertThat(tallies.addOne(owner(each))).isEqualTo(++expected[each]));
  }

  @Test
  void theHostsOfALargeIslandAreRemembered() {
    CountCache cache = new CountCache(7);
    int hosts = 300_000;
    IntStream.range(0, 4 * hosts).forEach(i -> cache.put(owner(i % hosts * 3), i % hosts));
    assertThat(IntStream.range(0, hosts).filter(i -> cache.get(owner(i * 3)) == i).count())
        .isGreaterThan(hosts * 95L / 100);
  }

  @Test
  void theCacheKeepsItsCountsWhenItGrows() {
    CountCache cache = new CountCache(7);
    int hosts = 30_000;
    IntStream.range(0, hosts).forEach(i -> cache.put(owner(i * 3), i));
    assertThat(IntStream.range(0, hosts).filter(i -> cache.get(owner(i * 3)) == i).count())
        .isGreaterThan(hosts * 80L / 100);
  }
}
