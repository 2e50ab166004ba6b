package interisland.cluster.apply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import interisland.base.store.MemoryStore;
import interisland.base.store.NotedWrites;
import interisland.base.time.ThreadLoop;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class SwappableStoreTest {
  @Test
  void onlyItsLoopWrites() {
    SwappableStore store = new SwappableStore();
    store.replace(new MemoryStore());
    byte[] key = {1};
    try (ThreadLoop loop = new ThreadLoop("state")) {
      store.confineTo(loop);
      CompletableFuture.runAsync(() -> store.put(key, new byte[] {2}), loop).join();
      assertThatIllegalStateException().isThrownBy(() -> store.put(key, new byte[] {3}));
      assertThatIllegalStateException().isThrownBy(() -> store.delete(key));
      assertThat(store.get(key)).containsExactly(2);
    }
  }

  @Test
  void aRecalledRowIsNeverOutOfDate() {
    Random random = new Random(1);
    Supplier<byte[]> keys =
        () -> new byte[] {7, (byte) random.nextInt(3), (byte) random.nextInt(3)};
    SwappableStore store = new SwappableStore();
    store.replace(new MemoryStore());
    for (int step = 0; step < 5000; step++) {
      byte[] key = keys.get();
      byte[] value = {(byte) step};
      switch (random.nextInt(30)) {
        case 0 -> store.replace(new MemoryStore());
        case 1, 2 -> store.deletePrefix(Arrays.copyOf(key, 1 + random.nextInt(3)));
        case 3, 4, 5 -> store.delete(key);
        case 6 -> {
          NotedWrites noted = new NotedWrites();
          noted.put(key, value);
          store.redo(noted.all().array(), 0, noted.all().size());
        }
        default -> store.put(key, value);
      }
      byte[] read = keys.get();
      assertThat(store.recall(read)).isEqualTo(store.get(read));
    }
  }

  @Test
  void onlyReplacingAndRedoingBeginAGeneration() {
    SwappableStore store = new SwappableStore();
    store.replace(new MemoryStore());
    long first = store.generation();
    store.put(new byte[] {1}, new byte[] {2});
    assertThat(store.generation()).isEqualTo(first);
    store.replace(new MemoryStore());
    long second = store.generation();
    store.redo(new byte[0], 0, 0);
    assertThat(second).isNotEqualTo(first);
    assertThat(store.generation()).isNotIn(first, second);
  }
}
