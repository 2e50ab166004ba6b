package interisland.dns;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

class MessagesTest {
  private static final byte[] HIP_START = {1, 2, 0, 1, 'A', 'B'};
  private static final int DATA_AT = 23;

  /** Has no question, and one HIP record at the root. */
  private static byte[] message(byte[] data) {
    return ByteBuffer.allocate(DATA_AT + data.length)
        .putChar(6, (char) 1)
        .position(13)
        .putChar((char) Type.HIP)
        .putChar((char) DClass.IN)
        .putInt(60)
        .putChar((char) data.length)
        .put(data)
        .array();
  }

  @Test
  void aRecordOfManyNamesCostsInProportionToItsSize() throws IOException {
    byte[] message = message(Arrays.copyOf(HIP_START, 64_000));
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    assertThat(Messages.parse(message).getSection(Section.ANSWER)).hasSize(1);
    assertThat(threads.getCurrentThreadAllocatedBytes() - before)
        .isLessThan(2000L * message.length);
  }

  @Test
  void aNameFollowsNoMorePointersThanItCouldHaveLabels() throws IOException {
    assertThat(dataAfterChainOf(127)).hasSize(HIP_START.length + 1 + 127);
    assertThat(dataAfterChainOf(128)).as("left as it came").hasSize(HIP_START.length + 1 + 2 * 128);
  }

  /** The root's name, and then pointers that each lead to the name before. */
  private static byte[] dataAfterChainOf(int pointers) throws IOException {
    ByteBuffer data = ByteBuffer.allocate(HIP_START.length + 1 + 2 * pointers).put(HIP_START);
    int last = data.position();
    data.put((byte) 0);
    while (data.hasRemaining()) {
      int target = DATA_AT + last;
      last = data.position();
      data.putChar((char) (0xc000 | target));
    }
    return Messages.parse(message(data.array()))
        .getSection(Section.ANSWER)
        .getFirst()
        .rdataToWireCanonical();
  }
}
