package interisland.base.log;

import interisland.base.health.PlainText;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A server's log, which a thread of its own writes. If nobody reads it, lines are dropped and
 * counted, and whoever logs never waits. Any thread may write.
 */
public final class QueuedLog extends OutputStream {
  private static final int MOST_BYTES = 1 << 20;
  private static final Duration LAST_WAIT = Duration.ofSeconds(1);

  private static volatile @Nullable QueuedLog standardError;

  private final PrintStream to;
  private final Semaphore room;
  private final Executor writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("log").daemon().factory());

  // Guarded by this.
  private final ByteArrayOutputStream begun = new ByteArrayOutputStream();
  private long dropped;

  QueuedLog(PrintStream to, int mostBytes) {
    this.to = to;
    room = new Semaphore(mostBytes);
  }

  /** Puts the queue in front of the process's standard error, unless it is there. */
  public static synchronized void install() {
    if (standardError == null) {
      QueuedLog log = new QueuedLog(System.err, MOST_BYTES);
      standardError = log;
      System.setErr(PlainText.lineByLine(new PrintStream(log, true, System.err.charset())));
    }
  }

  /** Gives the queued lines a moment to leave. Call it before the process ends or is replaced. */
  public static void finish() {
    QueuedLog log = standardError;
    if (log != null) {
      log.drain(LAST_WAIT);
    }
  }

  void drain(Duration patience) {
    CompletableFuture.runAsync(to::flush, writer)
        .completeOnTimeout(null, patience.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    begun.write(bytes, offset, length);
    if (length > 0 && bytes[offset + length - 1] == '\n') {
      offer(begun.toByteArray());
      begun.reset();
    }
  }

  private void offer(byte[] line) {
    if (!room.tryAcquire(line.length)) {
      dropped++;
      return;
    }
    long lost = dropped;
    dropped = 0;
    writer.execute(
        () -> {
          if (lost > 0) {
            to.println("WARN " + lost + " lines were dropped here, as the log was not being read");
          }
          to.writeBytes(line);
          room.release(line.length);
        });
  }
}
