package interisland.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapSizerTest {
  private static final long MIB = 1 << 20;

  /** Like G1's: marking resizes it, and garbage goes two young collections after a marking. */
  private static final class Model implements Heap {
    long size = 80 * MIB;
    long live = 16 * MIB;
    long dead;
    long allocated;
    long leastSize;
    int markings;
    private long untilPacked = Long.MAX_VALUE;
    private int freePercent;

    @Override
    public long size() {
      return size;
    }

    @Override
    public long held() {
      return live + dead;
    }

    @Override
    public long allocated() {
      return allocated;
    }

    @Override
    public void keepFree(int percent) {
      freePercent = percent;
    }

    @Override
    public void mark() {
      markings++;
      size = Math.max(leastSize, held() * 100 / (100 - freePercent));
      untilPacked = 2 * (size - held());
    }

    @Override
    public void waste(long bytes) {
      untilPacked -= bytes;
      if (untilPacked <= 0) {
        dead = 0;
        untilPacked = Long.MAX_VALUE;
      }
    }
  }

  private final Model heap = new Model();
  private final HeapSizer sizer = new HeapSizer(heap);

  @Test
  void aBurstGetsAFullYoungGenerationAtOnce() {
    run(100, 0);
    run(2, 100);
    assertThat(roomMib()).isBetween(48L, 60L);
  }

  @Test
  void theRoomAndTheGarbageOfABurstGoWhileLighterWorkGoesOn() {
    run(20, 100);
    heap.dead = 10 * MIB;
    run(20, 10);
    assertThat(heap.dead).isZero();
    assertThat(roomMib()).isBetween(28L, 40L);
  }

  @Test
  void aQuietHeapIsPackedThoughNothingAllocates() {
    run(20, 100);
    heap.dead = 30 * MIB;
    run(60, 0);
    assertThat(roomMib()).isLessThan(4);
  }

  @Test
  void aQuietHeapThatTheCollectorGrewShrinksSoon() {
    run(60, 0);
    heap.size = 50 * MIB;
    run(15, 0);
    assertThat(roomMib()).isLessThan(4);
  }

  @Test
  void aQuietHeapThatWillNotShrinkIsMarkedSeldom() {
    heap.leastSize = 512 * MIB;
    run(100, 0);
    assertThat(markingsIn(3000, 0)).isEqualTo(10);
  }

  @Test
  void steadyWorkCausesNoMarking() {
    for (int rate : new int[] {5, 20, 200}) {
      run(30, rate);
      assertThat(markingsIn(300, rate)).as("at %d MiB a second", rate).isZero();
    }
  }

  @Test
  void aHeapThatWillNotShrinkIsNotMarkedAgainAndAgain() {
    heap.leastSize = 512 * MIB;
    run(30, 10);
    assertThat(markingsIn(300, 10)).isZero();
  }

  @Test
  void aQuietNodeMarksSeldom() {
    run(100, 0);
    assertThat(markingsIn(3000, 0)).isEqualTo(10);
  }

  @Test
  void whatALargeTransactionLeftIsGivenBackUnderLoad() {
    heap.live = 1500 * MIB;
    run(20, 100);
    heap.dead = 1484 * MIB;
    heap.live = 16 * MIB;
    run(60, 100);
    assertThat(heap.size).isLessThan(100 * MIB);
  }

  private long roomMib() {
    return (heap.size - heap.live) / MIB;
  }

  private int markingsIn(int seconds, int mibASecond) {
    int before = heap.markings;
    run(seconds, mibASecond);
    return heap.markings - before;
  }

  private void run(int seconds, int mibASecond) {
    for (int i = 0; i < seconds; i++) {
      heap.allocated += mibASecond * MIB;
      heap.waste(mibASecond * MIB);
      sizer.tick();
    }
  }
}
