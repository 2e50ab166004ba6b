package interisland.base.store;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.ByteWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NotedWritesTest {
  private final Random random = new Random(1);

  @Test
  void redoneWritesGiveTheSameStoreAmongOthers(@TempDir Path folder) {
    try (RocksDisk disk = new RocksDisk(folder);
        Store rocks = disk.openCopy(null, folder.resolve("state"))) {
      Store model = new MemoryStore();
      Store memory = new MemoryStore();
      NotedWrites noted = new NotedWrites();
      for (int round = 0; round < 200; round++) {
        for (int i = random.nextInt(20); i > 0; i--) {
          change(model, noted);
        }
        ByteWriter writes = new ByteWriter().u8(9).raw(noted.all().toBytes());
        noted.clear();
        byte[] own = key();
        for (Store store : List.of(rocks, memory)) {
          store.redo(writes.array(), 1, writes.size());
        }
        List.of(model, rocks, memory).forEach(store -> store.put(own, own));
        for (byte last = 0; last < 40; last++) {
          byte[] key = {7, 1, last};
          assertThat(rocks.probe(key)).isEqualTo(model.get(key)).isEqualTo(memory.get(key));
        }
      }
    }
  }

  private void change(Store model, NotedWrites noted) {
    byte[] key = key();
    byte[] other = {7, 1, (byte) (key[2] + random.nextInt(5))};
    switch (random.nextInt(12)) {
      case 0 -> {
        model.deleteRange(key, other);
        noted.deleteRange(key, other);
      }
      case 1, 2 -> {
        model.delete(key);
        noted.delete(key);
      }
      default -> {
        byte[] value = new byte[random.nextInt(300)];
        random.nextBytes(value);
        model.put(key, value);
        noted.put(key, value);
      }
    }
  }

  private byte[] key() {
    return new byte[] {7, 1, (byte) random.nextInt(40)};
  }
}
