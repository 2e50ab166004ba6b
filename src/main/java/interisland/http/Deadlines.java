package interisland.http;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.concurrent.Executor;

/**
 * Cuts off clients that stall. Each exchange runs on a virtual thread, and interrupting one that is
 * blocked on its socket closes the connection. Any thread may call.
 */
final class Deadlines implements Executor {
  static final Duration HEADERS = Duration.ofSeconds(10);
  static final Duration SILENCE = Duration.ofSeconds(30);

  /** Past this many exchanges that wait for their clients, the one that has waited longest goes. */
  static final int MAX_WAITING = 2048;

  /** The deadline of each thread that waits for its client, oldest wait first. */
  private final LinkedHashMap<Thread, Long> waiting = new LinkedHashMap<>();

  @Override
  public void execute(Runnable exchange) {
    Thread.ofVirtual()
        .name("http")
        .start(
            () -> {
              start(HEADERS);
              try {
                exchange.run();
              } finally {
                stop();
              }
            });
  }

  /** The calling thread begins to wait for its client. */
  synchronized void start(Duration patience) {
    waiting.putLast(Thread.currentThread(), System.nanoTime() + patience.toNanos());
    if (waiting.size() > MAX_WAITING) {
      waiting.pollFirstEntry().getKey().interrupt();
    }
  }

  synchronized void stop() {
    waiting.remove(Thread.currentThread());
  }

  synchronized void cutOffLate() {
    long now = System.nanoTime();
    waiting.forEach(
        (thread, deadline) -> {
          if (now - deadline > 0) {
            thread.interrupt();
          }
        });
  }
}
