package interisland.zone;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RetiredBlocksTest {
  private static final long MIB = 1 << 20;
  private static final long TABLES = 100 * MIB;

  private final RetiredBlocks retired = new RetiredBlocks();

  private void pileUp() {
    retired.add(16 * MIB);
    assertThat(retired.needYoungCollection(TABLES)).isFalse();
    retired.add(MIB);
    assertThat(retired.needYoungCollection(TABLES)).isTrue();
    retired.youngCollectionBegins();
  }

  @Test
  void blocksThatAYoungCollectionFreesNeedNoWholeOne() {
    for (int i = 0; i < 10; i++) {
      pileUp();
      retired.freed(17 * MIB);
      assertThat(retired.needWholeCollection(TABLES)).isFalse();
    }
  }

  @Test
  void blocksThatOutliveItNeedOneWholeCollection() {
    pileUp();
    assertThat(retired.needWholeCollection(TABLES)).isTrue();
    retired.wholeCollectionBegins();
    // A reader still has them.
    pileUp();
    retired.freed(17 * MIB);
    assertThat(retired.needWholeCollection(TABLES)).isFalse();
    retired.freed(17 * MIB);
    pileUp();
    assertThat(retired.needWholeCollection(TABLES)).isTrue();
  }

  @Test
  void aFewThatOutliveEachAddUp() {
    pileUp();
    retired.freed(12 * MIB);
    assertThat(retired.needWholeCollection(TABLES)).isFalse();
    pileUp();
    retired.freed(12 * MIB);
    assertThat(retired.needWholeCollection(TABLES)).isTrue();
  }
}
