package interisland.zone;

import static interisland.zone.OffHeap.ALL;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import interisland.base.health.Failures;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Redoes a draft's changes in order on other threads, once its zones are loaded. Its caller
 * meanwhile fetches more, and redoes the store's writes. A failure reaches the caller at a later
 * call. One thread owns it.
 */
final class RedoQueue {
  /** More than this waits outside the heap, which would be slow to shrink again. */
  private static final long MOST_HEAP_BYTES = 4 << 20;

  /** Larger zones take longer to load, and more can arrive meanwhile. */
  private static final int ZONE_BYTES_A_WAITING_BYTE = 16;

  private record Waiting(int bytes, CompletableFuture<?> done) {}

  private final Consumer<byte[]> redoer;
  private final Executor loaders;
  private final long mostBytes;
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private CompletableFuture<?> last;
  private long waitingBytes;

  RedoQueue(CompletableFuture<?> load, long zoneBytes, Consumer<byte[]> redoer, Executor loaders) {
    this.loaders = loaders;
    this.redoer = redoer;
    last = load;
    mostBytes = Math.max(MOST_HEAP_BYTES, zoneBytes / ZONE_BYTES_A_WAITING_BYTE);
  }

  void add(byte[] changes) {
    last =
        waitingBytes <= MOST_HEAP_BYTES - changes.length || mostBytes == MOST_HEAP_BYTES
            ? last.thenRunAsync(() -> redoer.accept(changes), loaders)
            : setAside(changes);
    waiting.add(new Waiting(changes.length, last));
    waitingBytes += changes.length;
    while (!waiting.isEmpty() && (waitingBytes > mostBytes || waiting.element().done.isDone())) {
      Waiting oldest = waiting.remove();
      waitingBytes -= oldest.bytes;
      Failures.await(oldest.done);
    }
  }

  private CompletableFuture<?> setAside(byte[] changes) {
    int length = changes.length;
    long address = OffHeap.allocate(length, OffHeap.Place.ANYWHERE);
    MemorySegment.copy(changes, 0, ALL, JAVA_BYTE, address, length);
    return last.thenRunAsync(
            () -> redoer.accept(ALL.asSlice(address, length).toArray(JAVA_BYTE)), loaders)
        .whenComplete((_, _) -> OffHeap.free(address, length, false));
  }

  /** Returns once all is loaded and redone. */
  void finish() {
    Failures.await(last);
  }
}
