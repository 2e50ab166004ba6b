package interisland.base.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class StoredQueueTest {
  private static final byte[] PREFIX = {7};

  @Test
  void behavesAsAQueueInMemoryDoesWhetherShortOrLong() {
    SplittableRandom random = new SplittableRandom(1);
    Store store = new MemoryStore();
    StoredQueue queue = new StoredQueue(store, PREFIX);
    Deque<byte[]> model = new ArrayDeque<>();
    for (int step = 0; step < 50_000; step++) {
      byte[] item = new byte[random.nextInt(100) == 0 ? 20_000 : random.nextInt(40)];
      random.nextBytes(item);
      int addShare = step / 2000 % 2 == 0 ? 700 : 250;
      int choice = random.nextInt(1000);
      if (model.isEmpty() || choice < addShare) {
        queue.add(item);
        model.add(item);
      } else if (choice < 950) {
        assertThat(queue.take()).isEqualTo(model.remove());
      } else if (choice < 995) {
        queue.replaceFirst(item);
        model.remove();
        model.push(item);
      } else if (choice < 999) {
        queue = new StoredQueue(store, PREFIX);
      } else {
        queue.clear();
        model.clear();
      }
      assertThat(queue.size()).isEqualTo(model.size());
    }
  }
}
