package interisland.cluster.apply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import interisland.base.store.MemoryStore;
import interisland.base.time.ThreadLoop;
import java.util.concurrent.CompletableFuture;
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
