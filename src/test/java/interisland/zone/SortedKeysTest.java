package interisland.zone;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class SortedKeysTest {
  private final byte[] found = new byte[3];
  private final SortedKeys.Search search = new SortedKeys.Search(found);
  private final Random random = new Random(1);

  @Test
  void everyVersionStaysEqualToATreeSetAsItGrowsAndEmpties() {
    TreeSet<byte[]> model = new TreeSet<>(Arrays::compareUnsigned);
    SortedKeys keys = SortedKeys.EMPTY;
    for (int round = 0; round < 20; round++) {
      SortedKeys earlier = keys;
      TreeSet<byte[]> earlierModel = new TreeSet<>(model);
      for (int i = 0; i < 2000; i++) {
        byte[] key = key();
        if (round < 10 && i % 5 > 0) {
          model.add(key);
          keys = keys.with(key);
        } else {
          key = round < 10 || model.isEmpty() ? key : anyOf(model, key);
          model.remove(key);
          keys = keys.without(key);
        }
      }
      assertEqual(keys, model);
      assertEqual(earlier, earlierModel);
      assertEqual(SortedKeys.of(new ArrayList<>(model.reversed())), model);
    }
    assertThat(model).isEmpty();
    assertThat(floor(keys, new byte[] {-1, -1, -1})).isNull();
  }

  private static byte[] anyOf(NavigableSet<byte[]> model, byte[] near) {
    return model.ceiling(near) == null ? model.first() : model.ceiling(near);
  }

  private void assertEqual(SortedKeys keys, NavigableSet<byte[]> model) {
    model.forEach(key -> assertThat(floor(keys, key)).isEqualTo(key));
    for (int i = 0; i < 2000; i++) {
      byte[] key = key();
      assertThat(floor(keys, key)).isEqualTo(model.floor(key));
    }
  }

  private byte[] floor(SortedKeys keys, byte[] key) {
    System.arraycopy(key, 0, found, 0, key.length);
    search.start(keys, key.length);
    int length = search.finish();
    return length == 0 ? null : Arrays.copyOf(found, length);
  }

  private byte[] key() {
    byte[] key = new byte[1 + random.nextInt(3)];
    random.nextBytes(key);
    return key;
  }
}
