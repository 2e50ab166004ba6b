package interisland.base.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ByteStringsTest {
  @Test
  void sortsAsAComparisonWould() {
    Random random = new Random(1);
    byte[] alphabet = {0, 0, 0, 0, 1, -128, -1};
    for (int count : new int[] {0, 1, 65, 50_000}) {
      List<byte[]> strings = new ArrayList<>();
      for (int i = 0; i < count; i++) {
        byte[] string = new byte[random.nextInt(20)];
        for (int at = 0; at < string.length; at++) {
          string[at] = alphabet[random.nextInt(alphabet.length)];
        }
        strings.add(string);
      }
      Object[] expected = strings.stream().sorted(Arrays::compareUnsigned).toArray();
      ByteStrings.sort(strings);
      assertThat(Arrays.deepEquals(strings.toArray(), expected)).isTrue();
    }
  }
}
