package interisland.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import org.junit.jupiter.api.Test;

class SendUpdatesCommandTest {
  @Test
  void whatWasReadIsSentBeforeMoreIsAwaited() throws IOException {
    ByteArrayOutputStream sent = new ByteArrayOutputStream();
    InputStream slow =
        new ByteArrayInputStream(new byte[30]) {
          @Override
          public synchronized int read(byte[] bytes, int offset, int length) {
            assertThat(sent.size()).isEqualTo(pos);
            return super.read(bytes, offset, 10);
          }
        };
    SendUpdatesCommand.forward(slow, new BufferedOutputStream(sent));
    assertThat(sent.size()).isEqualTo(30);
  }
}
