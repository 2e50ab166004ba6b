package interisland.base.store;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PagedQueueTest {
  private static final byte[] PREFIX = {7, 20};

  @Test
  void itAgreesWithAListAndItsRowsDoNotDependOnReloads() {
    SplittableRandom random = new SplittableRandom(1);
    Store steadyStore = new MemoryStore();
    Store store = new MemoryStore();
    PagedQueue steady = new PagedQueue(steadyStore, PREFIX);
    List<byte[]> model = new ArrayList<>();
    for (int round = 0; round < 2000; round++) {
      PagedQueue queue = new PagedQueue(store, PREFIX);
      for (int left = random.nextInt(80); left > 0; left--) {
        model.add(new ByteWriter().varint(random.nextLong()).toBytes());
        steady.add(model.getLast());
        queue.add(model.getLast());
        int index = random.nextInt(model.size());
        assertThat(queue.get(index)).isEqualTo(model.get(index));
      }
      for (int left = Math.min(model.size(), random.nextInt(90)); left > 0; left--) {
        assertThat(queue.take()).isEqualTo(steady.take()).isEqualTo(model.removeFirst());
      }
      if (random.nextInt(50) == 0) {
        model.clear();
        steady.clear();
        queue.clear();
      }
      queue.flush();
      assertThat(queue.size()).isEqualTo(model.size());
      assertThat(IndexedLogTest.rows(store).isEmpty()).isEqualTo(model.isEmpty());
      if (round % 7 == 0) {
        steady.flush();
        assertThat(IndexedLogTest.rows(store)).isEqualTo(IndexedLogTest.rows(steadyStore));
      }
    }
  }
}
