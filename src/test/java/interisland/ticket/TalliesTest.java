package interisland.ticket;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.MemoryStore;
import interisland.base.store.Page;
import interisland.base.store.Store;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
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
  void countsAndRowsDoNotDependOnReloads() {
    Store steadyStore = new MemoryStore();
    Store store = new MemoryStore();
    Tallies steady = new Tallies(steadyStore, TicketTable.ISSUED, 7);
    Tallies tallies = new Tallies(store, TicketTable.ISSUED, 7);
    long[] expected = new long[100_000];
    SplittableRandom random = new SplittableRandom(2);
    for (int i = 1; i <= 3 * RecentCounts.MAX_CHANGES; i++) {
      int each = random.nextInt(expected.length);
      assertThat(tallies.peek(owner(each))).isEqualTo(expected[each]);
      assertThat(tallies.addOne(owner(each)))
          .isEqualTo(steady.addOne(owner(each)))
          .isEqualTo(++expected[each]);
      if (i % 19_997 == 0) {
        tallies.flush();
        tallies = new Tallies(store, TicketTable.ISSUED, 7);
      }
    }
    steady.flush();
    tallies.flush();

    assertThat(rows(store).equals(rows(steadyStore))).isTrue();
  }

  @Test
  void hostsThatKeepAskingCostNoRowForEachTicket() {
    Store store = new MemoryStore();
    Tallies tallies = new Tallies(store, TicketTable.ISSUED, 7);
    IntStream.range(0, 3 * RecentCounts.MAX_CHANGES)
        .forEach(i -> tallies.addOne(owner(i % 30_000)));
    tallies.flush();
    assertThat(rows(store).size()).isLessThan(2000);

    assertThat(tallies.settle(RecentCounts.MAX_CHANGES)).isTrue();
    tallies.flush();
    assertThat(rows(store).size()).isEqualTo(30_000);
  }

  private static List<String> rows(Store store) {
    return Page.read(store, new byte[0], new byte[] {-1}, Integer.MAX_VALUE).rows().stream()
        .map(row -> Arrays.toString(row.key()) + Arrays.toString(row.value()))
        .toList();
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
