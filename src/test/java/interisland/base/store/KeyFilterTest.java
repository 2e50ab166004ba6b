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

  /** How many of 10,000 absent keys are ruled out, when they come so far apart. */
  private long ruledOut(long nanosApart) {
    return IntStream.range(1, 10_001).filter(i -> filter.rulesOut(key(-i), i * nanosApart)).count();
  }

  @Test
  void learnsTheKeysThatWereThereAndNeverRulesOneOutMeanwhile() {
    IntStream.range(0, 3000).forEach(this::put);
    for (int i = 0; i < 2 * KeyFilter.BUSY_PROBES; i++) {
      if (i % 4 == 0) {
        put(3000 + i / 4);
      }
      assertThat(filter.rulesOut(key(i * 7 % 3000), 0)).isFalse();
      assertThat(filter.rulesOut(key(3000 + i / 8), 0)).isFalse();
    }
    assertThat(ruledOut(0)).isGreaterThan(9700);
  }

  @Test
  void isNotMadeForATrickle() {
    assertThat(ruledOut(1_000_000)).isZero();
  }

  @Test
  void startsAgainOnceDeletedKeysHaveFilledIt() {
    assertThat(ruledOut(0)).isPositive();
    for (int i = 0; i < 100 * WORDS; i++) {
      put(i);
      store.delete(key(i));
    }
    put(7);
    assertThat(ruledOut(0)).isGreaterThan(7000);
    assertThat(filter.rulesOut(key(7), 0)).isFalse();
  }

  @Test
  void givesUpOnATableThatItCannotHold() {
    IntStream.range(0, 100 * WORDS).forEach(this::put);
    assertThat(ruledOut(0)).isPositive();
    assertThat(ruledOut(0)).isZero();
  }
}
