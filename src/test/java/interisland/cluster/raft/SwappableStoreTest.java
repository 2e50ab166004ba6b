package interisland.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.MemoryStore;
import org.junit.jupiter.api.Test;

class SwappableStoreTest {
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
