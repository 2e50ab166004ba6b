package interisland.zone;

import interisland.base.health.Failures;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Redoes a draft's changes in order on another thread, while its caller redoes the store's writes.
 * A failure reaches the caller at a later call. One thread owns it.
 */
final class RedoQueue {
  private static final long MOST_WAITING_BYTES = 4 << 20;

  private record Waiting(int bytes, CompletableFuture<?> done) {}

  private final Consumer<byte[]> redoer;
  private final Executor loaders;
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private CompletableFuture<?> last = CompletableFuture.completedFuture(true);
  private long waitingBytes;

  RedoQueue(Consumer<byte[]> redoer, Executor loaders) {
    this.loaders = loaders;
    this.redoer = redoer;
  }

  void add(byte[] changes) {
    last = last.thenRunAsync(() -> redoer.accept(changes), loaders);
    waiting.add(new Waiting(changes.length, last));
    waitingBytes += changes.length;
    while (!waiting.isEmpty()
        && (waitingBytes > MOST_WAITING_BYTES || waiting.element().done.isDone())) {
      Waiting oldest = waiting.remove();
      waitingBytes -= oldest.bytes;
      Failures.await(oldest.done);
    }
  }

  /** Returns once all is redone. */
  void finish() {
    Failures.await(last);
  }
}
