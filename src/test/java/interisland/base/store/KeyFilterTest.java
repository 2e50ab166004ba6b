package interisland.base.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeyFilterTest {
  private static final int WORDS = 1024;

  private final MemoryStore store = new MemoryStore();
  private final KeyFilter filter = new KeyFilter(store, Keyspace.TICKET.key(3).toBytes(), WORDS);

  private static byte[] key(int number) {
    return Keyspace.TICKET.key(3).u32(number * 0x9e3779b9).toBytes();
  }

  private void put(int number) {
    filter.add(key(number));
    store.put(key(number), new byte[0]);
  }

  /** How many of 10,000 absent keys are ruled out. */
  private long ruledOut() {
    return IntStream.range(1, 10_001).filter(i -> filter.probe(key(-i))).count();
  }

  @Test
  void learnsTheKeysThatWereThereAndNeverRulesOneOutMeanwhile() {
    IntStream.range(0, 3000).forEach(this::put);
    for (int i = 0; i < 4096; i++) {
      if (i % 4 == 0) {
        put(3000 + i / 4);
      }
      assertThat(filter.probe(key(i * 7 % 3000))).isFalse();
      assertThat(filter.probe(key(3000 + i / 8))).isFalse();
    }
    assertThat(ruledOut()).isGreaterThan(9700);
  }

  @Test
  void rulesOutNoKeyAsItGrowsWithItsTable() {
    for (int i = 0; i < 4000; i++) {
      put(i);
      assertThat(filter.probe(key(i))).isFalse();
      assertThat(filter.rulesOut(key(i / 2))).isFalse();
    }
    assertThat(ruledOut()).isGreaterThan(9700);
  }

  @Test
  void startsAgainOnceDeletedKeysHaveFilledIt() {
    assertThat(ruledOut()).isPositive();
    for (int i = 0; i < 100 * WORDS; i++) {
      put(i);
      store.delete(key(i));
    }
    put(7);
    assertThat(ruledOut()).isGreaterThan(7000);
    assertThat(filter.probe(key(7))).isFalse();
  }

  @Test
  void givesUpOnATableThatItCannotHold() {
    IntStream.range(0, 100 * WORDS).forEach(this::put);
    assertThat(ruledOut()).isPositive();
    assertThat(ruledOut()).isZero();
  }
}
