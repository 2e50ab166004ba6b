package interisland.serve.dns;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TcpFramingTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 2047, 100_000})
  void messagesOfAnySizeSurviveAnyCutting(int bytesARead) throws IOException {
    Random random = new Random(1);
    List<byte[]> sent = new ArrayList<>();
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    for (int size : new int[] {0, 1, 40, 2046, 2047, 0xffff, 12, 0x8000, 4094, 0}) {
      sent.add(new byte[size]);
      random.nextBytes(sent.getLast());
      stream.write(TcpFraming.frame(sent.getLast()));
    }
    stream.write(new byte[] {0, 40, 1});
    ReadableByteChannel channel =
        Channels.newChannel(
            new ByteArrayInputStream(stream.toByteArray()) {
              @Override
              public synchronized int read(byte[] into, int offset, int length) {
                return super.read(into, offset, Math.min(length, bytesARead));
              }

              @Override
              public synchronized int available() {
                return 0;
              }
            });
    TcpFraming frames = new TcpFraming();
    List<byte[]> received = new ArrayList<>();
    while (frames.readFrom(channel)) {
      while (frames.hasNext()) {
        received.add(frames.next());
      }
    }
    assertThat(received).containsExactlyElementsOf(sent);
  }
}
