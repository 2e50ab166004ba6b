package interisland.replication.feed.wire;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.ByteWriter;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A later program may add to a feed's messages without a new version of the link. */
class LaterFieldsTest {
  @Test
  void whatFollowsAControlIsPassedOver() {
    var known = new Control("earth", 7, new Control.Close(true));
    assertThat(Control.decode(extended(known.encode()))).isEqualTo(known);
  }

  @Test
  void aControlOfAnUnknownKindIsPassedOver() {
    ByteWriter message = new ByteWriter().text("earth").varint(7);
    Packing.write(message, new ByteWriter().u8(200).u32(1));
    assertThat(Control.decode(message.toBytes()).body()).isEqualTo(new Control.Other());
  }

  @Test
  void whatFollowsABulletinIsPassedOver() {
    var beat = new SignedHeartbeat(1, 2, 3, new byte[0], new byte[64]);
    byte[] known = new FeedMessage.Bulletin(beat, true, List.of(), List.of(4L), null).encode();
    assertThat(FeedMessage.decode(extended(known)).encode()).isEqualTo(known);
  }

  private static byte[] extended(byte[] message) {
    return Arrays.copyOf(message, message.length + 5);
  }
}
