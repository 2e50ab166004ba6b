package interisland.base.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.PlainText;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class QueuedLogTest {
  private final CompletableFuture<Boolean> reading = new CompletableFuture<>();
  private final ByteArrayOutputStream read =
      new ByteArrayOutputStream() {
        @Override
        public synchronized void write(byte[] bytes, int offset, int length) {
          reading.join();
          super.write(bytes, offset, length);
        }
      };

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aLogThatNobodyReadsCostsLinesAndHoldsNobodyUp() {
    QueuedLog queue = new QueuedLog(new PrintStream(read, true, UTF_8), 3 * "line 0\n".length());
    PrintStream log = PlainText.lineByLine(new PrintStream(queue, true, UTF_8));
    for (int line = 0; line < 10; line++) {
      log.println("line " + line);
    }
    queue.drain(Duration.ofMillis(10));

    reading.complete(true);
    queue.drain(Duration.ofMinutes(1));
    log.println("later");
    queue.drain(Duration.ofMinutes(1));

    assertThat(read.toString(UTF_8).lines())
        .containsExactly(
            "line 0",
            "line 1",
            "line 2",
            "WARN 7 lines were dropped here, as the log was not being read",
            "later");
  }
}
