package interisland.origin.serial;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.Cbor;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LastShownTest {
  /** The converter leaves these rows as they are. */
  @Test
  void aRowOfFormat4HasAnUnknownDigest() {
    byte[] row = Cbor.encode(Map.of("origin", "luna", "epoch", 7, "sequence", 3, "serial", 4));

    assertThat(Cbor.decode(row, LastShown.class)).isEqualTo(new LastShown("luna", 7, 3, 4, null));
  }
}
