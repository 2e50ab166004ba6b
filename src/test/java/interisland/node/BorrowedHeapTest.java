package interisland.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BorrowedHeapTest {
  @ParameterizedTest
  @CsvSource({"140, 108", "200, 110", "600, 300", "5000, 1024"})
  void aNearlyFullDiskLendsMoreThanHalf(long freeMib, long lentMib) {
    assertThat(BorrowedHeap.loanBytes(88 << 20, freeMib << 20)).isEqualTo(lentMib << 20);
  }
}
